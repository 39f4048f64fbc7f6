package io.steadytail.sim.history;

import io.steadytail.sim.history.Operation.Kind;
import io.steadytail.sim.history.Operation.Result;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Searches for an order of one key's operations that respects real time and explains every read.
 *
 * <p>Writes of unknown outcome would make the search explode, so they are resolved first. Values
 * are unique, so a put that was read took effect. One that nobody read matters only if it can
 * expire, and then it acts like a delete. Such deletes may happen at any time after they start, or
 * never, so they are interchangeable: the search only counts how many it has spent.
 */
final class Linearizability {
  /** A {@code blind} one is a put that nobody read and that can't expire. */
  private record Step(Operation operation, long endNanos, boolean blind) {}

  private record State(BitSet done, @Nullable Operation current) {}

  private final List<Step> steps = new ArrayList<>();
  private final List<Long> possibleDeletesFrom = new ArrayList<>();
  private final Map<State, Integer> fewestDeletesSpent = new HashMap<>();
  private int mostPlaced = -1;
  private @Nullable Operation stuckOn;

  /** Takes the operations in the order of their starts. */
  static void check(String key, List<Operation> operations) {
    Linearizability search = new Linearizability(operations, firstReads(key, operations));
    if (!search.extend(new BitSet(), null, 0)) {
      throw new Violation(key, "not linearizable: no order gets past " + search.stuckOn);
    }
  }

  private Linearizability(List<Operation> operations, Map<String, Long> firstReadEnd) {
    for (Operation operation : operations) {
      Long readByNanos = operation.kind == Kind.PUT ? firstReadEnd.get(operation.value) : null;
      if (operation.result == Result.OK) {
        boolean blind =
            operation.kind == Kind.PUT
                && readByNanos == null
                && operation.mayExpireAtNanos == Operation.NEVER;
        steps.add(new Step(operation, operation.endNanos, blind));
      } else if (readByNanos != null) {
        steps.add(new Step(operation, readByNanos, false));
      } else if (operation.mayHaveWritten()) {
        long fromNanos = operation.kind == Kind.DELETE ? 0 : operation.mayExpireAtNanos;
        possibleDeletesFrom.add(Math.max(operation.startNanos, fromNanos));
      }
    }
    possibleDeletesFrom.sort(null);
  }

  /** When each value was first returned. Fails on one that can't have been written by then. */
  private static Map<String, Long> firstReads(String key, List<Operation> operations) {
    Map<String, Operation> puts = new HashMap<>();
    operations.stream().filter(o -> o.kind == Kind.PUT).forEach(o -> puts.put(o.value, o));
    Map<String, Long> firstReadEnd = new HashMap<>();
    for (Operation read : operations) {
      if (read.kind == Kind.GET && read.value != null) {
        Operation put = puts.get(read.value);
        if (put == null || put.startNanos > read.endNanos) {
          throw new Violation(key, "returned what was never written: " + read);
        }
        if (put.result == Result.REFUSED) {
          throw new Violation(key, "returned a refused write: " + read);
        }
        firstReadEnd.merge(read.value, read.endNanos, Math::min);
      }
    }
    return firstReadEnd;
  }

  /**
   * @param current the put whose value the key has, or null if it is absent
   */
  private boolean extend(BitSet done, @Nullable Operation current, int deletesSpent) {
    int first = done.nextClearBit(0);
    if (first >= steps.size()) {
      return true;
    }
    State state = new State(done, current);
    if (fewestDeletesSpent.getOrDefault(state, Integer.MAX_VALUE) <= deletesSpent) {
      return false;
    }
    fewestDeletesSpent.put(state, deletesSpent);

    // Whatever comes next must have begun before the most urgent step ended.
    Step urgent = steps.get(first);
    List<Integer> candidates = new ArrayList<>();
    for (int i = first; i < steps.size(); i = done.nextClearBit(i + 1)) {
      Step step = steps.get(i);
      if (step.operation.startNanos > urgent.endNanos) {
        break;
      }
      candidates.add(i);
      urgent = step.endNanos < urgent.endNanos ? step : urgent;
    }
    if (done.cardinality() > mostPlaced) {
      mostPlaced = done.cardinality();
      stuckOn = urgent.operation;
    }
    String value = current == null ? null : current.value;
    for (int i : candidates) {
      Operation next = steps.get(i).operation;
      if (next.kind == Kind.GET && Objects.equals(next.value, value)) {
        // Placing a read that fits can't spoil anything, so there is no choice to explore.
        return extend(with(done, i), current, deletesSpent);
      }
    }
    // Blind puts differ only in their ends, so the most urgent can stand for all that may go now.
    candidates.stream()
        .filter(i -> steps.get(i).blind)
        .min(Comparator.comparingLong(i -> steps.get(i).endNanos))
        .ifPresent(kept -> candidates.removeIf(i -> steps.get(i).blind && !i.equals(kept)));
    for (int i : candidates) {
      if (place(done, i, current, deletesSpent, urgent.endNanos)) {
        return true;
      }
    }
    return false;
  }

  private boolean place(
      BitSet done, int index, @Nullable Operation current, int deletesSpent, long byNanos) {
    Operation next = steps.get(index).operation;
    if (next.kind != Kind.GET) {
      return extend(with(done, index), next.kind == Kind.PUT ? next : null, deletesSpent);
    }
    if (next.value != null || current == null) {
      return false;
    }
    if (current.mayExpireAtNanos <= byNanos) {
      return extend(with(done, index), null, deletesSpent);
    }
    return deletesSpent < possibleDeletesFrom.size()
        && possibleDeletesFrom.get(deletesSpent) <= byNanos
        && extend(with(done, index), null, deletesSpent + 1);
  }

  private static BitSet with(BitSet done, int index) {
    BitSet more = (BitSet) done.clone();
    more.set(index);
    return more;
  }
}
