package io.steadytail.client.tail;

/**
 * How much work this client may have in progress in one queue of one shard. A node can't see the
 * queue in its sockets, nor the values that are on their way. But all its clients see the same
 * delay, however many they are, so each of them shrinks its window until that is short again.
 *
 * <p>An operation weighs as much as it has steps. A queue stands when the shard keeps answering and
 * even its quickest answers are slow, so a pause is none. See
 * journal/bugs/crowd-swamps-replicas.md.
 */
final class Window {
  private static final long MILLI = 1_000_000;
  private static final long ROUND_NANOS = 100 * MILLI;

  /** Small windows bear more delay, so the clients that cause a queue are the ones to give way. */
  private static final long LIGHT_TARGET_NANOS = 480 * MILLI;

  /**
   * A node may be slow for reasons of its own, and writers' targets are low. So a bearable delay
   * leaves them a modest window.
   */
  private static final long BEARABLE_NANOS = 200 * MILLI;

  private static final double MODEST_LIMIT = 128;

  /** Half of a first burst of writes. */
  private static final int LIGHT_LOAD = 96;

  private static final long LEAST_QUEUE_NANOS = 8 * MILLI;
  private static final long SHORT_LINK_NANOS = 10 * MILLI;

  /** A longer delay counts as a queue until it has proved steady. */
  private static final long FIRST_BASE_NANOS = 200 * MILLI;

  /** By then the nodes have heard of these waits, and have shed all else. */
  private static final long REFUSES_AFTER_NANOS = 400 * MILLI;

  /** How much longer than a round's quickest reply the others may take, with a margin. */
  private static final int ROUND_SPREAD = 4;

  private static final long MEMORY_NANOS = 3_000 * MILLI;
  private static final double DEEPEST_CUT = 0.125;
  private static final double DEEP_CUT = 0.6;
  private static final double MOST_GROWTH = 4;
  private static final long NONE = Long.MAX_VALUE;

  /**
   * @param firstLimit the least that it allows while no queue stands. Prompt replies raise that
   * @param targetNanos the queue that is left standing, so that the shard never runs out of work
   * @param wholeTargetNanos the most for all the steps of one operation
   * @param longestBaseNanos the longest delay that its own replies can show to be no queue
   * @param swing see {@link StepTime#worstNanos}
   * @param heedsSlowest whether a round's slowest reply counts too, once a queue stands. A node
   *     that is short of CPU answers in bursts
   * @param showsTransit whether its replies wait for nothing but the network and the loops
   */
  record Tuning(
      double firstLimit,
      double leastLimit,
      long targetNanos,
      long wholeTargetNanos,
      long longestBaseNanos,
      int swing,
      boolean heedsSlowest,
      boolean showsTransit) {
    /** What waits here can still be refused, so a burst may be tried. */
    static final Tuning REQUESTS =
        new Tuning(Double.POSITIVE_INFINITY, 3, 60 * MILLI, 360 * MILLI, NONE, 1, false, true);

    /** A value that is late leaves its write uncertain, so this one starts small: at 64 writes. */
    static final Tuning STORES =
        new Tuning(192, 24, 150 * MILLI, 450 * MILLI, FIRST_BASE_NANOS, 2, true, false);
  }

  private final Tuning tuning;
  private final Transit transit;
  private final StepTime step = new StepTime();
  private int open;
  private int waiting;
  private double usualWeight = 1;
  private long operationNanos;

  private double limit;
  private boolean limited;
  private boolean overrun;
  private long overrunNanos;
  private long limitedNanos;
  private long pressedNanos;
  private long changedNanos;
  private boolean wasFull;

  /** What a reply takes with no queue. */
  private long baseNanos = FIRST_BASE_NANOS;

  private long leastNanos = NONE;
  private long latestNanos;
  private long heardNanos;
  private long roundStartNanos;
  private long quickestNanos = NONE;
  private long slowestNanos;

  private long lastRoundNanos;

  /** Whether the last round was the one that showed a queue. */
  private boolean firstCut;

  /** Whether the last round called for about half the window, or less. */
  private boolean deepCut;

  Window(Tuning tuning, Transit transit) {
    this.transit = transit;
    this.tuning = tuning;
    limit = tuning.firstLimit();
  }

  /** Whether a queue stands, or would without the limit. */
  boolean isLimited(long now) {
    if (limited && now - pressedNanos >= MEMORY_NANOS) {
      release();
    }
    return limited;
  }

  /** Whether it has only just shrunk, or kept an operation waiting. */
  boolean isPressed(long now) {
    return limited && now - pressedNanos < REFUSES_AFTER_NANOS;
  }

  boolean isFull(long now) {
    return open + usualWeight > room(now);
  }

  /** What the last reply took, if a queue stands, or else zero. */
  long delayNanos(long now) {
    return isLimited(now) ? latestNanos : 0;
  }

  /**
   * How long a reply may take for the queue that the last one showed, or zero if it showed none.
   */
  long dueNanos(long now) {
    long queueNanos = latestNanos - baseNanos;
    return queueNanos >= LEAST_QUEUE_NANOS && now - heardNanos < MEMORY_NANOS
        ? latestNanos + queueNanos
        : 0;
  }

  /**
   * What so many steps may take, of which one is at its worst. Several steps even each other out,
   * unless a queue stands.
   */
  long nanosFor(int steps, long now) {
    if (open == 0) {
      return 0; // Only a request can tell whether the queue is still there.
    }
    long likelyNanos = step.likelyNanos(isLimited(now), now);
    long worstNanos = step.worstNanos(isLimited(now), swing(now), now);
    if (steps > 1 && !isLimited(now)) {
      worstNanos = likelyNanos + likelyNanos / 8;
    }
    return (steps - 1) * likelyNanos + worstNanos;
  }

  /**
   * Only a queue grows. With none standing, and little of its own open, a late reply is a hiccup.
   */
  private int swing(long now) {
    if (!isLimited(now) && open <= LIGHT_LOAD) {
      return 0;
    }
    return transit.isInNetwork() ? 1 : tuning.swing();
  }

  /** An operation was refused, since it had waited in line too long or would have. */
  void noteOverrun(long now) {
    overrun = limited;
    overrunNanos = now;
  }

  /**
   * How long a new operation would wait for room. That is a guess, which is far too high while the
   * nodes get over a slow spell. So it is zero until the line has really been too long, and again
   * once the refusals have stopped.
   */
  long waitNanos(long now) {
    overrun &= now - overrunNanos < REFUSES_AFTER_NANOS;
    if (!isLimited(now) || !overrun || now - limitedNanos < REFUSES_AFTER_NANOS) {
      return 0;
    }
    double room = room(now);
    return (long) (Math.max(0, open + waiting + usualWeight - room) / room * operationNanos);
  }

  boolean hasLine() {
    return waiting > 0;
  }

  void enter(int weight) {
    open += weight;
    usualWeight += (weight - usualWeight) / 8;
  }

  void leave(int weight, long tookNanos) {
    open -= weight;
    // One that was refused at once says nothing of how long the others take.
    operationNanos += tookNanos == 0 ? 0 : (tookNanos - operationNanos) / 8;
  }

  /** Negative for one that stops waiting. */
  void queue(int weight, long now) {
    waiting += weight;
    if (isFull(now)) {
      wasFull = true;
      pressedNanos = now;
    }
  }

  /** No reply is quicker than those of a queue that its request passes first. */
  void follow(Window earlier) {
    if (earlier.baseNanos > baseNanos) {
      baseNanos = earlier.baseNanos;
      if (limited && isAbout(latestNanos, baseNanos)) {
        release(); // What it took for its queue was the link.
      }
      widen(baseNanos);
    }
  }

  /** A long link holds more at once. A reply that takes just what the quickest did shows one. */
  void widenForLink(Window earlier, long tookNanos, long now) {
    boolean steady = Math.abs(tookNanos - earlier.baseNanos) < earlier.baseNanos / 16;
    widen(Math.max(steady ? earlier.baseNanos : 0, earlier.limited ? 0 : transit.sureNanos(now)));
  }

  private void widen(long linkNanos) {
    if (!limited && linkNanos > 0) {
      limit = Math.max(limit, tuning.firstLimit() * linkNanos / SHORT_LINK_NANOS);
    }
  }

  /** Hears what a reply took. */
  void record(long delayNanos, long now) {
    adapt(delayNanos, now);
    // Until a queue stands, a slow reply may tell of a pause that is over.
    step.record(
        delayNanos,
        limited ? delayNanos : Math.min(delayNanos, ROUND_SPREAD * lastRoundNanos),
        now);
  }

  private void adapt(long delayNanos, long now) {
    latestNanos = delayNanos;
    heardNanos = now;
    baseNanos = Math.min(baseNanos, delayNanos);
    leastNanos = Math.min(leastNanos, delayNanos);
    if (!isLimited(now)) {
      boolean prompt =
          Math.max(delayNanos, slowestNanos) - unqueuedNanos(now) < tuning.targetNanos() / 2;
      limit += prompt && 2 * open > limit ? usualWeight : 0;
    } else if (now - delayNanos - changedNanos < 0) {
      return; // It was sent under the limit before this one.
    }
    if (quickestNanos == NONE) {
      roundStartNanos = now;
      slowestNanos = 0;
    }
    slowestNanos = Math.max(slowestNanos, delayNanos);
    quickestNanos = Math.min(quickestNanos, delayNanos);
    if (now - roundStartNanos >= ROUND_NANOS) {
      endRound(quickestNanos, now);
      quickestNanos = NONE;
    }
  }

  /** One operation always fits. */
  private double room(long now) {
    return isLimited(now) ? Math.max(limit, usualWeight) : limit;
  }

  /** One window's cut is enough to try a doubt. Two would be slow to recover from a false one. */
  private long unqueuedNanos(long now) {
    return tuning.showsTransit() && transit.isDoubted(now)
        ? baseNanos
        : Math.max(baseNanos, transit.nanos(now));
  }

  private void endRound(long delayNanos, long now) {
    boolean neverQuicker = delayNanos > FIRST_BASE_NANOS && isAbout(delayNanos, leastNanos);
    // A crowd's queue may be steady too, but not while all are halving their windows.
    boolean wasCut = firstCut || (deepCut && isAbout(slowestNanos, delayNanos));
    if (limited && isAbout(delayNanos, lastRoundNanos) && (wasCut || neverQuicker)) {
      // Sending less changed nothing, so it is the network or the disk that is slow.
      baseNanos = Math.min(tuning.longestBaseNanos(), delayNanos);
      if (baseNanos == delayNanos) {
        release();
      }
    }
    lastRoundNanos = delayNanos;
    firstCut = false;

    double used = Math.max(tuning.leastLimit(), Math.min(limit, open));
    if (tuning.showsTransit()) {
      transit.endRound(delayNanos, latestNanos, targetNanos(used), now);
    }
    long judgedNanos =
        limited && tuning.heedsSlowest() ? (delayNanos + slowestNanos) / 2 : delayNanos;
    double ratio = targetNanos(used) / Math.max(1, judgedNanos - unqueuedNanos(now));
    if (!tuning.heedsSlowest() && usualWeight > 1.5 && judgedNanos < BEARABLE_NANOS) {
      ratio = Math.max(ratio, Math.min(MOST_GROWTH, MODEST_LIMIT / used));
    }
    deepCut = ratio < DEEP_CUT;
    if (ratio < 1) {
      limit = Math.max(tuning.leastLimit(), used * Math.max(DEEPEST_CUT, ratio));
      pressedNanos = now;
      changedNanos = now;
      firstCut = !limited;
      limitedNanos = limited ? limitedNanos : now;
      limited = true;
    } else if (wasFull) {
      // A write's later steps add to the queue only rounds later, so growth is damped.
      double spare =
          tuning.heedsSlowest()
              ? targetNanos(used) / Math.max(1, slowestNanos - unqueuedNanos(now))
              : ratio;
      limit *= Math.clamp(Math.sqrt(spare), 1, MOST_GROWTH);
      changedNanos = now;
    }
    wasFull = false;
  }

  static boolean isAbout(long nanos, long otherNanos) {
    return Math.abs(nanos - otherNanos) < nanos / 16;
  }

  private double targetNanos(double used) {
    return Math.min((double) tuning.targetNanos(), tuning.wholeTargetNanos() / usualWeight)
        + LIGHT_TARGET_NANOS / (usualWeight * Math.sqrt(used));
  }

  private void release() {
    limited = false;
    overrun = false;
    limit = Math.max(limit, tuning.firstLimit());
  }
}
