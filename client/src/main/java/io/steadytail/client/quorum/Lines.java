package io.steadytail.client.quorum;

import io.steadytail.client.tail.Peer;
import io.steadytail.core.Loop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Keeps operations in the client, where they can still be refused, while their voters have no room.
 * Those with the same voters wait in one line: left to compete, new ones would take every free
 * place, and those that a short stall had held would fail.
 */
final class Lines {
  private static final long LOOK_NANOS = 250_000;

  private final Loop loop;
  private final Map<Set<Peer>, SequencedSet<Operation<?>>> lines = new LinkedHashMap<>();
  private final Map<Operation<?>, SequencedSet<Operation<?>>> lineOf = new HashMap<>();
  private boolean lookDue;

  Lines(Loop loop) {
    this.loop = loop;
  }

  /** Whether an operation must wait. If so, it is woken in its turn. */
  boolean holds(Seats seats, boolean full) {
    if (!full && lineOf.isEmpty()) {
      return false;
    }
    Operation<?> operation = seats.operation;
    SequencedSet<Operation<?>> line = lineOf.computeIfAbsent(operation, unused -> join(seats));
    if (!full && line.getFirst().equals(operation)) {
      forget(operation);
      return false;
    }
    lookSoon();
    return true;
  }

  /** Call it when an operation ends or changes its voters. */
  void forget(Operation<?> operation) {
    SequencedSet<Operation<?>> line = lineOf.isEmpty() ? null : lineOf.remove(operation);
    if (line != null) {
      line.remove(operation);
    }
  }

  private SequencedSet<Operation<?>> join(Seats seats) {
    Set<Peer> voters = new HashSet<>();
    for (Seat seat : seats.all) {
      voters.add(seat.peer);
    }
    SequencedSet<Operation<?>> line =
        lines.computeIfAbsent(voters, unused -> new LinkedHashSet<>());
    line.add(seats.operation);
    return line;
  }

  private void lookSoon() {
    if (!lookDue) {
      lookDue = true;
      loop.schedule(LOOK_NANOS, this::look);
    }
  }

  /** Lines may share a voter, so they take turns. */
  private void look() {
    lookDue = false;
    long now = loop.nowNanos();
    List<SequencedSet<Operation<?>>> moving = List.copyOf(lines.values());
    while (!moving.isEmpty()) {
      moving = moving.stream().filter(line -> letsOneGo(line, now)).toList();
    }
    lines.values().removeIf(Set::isEmpty);
  }

  private static boolean letsOneGo(SequencedSet<Operation<?>> line, long now) {
    if (line.isEmpty()) {
      return false;
    }
    Operation<?> first = line.getFirst();
    first.wake(now);
    return !line.contains(first);
  }
}
