package io.steadytail.client.tally;

import io.steadytail.protocol.quorum.Reply.Held;
import io.steadytail.protocol.quorum.Time;
import org.jspecify.annotations.Nullable;

/**
 * The two replies that end a read which has no quorum (R3). One is from a sealed replica that also
 * votes for its stopped partner. The other is from the third, which knows of no later fence.
 */
final class Proxy {
  private int voter = ReadTally.NOBODY;
  private int seconder = ReadTally.NOBODY;
  private @Nullable Held vote;
  private @Nullable Held second;

  void add(int from, Held held) {
    if (held.role() == Held.Role.SECONDER) {
      seconder = from;
      second = held;
    } else {
      voter = from;
      vote = held;
    }
  }

  int voter() {
    return voter;
  }

  int seconder() {
    return seconder;
  }

  /** Whether an answer that its voter gave may be returned. */
  boolean allows(@Nullable Held answer) {
    return vote != null
        && second != null
        && vote.stamp().combinesWith(second.stamp())
        && answer != null
        && answer.version().equals(vote.version());
  }

  Time time(long spanNanos) {
    return vote == null || second == null
        ? Time.UNKNOWN
        : vote.time().and(second.time(), spanNanos);
  }
}
