package io.steadytail.client.quorum;

import io.steadytail.core.Invariant;

/**
 * Bounds the values that requests have read and keep for a later step. Reads are the quickest step,
 * so those of a burst would all end before the first request does.
 *
 * <p>Invariant: a request that waits for room holds none.
 */
final class KeptValues {
  static final String FULL = "too many values wait in this client for their requests' next step";

  /** The bound on operations covers these. */
  private static final int SMALL_BYTES = 2 << 10;

  private final Context context;
  private final Pause.Queue waiting;
  private long heldBytes;
  private boolean lookDue;

  KeptValues(Context context) {
    this.context = context;
    waiting = new Pause.Queue(context);
  }

  long heldBytes() {
    return heldBytes;
  }

  /** Half as much as the operands may take, and background work gets half of that. */
  private boolean hasRoom(boolean background) {
    return heldBytes < Math.ceilDiv(context.settings.maxPendingBytes(), background ? 4 : 2);
  }

  private void lookSoon() {
    if (!lookDue && !waiting.isEmpty()) {
      lookDue = true;
      context.loop.execute(this::look);
    }
  }

  private void look() {
    lookDue = false;
    if (!waiting.isEmpty() && hasRoom(waiting.first().background())) {
      lookSoon(); // Each has its own task, so that no caller's mistake reaches another.
      waiting.resumeFirst();
    }
  }

  /** One request's. */
  final class Account {
    private final boolean background;
    private long bytes;

    Account(boolean background) {
      this.background = background;
    }

    /** Returns whether it may hold so much in all. */
    boolean growTo(long totalBytes) {
      if (totalBytes > Math.max(bytes, SMALL_BYTES) && !hasRoom(background)) {
        return false;
      }
      set(Math.max(bytes, totalBytes));
      return true;
    }

    /** Gives back what it holds, and goes on once it holds at least twice that, and so much. */
    void await(long totalBytes, Pause pause, Runnable next) {
      long wantedBytes = Math.max(totalBytes, 2 * bytes);
      release();
      waiting.add(
          pause,
          () -> {
            set(wantedBytes);
            next.run();
          });
      lookSoon();
    }

    void release() {
      set(0);
      lookSoon();
    }

    private void set(long totalBytes) {
      heldBytes += totalBytes - bytes;
      bytes = totalBytes;
      Invariant.check(heldBytes >= 0, "a value is released once");
    }
  }
}
