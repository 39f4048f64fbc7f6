package io.steadytail.client.standby;

import static java.util.Objects.requireNonNull;

import io.steadytail.client.feed.FeedStep;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * The steps of the feed that the standby lacks. Each of the source's partitions has its own line,
 * so one that can't be written holds up no other.
 */
final class Backlog {
  private static final long MOST_FLOWING_BYTES = 24 << 20;
  private static final long MOST_BYTES = 4 * MOST_FLOWING_BYTES;

  private final Consumer<FeedStep> onApplied;
  private final Map<Integer, Line> lines = new HashMap<>();
  private long bytes;
  private long stuckBytes;
  private long added;

  private long lastAwaited;
  private long awaited;
  private Runnable waiter = () -> {};

  private static final class Line {
    final Queue<Unapplied> steps = new ArrayDeque<>();
    long bytes;
    boolean stuck;
  }

  /** One partition's step, while the standby lacks some of it or of an earlier one. */
  final class Unapplied implements Writes.Waiter {
    private final long number = ++added;
    private final int partition;
    private final FeedStep step;
    private int writesLeft = 1;

    private Unapplied(int partition, FeedStep step) {
      this.partition = partition;
      this.step = step;
    }

    void expectWrite() {
      writesLeft++;
    }

    /** Call it once more than {@link #expectWrite}. */
    @Override
    public void onWritten() {
      writesLeft--;
      Line line = requireNonNull(lines.get(partition));
      while (!line.steps.isEmpty() && line.steps.element().writesLeft == 0) {
        Unapplied done = line.steps.remove();
        count(line, -done.step.bytes());
        onApplied.accept(done.step);
        if (done.number <= lastAwaited && --awaited == 0) {
          waiter.run();
        }
      }
      if (line.steps.isEmpty()) {
        lines.remove(partition);
      }
    }

    @Override
    public void onStuck() {
      Line line = requireNonNull(lines.get(partition));
      stuckBytes += line.stuck ? 0 : line.bytes;
      line.stuck = true;
    }
  }

  /** {@code onApplied} is given each partition's steps in their order. */
  Backlog(Consumer<FeedStep> onApplied) {
    this.onApplied = onApplied;
  }

  boolean hasRoom() {
    return bytes - stuckBytes < MOST_FLOWING_BYTES && bytes < MOST_BYTES;
  }

  boolean isStuck(int partition) {
    Line line = lines.get(partition);
    return line != null && line.stuck;
  }

  Unapplied add(int partition, FeedStep step) {
    var unapplied = new Unapplied(partition, step);
    Line line = lines.computeIfAbsent(partition, absent -> new Line());
    line.steps.add(unapplied);
    count(line, step.bytes());
    return unapplied;
  }

  /** Runs the task once every step so far is applied, unless another takes its place. */
  void whenApplied(Runnable task) {
    lastAwaited = added;
    awaited = lines.values().stream().mapToLong(line -> line.steps.size()).sum();
    waiter = task;
    if (awaited == 0) {
      task.run();
    }
  }

  private void count(Line line, long more) {
    line.bytes += more;
    bytes += more;
    stuckBytes += line.stuck ? more : 0;
  }
}
