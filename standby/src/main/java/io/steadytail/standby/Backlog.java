package io.steadytail.standby;

import static java.util.Objects.requireNonNull;

import io.steadytail.client.feed.FeedStep;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The steps of the feed that the standby lacks. Each of the source's partitions has its own line,
 * so one that can't be written holds up no other. Behind a stuck write, steps are applied as usual,
 * and only their progress waits.
 */
final class Backlog {
  private static final long MOST_FLOWING_BYTES = 24 << 20;
  private static final long MOST_STUCK_BYTES = 2 * MOST_FLOWING_BYTES;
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
    final NavigableMap<Long, Unapplied> steps = new TreeMap<>();
    long bytes;
    boolean stuck;
  }

  /** One partition's step, while the standby lacks some of it or of an earlier one. */
  final class Unapplied implements Writes.Waiter {
    private final long number = ++added;
    private final int partition;
    private FeedStep step;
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
      if (--writesLeft > 0) {
        return;
      }
      Line line = requireNonNull(lines.get(partition));
      replaceStep(line, step.withoutChanges());
      joinWithNext(line);
      Map.Entry<Long, Unapplied> earlier = line.steps.lowerEntry(number);
      if (earlier == null) {
        onApplied.accept(step);
        leave(line);
      } else {
        earlier.getValue().joinWithNext(line);
      }
    }

    /** So no two written steps are neighbours, and the first of a line is never written. */
    private void joinWithNext(Line line) {
      Map.Entry<Long, Unapplied> next = line.steps.higherEntry(number);
      if (writesLeft == 0 && next != null && next.getValue().writesLeft == 0) {
        replaceStep(line, step.followedBy(next.getValue().step));
        next.getValue().leave(line);
      }
    }

    private void replaceStep(Line line, FeedStep other) {
      count(line, other.bytes() - step.bytes());
      step = other;
    }

    private void leave(Line line) {
      line.steps.remove(number);
      count(line, -step.bytes());
      if (line.steps.isEmpty()) {
        lines.remove(partition);
      }
      if (number <= lastAwaited && --awaited == 0) {
        waiter.run();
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

  boolean holdsUp(int partition) {
    Line line = lines.get(partition);
    return line != null && line.stuck && stuckBytes >= MOST_STUCK_BYTES;
  }

  /** Whether stuck writes keep the partition's feed from being read. */
  boolean blocks(int partition) {
    return holdsUp(partition) || bytes >= MOST_BYTES;
  }

  Unapplied add(int partition, FeedStep step) {
    var unapplied = new Unapplied(partition, step);
    Line line = lines.computeIfAbsent(partition, absent -> new Line());
    line.steps.put(unapplied.number, unapplied);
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
