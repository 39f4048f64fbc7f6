package io.steadytail.transport;

/**
 * Lets a busy shard's requests gather, by starting its turns no closer than {@link #TURN_NANOS}. It
 * is tuning only: no answer depends on it.
 *
 * <p>A turn costs a wake-up, several system calls and cold caches, however little it serves. But
 * callers that wait for each answer send nothing while the loop waits for them, so gathering would
 * only slow them. Each cycle therefore begins with a trial, a window of plain turns and a window of
 * spaced ones. The rest of the cycle is spaced only if as many messages came in both.
 *
 * <p>Windows follow the wall clock, so that all shards try together. A read waits for two of them,
 * and would not be quicker for one alone. See journal/spaced-turns.md.
 */
final class TurnSpacing {
  static final long TURN_NANOS = 500_000;

  private static final int WINDOW_MILLIS = 20;
  private static final int WINDOWS_PER_CYCLE = 32;
  private static final int PLAIN_TRIAL = 0;
  private static final int SPACED_TRIAL = 1;

  /** Four to a turn. With fewer, there is little to save and the core is mostly idle. */
  private static final int LEAST_MESSAGES_PER_WINDOW = 160;

  /** Arrivals are random, so two windows never have quite the same count. */
  private static final double LEAST_SHARE_KEPT = 0.9;

  /** A shorter sleep costs more than it gathers. */
  private static final long LEAST_WAIT_NANOS = 50_000;

  private long window;
  private int messages;
  private boolean spaced;

  // Of the trials so far. Each counts half as much as the next.
  private int plainMessages;
  private int spacedMessages;

  void onMessage() {
    messages++;
  }

  /** How long to wait before the next turn, if the last one began so long ago. */
  long waitNanos(long sinceTurnNanos, long wallMillis) {
    if (wallMillis / WINDOW_MILLIS != window) {
      beginWindow(wallMillis / WINDOW_MILLIS);
    }
    long waitNanos = io.steadytail.core.K.turn*1000L - sinceTurnNanos;
    return spaced && waitNanos >= LEAST_WAIT_NANOS ? waitNanos : 0;
  }

  private void beginWindow(long next) {
    if (window % WINDOWS_PER_CYCLE == PLAIN_TRIAL) {
      plainMessages = plainMessages / 2 + messages;
    } else if (window % WINDOWS_PER_CYCLE == SPACED_TRIAL) {
      spacedMessages = spacedMessages / 2 + (spaced ? messages : 0);
    }
    boolean busy = next == window + 1 && messages >= LEAST_MESSAGES_PER_WINDOW;
    boolean harmless = spacedMessages > LEAST_SHARE_KEPT * plainMessages;
    long place = next % WINDOWS_PER_CYCLE;
    spaced = busy && place != PLAIN_TRIAL && (harmless || place == SPACED_TRIAL);
    window = next;
    messages = 0;
  }
}
