package io.steadytail.client.tail;

import io.steadytail.protocol.quorum.Load;
import org.jspecify.annotations.Nullable;

/**
 * The one rule for overload: a client may have in progress at a shard as many operations as that
 * shard has just finished for it within the <em>horizon</em>, and a few <em>places</em> more.
 *
 * <p>All clients together then keep only a horizon's work in the shard's queues, however much they
 * are asked for, and without having to notice an overload first. While replies are quicker than the
 * horizon, each makes room for two more, so a backlog drains as fast as the shard can serve it.
 *
 * <p>The shard sets both numbers. It says whether it has a queue, and shares its places among the
 * clients that it hears from. Both count steps, so a write takes two places. See
 * journal/served-rate-window.md.
 */
final class Window {
  private static final long MILLI = 1_000_000;

  /** The queue that is left standing at a busy loop, so that it never runs out of work. */
  private static final long QUEUE_NANOS = 50 * MILLI;

  /**
   * Where no queue stands at the loop, a delay may be distance or a slow disk, which sending less
   * won't cure. Three such steps still fit the usual timeout.
   */
  private static final long LONGEST_STEP_NANOS = 320 * MILLI;

  /** A loop that has had a queue for less is only getting over a hiccup. */
  private static final long STANDS_NANOS = 250 * MILLI;

  /** Where nothing queues, a quiet client's burst need not wait for earlier replies. */
  private static final int BURST_PLACES = 128;

  /** A flood is over once nothing has been refused for so long. */
  private static final long FLOOD_MEMORY_NANOS = 400 * MILLI;

  final ReplyTime replies;

  private final Condition condition;

  /** For writes, the window of the requests that go before their stores. */
  private final @Nullable Window earlier;

  private int open;
  private int waiting;
  private long overrunNanos;
  private long refusedNanos;

  /** Each counts for a horizon on average. */
  private double finished;

  private long finishedNanos;

  Window(Condition condition, @Nullable Window earlier, long now) {
    this.condition = condition;
    this.earlier = earlier;
    replies = new ReplyTime(now);
    finishedNanos = now;
  }

  boolean isFull(long now) {
    return open > 0 && open >= finished(now) + places(now);
  }

  /** Whether it may be what holds a line back. One that has just let some go is not quite full. */
  boolean isWanted(long now) {
    return 2 * open >= finished(now) + places(now);
  }

  /** How long it would take to finish those that wait, at the rate at which it just has. */
  long lineNanos(long now) {
    double horizonNanos = horizonNanos(now);
    double perNano =
        finished(now) / horizonNanos
            + places(now) / Math.max(horizonNanos, (double) replies.lastingNanos(now));
    return (long) (Math.max(0, waiting - places(now)) / perNano);
  }

  /** An operation was refused, since it had waited so long for room, or would have. */
  void noteOverrun(long waitedNanos, long now) {
    overrunNanos = Math.max(overrunNanos(now), waitedNanos);
    refusedNanos = now;
  }

  /** The longest wait that has ended in a refusal, for as long as refusals go on, or else zero. */
  long overrunNanos(long now) {
    return now - refusedNanos < FLOOD_MEMORY_NANOS ? overrunNanos : 0;
  }

  /** Whether a queue stands, so that the shard is serving all that it can. */
  boolean hasQueue(long now) {
    return replies.lastingNanos(now) > stepNanos(now) - QUEUE_NANOS / 2;
  }

  /** Whether replies keep waiting in a queue. Another replica should then be asked at once. */
  boolean isSlow(long now) {
    return condition.load(now).keepsUp()
        ? hasQueue(now)
        : replies.lastingNanos(now) > replies.leastNanos() + QUEUE_NANOS / 2;
  }

  void enter(int weight) {
    open += weight;
  }

  void queue(int weight) {
    waiting += weight;
  }

  void leave(int weight, boolean served, long now) {
    open -= weight;
    finished = finished(now) + (served ? weight : 0);
  }

  /** A crowd's bursts add up, so they are allowed only while replies show no queue anywhere. */
  private int places(long now) {
    Load load = condition.load(now);
    boolean prompt = load.keepsUp() && replies.dueNanos(now) - replies.leastNanos() < QUEUE_NANOS;
    return prompt ? Math.max(BURST_PLACES, load.places()) : load.places();
  }

  private double finished(long now) {
    if (now - finishedNanos >= MILLI) {
      finished *= StrictMath.exp((double) (finishedNanos - now) / horizonNanos(now));
      finishedNanos = now;
    }
    return finished;
  }

  private long horizonNanos(long now) {
    return stepNanos(now) + (earlier == null ? 0 : earlier.replies.latestNanos(now));
  }

  /** How long one step may take before the window shrinks. */
  private long stepNanos(long now) {
    ReplyTime link = (earlier == null ? this : earlier).replies;
    // In a flood any delay is probably a queue, and a wait in line needs some time too.
    boolean flood = overrunNanos(now) > 0;
    long longestNanos = flood ? LONGEST_STEP_NANOS * 3 / 4 : LONGEST_STEP_NANOS;
    boolean stands =
        flood ? !condition.load(now).keepsUp() : condition.queuedNanos(now) >= STANDS_NANOS;
    long nanos = stands ? Math.min(longestNanos, link.unqueuedNanos() + QUEUE_NANOS) : longestNanos;
    return Math.max(nanos, link.leastNanos() + QUEUE_NANOS);
  }
}
