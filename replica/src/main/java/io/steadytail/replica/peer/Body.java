package io.steadytail.replica.peer;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Digest;
import io.steadytail.engine.Entry;
import io.steadytail.engine.NextPart;
import io.steadytail.engine.Position;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.protocol.quorum.Stamped;
import io.steadytail.protocol.quorum.Time;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an exchange says besides the sender's standing. */
public sealed interface Body {
  /** A body that answers a call. */
  sealed interface Answer extends Body {}

  /** Asks for a page of the receiver's history. */
  sealed interface PageRequest extends Body {
    Position after();
  }

  /** Asks only for the receiver's standing, after it has saved what it learned from this one. */
  record Hello() implements Body {}

  /** Spreads a change at once. Not answered. */
  record News() implements Body {}

  /** The sender has given up its vote before a stop, and the receiver may cast it on reads. */
  record Farewell() implements Body {}

  /**
   * Asks what changed after a position: everything, if that is not in the receiver's history.
   *
   * @param held what need not be listed. If it has a range, only those keys are asked for
   */
  record ListChanges(Position after, Work work, Purpose purpose, @Nullable Digest held)
      implements PageRequest {
    public ListChanges(Position after, Work work, Purpose purpose) {
      this(after, work, purpose, null);
    }
  }

  /** What a caller wants a listing for. */
  enum Purpose {
    FETCH,
    /** It can't vote until it knows. */
    VOTE,
    /** It wants only the tombstones and the records, which may soon be purged. */
    PURGE
  }

  /** Asks for the current items of some keys, or only for those that the receiver has cached. */
  record Fetch(List<byte[]> keys, Work work, boolean cachedOnly) implements Body {
    public static final int MAX_KEYS = 128;

    public Fetch(List<byte[]> keys, Work work) {
      this(keys, work, false);
    }
  }

  /**
   * Asks for a page of changes whose values are to be shipped with those of other partitions.
   *
   * @param leg names the pages that go together
   * @param upTo the last sequence number that it may list
   */
  record ListToShip(long leg, Position after, long upTo, int limit) implements PageRequest {}

  /** Answers that. The entries have tickets that count up from the first. */
  record Ticketed(Listing listing, long firstTicket) implements Answer {}

  /** Asks for more of a leg's values, whichever partitions they are of. */
  record Ship(long leg) implements Body {}

  /**
   * Values, each with the ticket of its entry.
   *
   * @param isEnd whether the leg has no more
   */
  record Shipment(long[] tickets, List<byte[]> values, boolean isEnd) implements Answer {}

  /** Asks which versions of some keys the receiver holds. */
  record ListVersions(List<byte[]> keys) implements Body {}

  /**
   * The entries of those of the keys that are held.
   *
   * @param purgedUpTo from a kept copy, the counter up to which its lack of a key shows a delete
   */
  record Versions(List<Entry> entries, long purgedUpTo) implements Answer {}

  /** Answers a hello, and any call that the receiver won't serve now. */
  record Noted() implements Answer {}

  /**
   * A page of changes, oldest first. The last one reaches the head of the sender's history, and has
   * all its stranded reservations and its chains.
   */
  record Listing(
      List<Entry> entries,
      List<Entry> records,
      Stranded stranded,
      SlotListing slots,
      Position next,
      boolean last)
      implements Answer {
    public Listing(
        List<Entry> entries, List<Entry> records, Stranded stranded, Position next, boolean last) {
      this(entries, records, stranded, SlotListing.NONE, next, last);
    }

    /** The same stretch with other entries, and never as the last page. */
    public Listing asPageOf(List<Entry> others) {
      return new Listing(others, records, Stranded.NONE, next, false);
    }
  }

  /**
   * Fetched items.
   *
   * @param complete whether every key left out is absent, rather than unreadable or too much
   */
  record Items(List<Item> items, boolean complete) implements Answer {}

  /** Asks for a part of a large collection. Without one, the answer is {@link Noted}. */
  record FetchPart(NextPart.Ask ask, Work work) implements Body {}

  record FoundPart(NextPart.Part part) implements Answer {}

  /** Asks for the highest intent at a listed claim. Without one, the answer is {@link Noted}. */
  record FetchIntent(SlotListing.OpenClaim claim) implements Body {}

  record FoundIntent(Intent intent) implements Answer {}

  /** Hands the voters claims that a newcomer waits for, and can't close itself (S10). */
  record CloseClaims(List<SlotListing.OpenClaim> claims) implements Body {}

  /** Asks for some slots' durable positions (S13). */
  record AskPositions(List<Integer> slots) implements Body {}

  record Positions(List<Long> positions) implements Answer {}

  /**
   * The keys of a slot's transactions up to a position, which the receiver stores in one batch
   * (S13). It answers with that position.
   */
  record Bundle(int slot, long position, List<Item> items) implements Body {}

  /** A body about the hidden records of conditional writes. */
  sealed interface OfRecords extends Body {}

  /** Asks for the current records of some keys. */
  record FetchRecords(List<byte[]> keys, Work work) implements OfRecords {}

  /** Fetched records, with {@code complete} as for {@link Items}. */
  record Copies(List<KeyCopy> copies, boolean complete) implements OfRecords, Answer {}

  /** One step of a round (C4). A replica that abstains answers with {@link Noted}. */
  sealed interface Step extends OfRecords {}

  /**
   * Answered by a {@link Promise}.
   *
   * @param version with {@code rank}, the item and the record that the proposer has itself
   * @param forUnread whether the promises are to stand in for a request's read (C12)
   */
  record Prepare(byte[] key, Ballot ballot, Version version, Version rank, boolean forUnread)
      implements Step {
    public Prepare(byte[] key, Ballot ballot) {
      this(key, ballot, Version.ABSENT, Version.ABSENT, false);
    }
  }

  /**
   * A pin or a proposal. Answered by {@link Voted}.
   *
   * @param era the lower of the promises' (C10)
   * @param settled the floor that the round took for settled (C9)
   */
  record Accept(Item record, int era, long settled) implements Step {}

  /**
   * The result, and the record that it has spent. Answered by {@link Voted}.
   *
   * @param fence that of the promises' stamps, since the item may be one that they only showed
   */
  record Commit(KeyCopy copy, int era, long fence) implements Step {}

  /** A vote for a step. */
  sealed interface Vote extends OfRecords, Answer, Stamped {}

  /**
   * Its fields are all from the moment of the promise, which the standing may not be.
   *
   * @param bare whether the copy has only its versions, since the proposer has as much
   * @param clear whether it admits a write, and no version is reserved above its item (C12)
   */
  record Promise(Stamp stamp, Eras eras, KeyCopy copy, Time time, boolean bare, boolean clear)
      implements Vote {
    public Promise(Stamp stamp, Eras eras, KeyCopy copy, Time time) {
      this(stamp, eras, copy, time, false, false);
    }

    /** Whether the two hold the bytes of the newer item and of the higher record. */
    public boolean completes(Promise other) {
      return bare ? other.covers(this) : !other.bare || covers(other);
    }

    private boolean covers(Promise other) {
      return !bare
          && copy.version().isAtLeast(other.copy.version())
          && copy.rank().isAtLeast(other.copy.rank());
    }
  }

  /** What the step carried is durable. A pin or a trace is only in the log's queue. */
  record Voted(Stamp stamp) implements Vote {}

  /** The step came too late. A new round with a higher number may do. */
  record Outbid(long number) implements OfRecords, Answer {}
}
