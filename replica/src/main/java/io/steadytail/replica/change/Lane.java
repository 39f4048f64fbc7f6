package io.steadytail.replica.change;

import io.steadytail.core.ByteQueue;
import io.steadytail.core.Invariant;
import io.steadytail.core.Loop;

/**
 * Bounds the bytes that one kind of round moves at once on a shard, and times its steps.
 *
 * <p>Every step of a round carries the key's value to three replicas. Started all at once, rounds
 * would each outlast their waits and be repeated, and none would end.
 */
public final class Lane {
  /** A step is not late while the lane's values would still be moving at 5 MB/s. */
  private static final long NANOS_PER_BYTE = 200;

  private final Loop loop;
  private final ByteQueue<Turn> line;
  private long runningBytes;
  private long stepNanos;

  Lane(Loop loop, long mostBytes) {
    this.loop = loop;
    line = new ByteQueue<>(bytes -> runningBytes == 0 || runningBytes + bytes <= mostBytes);
  }

  /** One round's place in the line, and then its share of the lane. */
  public final class Turn {
    private final long bytes;
    private final Runnable start;

    private Turn(long bytes, Runnable start) {
      this.bytes = bytes;
      this.start = start;
    }

    public Lane lane() {
      return Lane.this;
    }

    public boolean isQueued() {
      return line.contains(this);
    }

    /** Call it once. A turn that is still queued then never starts. */
    public void end() {
      if (!line.leave(this)) {
        runningBytes -= bytes;
        Invariant.check(runningBytes >= 0, "a turn ends once");
      }
      startSome();
    }
  }

  /** {@code start} runs later. A round that is larger than the lane runs alone. */
  Turn take(long bytes, boolean goesFirst, Runnable start) {
    Turn turn = new Turn(bytes, start);
    if (goesFirst) {
      line.joinFirst(turn, bytes);
    } else {
      line.join(turn, bytes);
    }
    startSome();
    return turn;
  }

  /** How long a synced step has lately waited for its second vote. */
  public long stepNanos() {
    return stepNanos;
  }

  public void recordStep(long nanos) {
    stepNanos += (nanos - stepNanos) / 4;
  }

  /** How long the values that are on the move may hold up any step. */
  public long transferNanos() {
    return NANOS_PER_BYTE * runningBytes;
  }

  private void startSome() {
    line.admit(
        turn -> {
          runningBytes += turn.bytes;
          loop.execute(turn.start);
        });
  }
}
