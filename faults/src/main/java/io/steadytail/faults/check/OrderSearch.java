package io.steadytail.faults.check;

import io.steadytail.faults.history.Op;
import io.steadytail.faults.history.Op.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Decides whether one key's operations are linearizable. It walks through the starts and ends in
 * time, keeps every state that the key can be in, and places an operation only when some end forces
 * it to. Every put has its own value, which allows three shortcuts that lose no order:
 *
 * <ul>
 *   <li>A read is placed as soon as the key has its value.
 *   <li>A value is not replaced while a read of it has yet to start.
 *   <li>A put that can't expire, and whose reads have all started, hides behind the next write.
 * </ul>
 */
final class OrderSearch {
  private record Event(long time, boolean ends, int op) {}

  /** The key's value, and the slots of those running operations that have been placed. */
  private record State(long value, BitSet placed) {}

  private final List<Op> ops = new ArrayList<>();
  private final List<Long> possibleRemovals;
  private final Map<Long, Integer> readsToStart = new HashMap<>();
  private final Map<Long, Long> earliestExpiry = new HashMap<>();
  private final Map<Integer, Op> running = new TreeMap<>();

  /** Each state, with the fewest uncertain removals that lead to it. */
  private Map<State, Integer> states = Map.of(new State(Op.ABSENT, new BitSet()), 0);

  private int removalsBegun;

  OrderSearch(List<Op> reads, List<Op> writes, List<Long> possibleRemovals) {
    ops.addAll(reads);
    ops.addAll(writes);
    this.possibleRemovals = possibleRemovals.stream().sorted().toList();
    reads.forEach(read -> readsToStart.merge(read.value(), 1, Integer::sum));
    writes.forEach(write -> earliestExpiry.put(write.value(), Lifetime.earliestEnd(write)));
  }

  /** The first operation that no order can place, if there is one. */
  Optional<Op> deadEnd() {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < ops.size(); i++) {
      events.add(new Event(ops.get(i).start(), false, i));
      events.add(new Event(ops.get(i).end(), true, i));
    }
    events.sort(Comparator.comparingLong(Event::time).thenComparing(Event::ends));
    int[] slots = new int[ops.size()];
    for (Event event : events) {
      Op op = ops.get(event.op());
      if (!event.ends()) {
        slots[event.op()] = start(op);
        continue;
      }
      end(slots[event.op()], event.time());
      if (states.isEmpty()) {
        return Optional.of(op);
      }
    }
    return Optional.empty();
  }

  private int start(Op op) {
    int slot = 0;
    while (running.putIfAbsent(slot, op) != null) {
      slot++;
    }
    if (op.kind() == Kind.GET) {
      readsToStart.merge(op.value(), -1, Integer::sum);
      Map<State, Integer> next = new HashMap<>();
      states.forEach(
          (state, used) -> next.merge(become(state.value(), state.placed()), used, Math::min));
      states = next;
    }
    return slot;
  }

  private void end(int slot, long now) {
    while (removalsBegun < possibleRemovals.size() && possibleRemovals.get(removalsBegun) <= now) {
      removalsBegun++;
    }
    Map<State, Integer> survivors = new HashMap<>();
    Map<State, Integer> seen = new HashMap<>();
    var queue = new ArrayDeque<>(states.entrySet());
    while (!queue.isEmpty()) {
      Map.Entry<State, Integer> entry = queue.remove();
      State state = entry.getKey();
      int used = entry.getValue();
      if (seen.getOrDefault(state, Integer.MAX_VALUE) <= used) {
        continue;
      }
      seen.put(state, used);
      if (state.placed().get(slot)) {
        BitSet rest = (BitSet) state.placed().clone();
        rest.clear(slot);
        survivors.merge(new State(state.value(), rest), used, Math::min);
      } else if (state.value() == Op.ABSENT || allReadsStarted(state.value())) {
        queue.addAll(steps(state, used, now));
      }
    }
    running.remove(slot);
    states = survivors;
  }

  private List<Map.Entry<State, Integer>> steps(State state, int used, long now) {
    List<Map.Entry<State, Integer>> steps = new ArrayList<>();
    BitSet hidden = (BitSet) state.placed().clone();
    running.forEach(
        (slot, op) -> {
          if (op.kind() == Kind.PUT
              && op.ttlMillis() == 0
              && !hidden.get(slot)
              && allReadsStarted(op.value())) {
            hidden.set(slot);
            placeReads(op.value(), hidden);
          }
        });
    running.forEach(
        (slot, op) -> {
          if (op.writes() && !state.placed().get(slot)) {
            State next = become(op.value(), hidden);
            next.placed().set(slot);
            steps.add(Map.entry(next, used));
          }
        });
    if (earliestExpiry.getOrDefault(state.value(), Long.MAX_VALUE) <= now) {
      steps.add(Map.entry(become(Op.ABSENT, state.placed()), used));
    }
    if (used < removalsBegun) {
      steps.add(Map.entry(become(Op.ABSENT, hidden), used + 1));
    }
    return steps;
  }

  private boolean allReadsStarted(long value) {
    return readsToStart.getOrDefault(value, 0) == 0;
  }

  private State become(long value, BitSet placed) {
    BitSet copy = (BitSet) placed.clone();
    placeReads(value, copy);
    return new State(value, copy);
  }

  private void placeReads(long value, BitSet placed) {
    running.forEach(
        (slot, op) -> {
          if (op.kind() == Kind.GET && op.value() == value) {
            placed.set(slot);
          }
        });
  }
}
