package io.steadytail.client.quorum;

import static java.util.Objects.requireNonNull;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.tail.Windows;
import io.steadytail.core.Loop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Lets an operation begin once its voters' windows have room. Until then it waits in the client,
 * where it can be refused at no cost to the nodes, so retries can't add to their load. Later steps
 * never wait here: work that has begun is finished.
 *
 * <p>Those with the same windows wait in one line. Left to compete, new ones would take every free
 * place, and those that a short stall had held would fail.
 *
 * <p>A stall, a burst and a flood all fill the line, so an operation waits until its own time runs
 * out. If that happens though the line has kept moving, it is a <em>flood</em>. Only then does the
 * line's pace say anything, and new operations that would wait long are refused at once.
 */
final class Entrance {
  static final String OVERLOADED =
      "the replicas are overloaded, or this client is short of CPU: answers take too long for the deadline";

  /** One look serves all the replies that come together. */
  private static final long LOOK_NANOS = 250_000;

  private final Loop loop;
  private final Map<Windows, Line> lines = new LinkedHashMap<>();
  private final Map<Operation<?>, Windows> waiting = new HashMap<>();
  private boolean lookDue;

  Entrance(Loop loop) {
    this.loop = loop;
  }

  /** If not, the operation has been refused, or will be woken in its turn. */
  boolean admits(Seats seats, Windows windows, long now) {
    if (windows.admitAtOnce(now)) {
      return true;
    }
    if (windows.haveQueue(now)) {
      windows.notePressed(now);
    }
    if (holds(seats.operation)) {
      return hasItsTurn(seats, windows, now);
    }
    join(seats, windows, now);
    return false;
  }

  boolean holds(Operation<?> operation) {
    return waiting.containsKey(operation);
  }

  /** How long an operation that waits may sleep. Only the first of a line looks out for room. */
  long nanosUntilDue(Operation<?> operation, long now) {
    Windows windows = waiting.get(operation);
    long dueNanos = operation.leftNanos(now) - quarterNanos(operation);
    return windows == null || isFirst(operation, windows)
        ? operation.idleNanos(now)
        : Math.max(dueNanos, operation.idleNanos(now));
  }

  /** Call it when an operation ends or changes its voters. */
  void forget(Operation<?> operation) {
    Windows windows = waiting.isEmpty() ? null : waiting.remove(operation);
    if (windows != null) {
      requireNonNull(lines.get(windows)).operations.remove(operation);
      windows.queue(-operation.weight());
      lookSoon();
    }
  }

  /** Call it when some window may have room again. */
  void lookSoon() {
    if (!lookDue && !lines.isEmpty()) {
      lookDue = true;
      loop.schedule(LOOK_NANOS, this::look);
    }
  }

  private void join(Seats seats, Windows windows, long now) {
    Operation<?> operation = seats.operation;
    long quarterNanos = quarterNanos(operation);
    if (isFlooded(operation, windows, now)) {
      long spareNanos = operation.leftNanos(now) - nanosToBegin(seats, now);
      if (windows.lineNanos(now) > Math.min(quarterNanos * 3 / 4, spareNanos / 2)) {
        windows.noteOverrun(0, now);
        refuse(seats, now);
        return;
      }
    }
    lines.computeIfAbsent(windows, unused -> new Line(now)).operations.add(operation);
    waiting.put(operation, windows);
    windows.queue(operation.weight());
  }

  private boolean hasItsTurn(Seats seats, Windows windows, long now) {
    Operation<?> operation = seats.operation;
    Line line = requireNonNull(lines.get(windows));
    long quarterNanos = quarterNanos(operation);
    if (hasOverrun(seats, windows, line.movingNanos(quarterNanos, now), now)) {
      windows.noteOverrun(operation.elapsedNanos(now), now);
      refuse(seats, now);
    } else if (operation.spareNanos(now) < windows.lastingNanos(now)) {
      refuse(seats, now);
    } else if (isFirst(operation, windows) && !windows.areFull(now)) {
      line.noteMoved(quarterNanos, now);
      forget(operation);
      return true;
    }
    return false;
  }

  /** Only the wait in a moving line counts against an operation. */
  private static boolean hasOverrun(Seats seats, Windows windows, long movingNanos, long now) {
    Operation<?> operation = seats.operation;
    long quarterNanos = quarterNanos(operation);
    long leftNanos = operation.leftNanos(now);
    long waitedNanos = Math.min(operation.elapsedNanos(now), movingNanos);
    if (isFlooded(operation, windows, now)) {
      // Some of a long line will be refused. The oldest go first, since they risk ending uncertain.
      long lineNanos = windows.lineNanos(now);
      return leftNanos <= Math.max(quarterNanos, nanosToBegin(seats, now))
          || (lineNanos > quarterNanos && waitedNanos + lineNanos > 2 * quarterNanos);
    }
    return waitedNanos > quarterNanos
        && (leftNanos <= Math.max(quarterNanos, nanosToBegin(seats, now))
            || (waitedNanos > 2 * quarterNanos && windows.lineNanos(now) > leftNanos));
  }

  /** A hasty caller's refusal says nothing of one that can wait far longer. */
  private static boolean isFlooded(Operation<?> operation, Windows windows, long now) {
    return windows.overrunNanos(now) > quarterNanos(operation) / 4;
  }

  private boolean isFirst(Operation<?> operation, Windows windows) {
    return requireNonNull(lines.get(windows)).operations.getFirst().equals(operation);
  }

  private static long nanosToBegin(Seats seats, long now) {
    return seats.route.nanosToBegin(seats.operation.weight(), now);
  }

  private static long quarterNanos(Operation<?> operation) {
    return operation.timeoutNanos() / 4;
  }

  private static void refuse(Seats seats, long now) {
    boolean connected = Integer.bitCount(seats.where(seat -> seat.peer.isUp())) >= 2;
    seats.operation.fail(Failure.REFUSED, connected ? OVERLOADED : Diagnosis.of(seats, now));
  }

  /** Lines may share a voter, so they take turns. */
  private void look() {
    long now = loop.nowNanos();
    List<Line> moving = List.copyOf(lines.values());
    try {
      while (!moving.isEmpty()) {
        moving = moving.stream().filter(line -> letsOneGo(line, now)).toList();
      }
    } finally {
      lookDue = false;
    }
    lines.values().removeIf(line -> line.operations.isEmpty());
  }

  private static boolean letsOneGo(Line line, long now) {
    if (line.operations.isEmpty()) {
      return false;
    }
    Operation<?> first = line.operations.getFirst();
    first.wake(now);
    return !line.operations.contains(first);
  }
}
