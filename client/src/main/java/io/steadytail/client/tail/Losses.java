package io.steadytail.client.tail;

import io.steadytail.client.tail.Call.Kind;

/**
 * The share of one link's calls that have lately been lost, in either direction. Only the client
 * can know that. Writes go to every replica, so they keep showing it while reads stay away.
 *
 * <p>A call is lost if it is overdue, and a later one has been answered that it should have come
 * before. A run of them counts once, since that is one packet or an outage that is over.
 */
final class Losses {
  /** It must span several losses of a client that sends the shard 20 writes a second. */
  private static final double MEMORY_NANOS = 4e9;

  /** Taken as answered besides, so that one loss among a few calls says little. */
  private static final int BENEFIT_OF_DOUBT = 100;

  /** Calls are judged in batches, to keep this off the path of a read. */
  private static final long BATCH_NANOS = 10_000_000;

  private final OpenCalls calls;
  private final Condition condition;
  private final Patience patience;

  private long unjudgedId;
  private long lastLostId;
  private long lastStoredId;
  private long judgedNanos;
  private double judged;
  private double lost;
  private double share;

  Losses(OpenCalls calls, Condition condition, Patience patience, long now) {
    this.calls = calls;
    this.condition = condition;
    this.patience = patience;
    unjudgedId = calls.nextId();
    lastStoredId = unjudgedId - 1;
    lastLostId = unjudgedId - 2;
    judgedNanos = now;
  }

  double share(long now) {
    update(now);
    return share;
  }

  /** Call it at each request too, before open calls are forgotten. */
  void update(long now) {
    if (now - judgedNanos < BATCH_NANOS) {
      return;
    }
    double kept = StrictMath.exp((judgedNanos - now) / MEMORY_NANOS);
    judgedNanos = now;
    judged *= kept;
    lost *= kept;
    for (; unjudgedId != calls.nextId(); unjudgedId++, judged++) {
      Call call = calls.get(unjudgedId);
      if (call != null && now - call.sentNanos < patience.lostNanos()) {
        break;
      }
      if (call != null && isOvertaken(call, now)) {
        call.countsAsLost = unjudgedId - lastLostId > 1;
        lost += call.countsAsLost ? 1 : 0;
        lastLostId = unjudgedId;
      }
    }
    share = lost / (judged + BENEFIT_OF_DOUBT);
  }

  void onAnswered(Call call, boolean stored) {
    if (stored) {
      lastStoredId = call.id;
    }
    if (call.countsAsLost) {
      lost = Math.max(0, lost - 1);
    }
  }

  /**
   * A value may wait for the disk, and a store waits for a sync, but only behind earlier stores.
   */
  private boolean isOvertaken(Call call, long now) {
    if (call.kind == Kind.UNTIMED) {
      return call.store && lastStoredId - call.id > 0;
    }
    return condition.hasAnsweredSince(call.sentNanos)
        && call.unexplainedNanos(now) >= patience.lostNanos()
        && (call.kind == Kind.VERSION || 2 * condition.diskNanos(now) < patience.lostNanos());
  }
}
