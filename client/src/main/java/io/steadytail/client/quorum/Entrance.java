package io.steadytail.client.quorum;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.tail.Windows;
import io.steadytail.core.Loop;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets an operation begin once one kind of its voters' windows has room. Until then it waits in the
 * client, where it can be refused at no cost to the nodes, so retries can't add to their load.
 * Later steps never wait here: work that has begun is finished.
 */
final class Entrance {
  static final String OVERLOADED =
      "the replicas are overloaded, or this client is short of CPU: answers take too long for the deadline";

  private final Loop loop;
  private final Lines lines;
  private final Map<Operation<?>, Windows> waiting = new HashMap<>();

  /** An operation's share of some windows, which it keeps even if its voters change. */
  record Place(Windows windows, int weight, long sinceNanos) {
    static Place take(Windows windows, int weight, long now) {
      windows.enter(weight);
      return new Place(windows, weight, now);
    }

    void leave(long now) {
      windows.leave(weight, now - sinceNanos);
    }
  }

  Entrance(Loop loop) {
    this.loop = loop;
    lines = new Lines(loop);
  }

  /** If not, the operation has been refused, or will be woken in its turn. */
  boolean admits(Seats seats, Windows windows, long now) {
    Operation<?> operation = seats.operation;
    if (windows.admitAtOnce(now)) {
      return true;
    }
    boolean isNew = !waiting.containsKey(operation);
    if (isNew
        ? wouldWaitTooLong(operation, windows, now)
        : hasWaitedTooLong(operation, windows, now)) {
      windows.noteOverrun(now);
      boolean connected = Integer.bitCount(seats.where(seat -> seat.peer.isUp())) >= 2;
      operation.fail(Failure.REFUSED, connected ? OVERLOADED : Diagnosis.of(seats, now));
      return false;
    }
    if (!lines.holds(seats, windows.areFull(now))) {
      forget(operation);
      return true;
    }
    if (isNew) {
      waiting.put(operation, windows);
      windows.queue(operation.weight(), now);
    }
    return false;
  }

  /** Call it when an operation ends or changes its voters. */
  void forget(Operation<?> operation) {
    Windows windows = waiting.isEmpty() ? null : waiting.remove(operation);
    if (windows != null) {
      lines.forget(operation);
      windows.queue(-operation.weight(), loop.nowNanos());
    }
  }

  /** Writes give way before reads, but one in eight is judged like a read, so that some pass. */
  private boolean wouldWaitTooLong(Operation<?> operation, Windows windows, long now) {
    long waitNanos = windows.waitNanos(now);
    long leftNanos = operation.leftNanos(now);
    return waitNanos > leftNanos / 4
        || (waitNanos > leftNanos / 5 && operation.weight() > 1 && loop.random().nextInt(8) > 0);
  }

  /** Where lines last, one that began late would only be refused later, after costing the nodes. */
  private static boolean hasWaitedTooLong(Operation<?> operation, Windows windows, long now) {
    long waitedNanos = operation.elapsedNanos(now);
    long leftNanos = operation.leftNanos(now);
    if (!windows.areLimited(now)) {
      return waitedNanos > 3 * leftNanos; // It waits for a stall to end, and will then be quick.
    }
    return waitedNanos > leftNanos
        || windows.explain(leftNanos, now)
        || (operation.weight() > 1 && windows.waitNanos(now) > 0 && 2 * waitedNanos > leftNanos);
  }
}
