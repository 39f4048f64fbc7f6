package io.steadytail.replica.catchup;

import io.steadytail.replica.catchup.Decision.Wait;

/**
 * How far a replica has come since it started (R4, R6). Any step may start over.
 *
 * <pre>
 * Copying ─▶ Copied
 *
 * Unfenced ─┬─▶ (ListingAhead) ─▶ Listing ─┬─▶ Fetching ─▶ Whole
 *           ├─▶ Sifting ───────────────────┤
 *           └──────────────────────────────┘
 * </pre>
 */
sealed interface Progress {
  /** A newcomer copies in bulk, without a fence. */
  record Copying() implements Progress {}

  /** The newcomer waits for the map to swap it in, and then starts over. */
  record Copied() implements Progress {}

  /** It tries to take a fence, and this is why the last try failed. */
  record Unfenced(Wait cause) implements Progress {}

  /** All have reserved its term, and it lists what it has missed so far before it opens that. */
  record ListingAhead(Plan plan) implements Progress {}

  /** No vote of an earlier life can combine with a later one. */
  sealed interface UnderFence extends Progress {
    Plan plan();
  }

  /** A copy that missed a purge drops the keys that were deleted meanwhile (R8). */
  record Sifting(Plan plan) implements UnderFence {}

  /** A good disk finds out which versions it lacks. */
  record Listing(Plan plan) implements UnderFence {}

  /**
   * It fetches what it lacks.
   *
   * @param listed whether it knows which keys those are, and so may vote on the others
   */
  record Fetching(Plan plan, boolean listed) implements UnderFence {}

  /** It has every value. */
  record Whole(Plan plan) implements UnderFence {}

  default boolean knowsEveryVersion() {
    return this instanceof Whole || (this instanceof Fetching fetching && fetching.listed());
  }

  /** Whether this step may come straight after another, short of starting over. */
  default boolean mayFollow(Progress last) {
    if (last instanceof UnderFence fenced
        && !(this instanceof UnderFence next && next.plan().equals(fenced.plan()))) {
      return false;
    }
    return switch (this) {
      case Copying _ -> false;
      case Copied _ -> last instanceof Copying;
      case Unfenced _, ListingAhead _, Sifting _ -> last instanceof Unfenced;
      case Listing _ -> last instanceof Unfenced || last instanceof ListingAhead;
      case Fetching fetching ->
          last instanceof Listing
              || (!fetching.listed() && (last instanceof Unfenced || last instanceof Sifting));
      case Whole _ -> last instanceof Fetching;
    };
  }
}
