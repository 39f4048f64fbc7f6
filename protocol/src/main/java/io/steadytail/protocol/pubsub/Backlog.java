package io.steadytail.protocol.pubsub;

import io.steadytail.core.Loop;
import io.steadytail.protocol.proto.PubSubProto.Publication;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Has a broker match messages to patterns in order, and a slice at a time. One read of a socket can
 * bring seconds of such work, and a loop that answers no ping for so long loses its links.
 */
final class Backlog {
  /** A few milliseconds, in the units of {@link TopicTable#costOfHearing}. */
  private static final long SLICE_COST = 1_000_000;

  /** So a refusal reaches its publisher before that gives up. */
  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long MAX_BYTES = 64 << 20;
  private static final int ENTRY_BYTES = 512;

  private record Entry(
      Publication message, long cost, long sinceNanos, Runnable pass, Runnable refuse) {}

  private final Loop loop;
  private final ArrayDeque<Entry> waiting = new ArrayDeque<>();
  private long bytes;

  /** Once it reaches a slice, the next slice is due. Until then nothing waits. */
  private long spent;

  Backlog(Loop loop) {
    this.loop = loop;
  }

  /** Runs one of the two tasks, maybe at once. */
  void add(Publication message, long cost, Runnable pass, Runnable refuse) {
    if (spent < SLICE_COST) {
      spend(cost);
      pass.run();
    } else if (bytes + bytesOf(message) > (message.getPatient() ? 2 * MAX_BYTES : MAX_BYTES)) {
      refuse.run();
    } else {
      bytes += bytesOf(message);
      waiting.add(new Entry(message, cost, loop.nowNanos(), pass, refuse));
    }
  }

  private void spend(long cost) {
    spent += cost;
    if (spent >= SLICE_COST) {
      loop.execute(this::runSlice);
    }
  }

  private void runSlice() {
    spent = 0;
    while (spent < SLICE_COST && !waiting.isEmpty()) {
      Entry next = waiting.remove();
      bytes -= bytesOf(next.message);
      if (loop.nowNanos() - next.sinceNanos > MAX_WAIT_NANOS && !next.message.getPatient()) {
        next.refuse.run();
      } else {
        spend(next.cost);
        next.pass.run();
      }
    }
  }

  static int bytesOf(Publication message) {
    return ENTRY_BYTES + message.getSerializedSize();
  }
}
