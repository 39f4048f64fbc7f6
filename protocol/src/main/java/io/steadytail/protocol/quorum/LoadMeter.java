package io.steadytail.protocol.quorum;

import io.steadytail.core.Spell;
import io.steadytail.protocol.net.Link;

/** Works out one shard's {@link Load} from the requests of all its clients. */
public final class LoadMeter {
  private static final long MILLI = 1_000_000;

  /**
   * A shortage is stalls that recur. Noise stalls a disk once, and what it held up ends together.
   */
  private static final long STALLED_READ_NANOS = 10 * MILLI;

  private static final long STALLED_SYNC_NANOS = 50 * MILLI;
  private static final long LEAST_SPELL_NANOS = 200 * MILLI;

  private static final long SPELL_MEMORY_NANOS = 2000 * MILLI;

  private static final long WARM_UP_NANOS = 8000 * MILLI;

  /** Small enough that one partition that never catches up doesn't keep the shard cold. */
  private static final long SETBACK_NANOS = 50 * MILLI;

  private final Peak reads = new Peak();
  private final Places places;
  private final Spell stalls = new Spell(LEAST_SPELL_NANOS, SPELL_MEMORY_NANOS);

  /**
   * How long a busy loop keeps a disk's answer waiting: a turn, of which its lateness is half. That
   * is not the disk's doing, and clients answer a short disk with more requests.
   */
  private long turnsNanos;

  private int waitingReads;
  private long progressNanos;
  private long warmAtNanos;
  private long setBackNanos;

  public LoadMeter(long now) {
    places = new Places(now);
    warmAtNanos = now;
    setBackNanos = now;
  }

  public Load load(int loopMicros, boolean dropsHedges, boolean keepsUp, long now) {
    turnsNanos = 2 * 1000L * loopMicros;
    double progress = 1 - (double) Math.max(0, warmAtNanos - now) / WARM_UP_NANOS;
    return new Load(
        loopMicros,
        diskMicros(now),
        (int) (Load.WARM * progress * progress),
        dropsHedges,
        stalls.hasLasted(now),
        keepsUp,
        places.ofEach());
  }

  /** Counts a client among those that share the shard's {@link Load#places}. */
  public void askedBy(Link client, long now) {
    places.askedBy(client, now);
  }

  /** The longest recent wait for a value, or how long the disk has given none if that is longer. */
  public int diskMicros(long now) {
    long nanos =
        Math.max(reads.nanos(now), waitingReads == 0 ? 0 : now - progressNanos - turnsNanos);
    return (int) Math.min(Integer.MAX_VALUE, nanos / 1000);
  }

  public void readBegan(long now) {
    if (waitingReads++ == 0) {
      progressNanos = now;
    }
  }

  public void readEnded(long beganNanos, long now) {
    waitingReads--;
    progressNanos = now;
    long waitNanos = Math.max(0, now - beganNanos - turnsNanos);
    reads.record(waitNanos, now);
    if (waitNanos > STALLED_READ_NANOS) {
      stalls.note(true, now);
    }
  }

  public void synced(long beganNanos, long now) {
    if (now - beganNanos - turnsNanos > STALLED_SYNC_NANOS) {
      stalls.note(true, now);
    }
  }

  /** A process that has just begun to vote has an empty cache. */
  public void warmUp(long now) {
    warmAtNanos = now + WARM_UP_NANOS;
  }

  /**
   * Hears that a partition could not vote yet. Setbacks add up half again as fast as time passes,
   * so a node that was only frozen, and catches up in seconds, soon has its reads back.
   */
  public void setBack(long now) {
    long stepNanos = Math.min(SETBACK_NANOS, (now - setBackNanos) * 3 / 2);
    setBackNanos = now;
    warmAtNanos = now + Math.min(WARM_UP_NANOS, Math.max(0, warmAtNanos - now) + stepNanos);
  }
}
