package io.steadytail.replica.peer;

import io.steadytail.protocol.map.Member;

/**
 * A partition's fence (R5). Only votes given under the same one combine.
 *
 * @param term taken by a replica that starts, and shown only once every holder has reserved it
 * @param restarts counts the starts within a term that went through a seal
 * @param out the member that the other two go on without, or {@link Member#NONE}. A replica sets it
 *     at most once in a term, and never to itself
 */
public record Fence(int term, int restarts, int out) {
  public static Fence opening(int term) {
    return new Fence(term, 0, Member.NONE);
  }

  /** Rises with every start of a member. */
  public long rank() {
    return (long) term << 32 | restarts;
  }

  public static int termOf(long rank) {
    return (int) (rank >>> 32);
  }

  public boolean excludesSomeone() {
    return out != Member.NONE;
  }

  public Fence excluding(int node) {
    return new Fence(term, restarts, node);
  }

  public Fence restarted() {
    return new Fence(term, restarts + 1, out);
  }

  /** Whether a replica at this fence should move to one that a peer shows. */
  public boolean yieldsTo(Fence other) {
    if (other.term != term) {
      return other.term > term;
    }
    return excludesSomeone()
        ? other.out == out && other.restarts > restarts
        : other.excludesSomeone();
  }
}
