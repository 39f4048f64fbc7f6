package io.steadytail.client.tail;

import io.steadytail.client.tail.Call.Kind;
import io.steadytail.protocol.quorum.Load;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Reason;

/**
 * What is known of one shard: what it says of itself, and what it can't say, which is how long the
 * way there takes and whether it has stopped.
 *
 * <p>Slow is told from dead by version requests. A replica answers those from memory however bad
 * its disk is, so only one that leaves them unanswered loses its calls outside any budget.
 */
public final class Condition {
  /** Older news counts for nothing, so a replica that was passed over is tried again. */
  private static final long FRESH_NANOS = 1_000_000_000;

  /** A longer wait says no more, and would take longer to forget. */
  static final long LONGEST_WAIT_NANOS = 300_000_000;

  /** A slow disk explains the silence of a few calls. Among more, some would be cached. */
  private static final int EXCUSED_CALLS = 3;

  /** What a shard that can't vote is taken to say. */
  private static final Load COLD = new Load(0, 0, 0, false, false, false, Load.USUAL_PLACES);

  private static final long NEVER = Long.MIN_VALUE;

  private final Patience patience;

  private Load load = Load.NONE;
  private long loadNanos;
  private long queuedSinceNanos;
  private long usualNanos;
  private long timedNanos;
  private long heardNanos;

  /** When the newest request that it has answered was sent. */
  private long reachedNanos;

  /** When it was last sent a request that it should answer promptly. */
  private long askedNanos;

  private int unheard;
  private long busyNanos;

  // The first and the latest "catching up" of a spell of them.
  private long behindSinceNanos;
  private long behindNanos;

  // When a read's reply, and a reply that needs no disk, were first due since the last.
  private long owedNanos = NEVER;
  private long challengedNanos = NEVER;

  Condition(Patience patience, long now) {
    this.patience = patience;
    heardNanos = now;
    reachedNanos = now;
    askedNanos = now - FRESH_NANOS;
    timedNanos = now;
    busyNanos = now - FRESH_NANOS;
    behindNanos = now - FRESH_NANOS;
  }

  public Load load(long now) {
    return knowsLoad(now) ? load : Load.NONE;
  }

  /** For how long its replies have all said that its loop has a queue. */
  long queuedNanos(long now) {
    return knowsLoad(now) ? loadNanos - queuedSinceNanos : 0;
  }

  boolean knowsLoad(long now) {
    return now - loadNanos < FRESH_NANOS;
  }

  /**
   * What a request that needs no disk should wait. A stall that is over counts for little: the
   * reads that it would send to cold caches do more harm than the next stall, which is hedged.
   */
  long waitNanos(long now) {
    long usual = now - timedNanos < FRESH_NANOS ? usualNanos : 0;
    return Math.max(usual, 1000L * load(now).loopMicros());
  }

  /** What a value that it hasn't cached should wait besides. */
  public long diskNanos(long now) {
    return 1000L * load(now).diskMicros();
  }

  /** How long it has owed a prompt reply and sent nothing at all. */
  public long silentNanos(long now) {
    return owedNanos == NEVER ? 0 : now - owedNanos;
  }

  public boolean isSilent(long now) {
    return owedNanos != NEVER && now - owedNanos >= patience.lateNanos();
  }

  public boolean isDead(long now) {
    return isChallenged() && now - challengedNanos >= patience.deadNanos();
  }

  public boolean isRefusing(long now) {
    return now - busyNanos < FRESH_NANOS;
  }

  /** How long it has kept saying that it is catching up, as far back as news counts. */
  public long catchingUpNanos(long now) {
    return now - behindNanos < FRESH_NANOS ? Math.min(now - behindSinceNanos, FRESH_NANOS) : 0;
  }

  /**
   * How long to wait for a reply before the request is taken for lost. Reads are served in order,
   * so only the disk can explain one that a later request has overtaken.
   */
  public long lostNanos(Call call, long now) {
    return call.kind != Kind.UNTIMED && reachedNanos - call.sentNanos > 0
        ? Math.min(patience.lostNanos(), patience.deadNanos() + 2 * diskNanos(now))
        : patience.lostNanos();
  }

  /**
   * Whether a request that has had no answer is worth repeating: a later one was answered, or none
   * is about to show whether the shard is there. Copies would only lengthen a stall's backlog.
   */
  public boolean mayHaveLost(long sentNanos, long now) {
    return hasAnsweredSince(sentNanos) || unaskedNanos(now) >= patience.lostNanos();
  }

  /** Whether it has answered a request that was sent then or later. */
  public boolean hasAnsweredSince(long sentNanos) {
    return reachedNanos - sentNanos >= 0;
  }

  long unaskedNanos(long now) {
    return now - askedNanos;
  }

  boolean isChallenged() {
    return challengedNanos != NEVER;
  }

  void sent(Call call) {
    if (call.kind != Kind.UNTIMED) {
      askedNanos = call.sentNanos;
      owe(call.sentNanos + (++unheard > EXCUSED_CALLS ? 0 : call.graceNanos));
    }
    if (call.kind == Kind.VERSION && !isChallenged()) {
      challengedNanos = call.sentNanos;
    }
  }

  /** A reply to an earlier call may have ended the count of its silence. */
  public void noteLate(Call call) {
    if (call.kind != Kind.UNTIMED) {
      long dueNanos = call.sentNanos + call.graceNanos;
      owe(dueNanos - heardNanos > 0 ? dueNanos : heardNanos);
    }
  }

  void heard(long now) {
    heardNanos = now;
    unheard = 0;
    owedNanos = NEVER;
    challengedNanos = NEVER;
  }

  void answered(Call call, Reply reply, long now) {
    reachedNanos = call.sentNanos - reachedNanos > 0 ? call.sentNanos : reachedNanos;
    if (reply instanceof Reply.Held held) {
      hear(held.role() == Reply.Held.Role.SECONDER ? COLD : held.load(), now);
    } else if (reply instanceof Reply.Declined declined) {
      if (declined.reason() == Reason.CATCHING_UP) {
        hear(COLD, now);
        behindSinceNanos = now - behindNanos < FRESH_NANOS ? behindSinceNanos : now;
        behindNanos = now;
      } else if (declined.reason() == Reason.BUSY && !call.hedge && call.kind != Kind.UNTIMED) {
        busyNanos = now;
      }
    }
  }

  private void hear(Load fresh, long now) {
    queuedSinceNanos = fresh.keepsUp() || load(now).keepsUp() ? now : queuedSinceNanos;
    load = fresh;
    loadNanos = now;
  }

  /** All that one stall held up is one piece of evidence. */
  void waited(Call call, long waitNanos, long now) {
    long sample = Math.min(waitNanos, LONGEST_WAIT_NANOS);
    if (sample < usualNanos || call.sentNanos - timedNanos >= 0) {
      usualNanos = Math.min(sample, usualNanos + (sample - usualNanos) / 8);
      timedNanos = now;
    }
  }

  private void owe(long fromNanos) {
    if (owedNanos == NEVER || fromNanos - owedNanos < 0) {
      owedNanos = fromNanos;
    }
  }
}
