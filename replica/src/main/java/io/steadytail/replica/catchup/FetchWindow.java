package io.steadytail.replica.catchup;

import io.steadytail.core.Invariant;
import io.steadytail.core.Loop;
import org.jspecify.annotations.Nullable;

/**
 * The fetches that one {@link Pull} has under way together. One at a time would leave a distant
 * source idle for most of each round trip. So the window doubles while its fetches are answered
 * soon, and halves when they queue, long before their calls would time out. See
 * journal/fetch-window.md.
 *
 * <p>Invariant: the pull goes on once, when all of them have ended.
 */
final class FetchWindow {
  /** A page of values of 1 KB fits. */
  private static final int MOST_FETCHES = 8;

  /** Bounds the heap that large values take. */
  private static final int MOST_BYTES = 512 << 10;

  private final Loop loop;
  private final long soonNanos;
  private int size = 1;
  private int underWay;
  private long openedNanos;
  private @Nullable Runnable stop;

  FetchWindow(Loop loop, long retryNanos) {
    this.loop = loop;
    soonNanos = retryNanos / 4;
  }

  /** Whether another may join so many fetches, of so many bytes in all. */
  boolean hasRoom(int fetches, long bytes) {
    return fetches < size && bytes < MOST_BYTES;
  }

  void open(int fetches) {
    Invariant.check(underWay == 0, "a pull has one window open");
    underWay = fetches;
    openedNanos = loop.nowNanos();
  }

  /** Ends a fetch that went well. The last one runs {@code next}, unless another has stopped. */
  void succeed(Runnable next) {
    if (--underWay > 0) {
      return;
    }
    long tookNanos = loop.nowNanos() - openedNanos;
    if (tookNanos < soonNanos) {
      size = Math.min(2 * size, MOST_FETCHES);
    } else if (tookNanos > 2 * soonNanos) {
      size = Math.ceilDiv(size, 2);
    }
    Runnable then = stop == null ? next : stop;
    stop = null;
    then.run();
  }

  /** Ends a fetch, if any is under way, and runs {@code instead} once none is. */
  void stop(Runnable instead) {
    if (underWay == 0) {
      instead.run();
    } else {
      stop = instead;
      succeed(instead);
    }
  }
}
