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
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Searches for an order of one key's operations that respects real time and explains every read.
 *
 * <p>Writes of unknown outcome would make the search explode, so they are resolved first. Values
 * are unique, so a put that was read took effect. One that nobody read matters only if it can
 * expire, and then it acts like a delete. Such deletes may happen after they start, or never.
 *
 * <p>Beyond linearizability, a failed write must not take effect after an acknowledged write that
 * began after its error: see {@link Operation#overrules}.
 */
final class Linearizability {
  /** A {@code blind} one is a put that nobody read and that can't expire. */
  private record Step(Operation operation, long endNanos, boolean blind) {}

  /** It can't happen once any of the steps in {@code overruledBy} has. */
  private record PossibleDelete(long fromNanos, BitSet overruledBy) {}

  private record State(BitSet done, @Nullable Operation current) {}

  private final List<Step> steps = new ArrayList<>();
  private final List<PossibleDelete> possibleDeletes = new ArrayList<>();

  /** For each step, those of failed puts that must come before it. */
  private final List<BitSet> overruled = new ArrayList<>();

  private final Map<State, List<BitSet>> deletesSpentInVain = new HashMap<>();
  private int mostPlaced = -1;
  private @Nullable Operation stuckOn;

  /** Takes the operations in the order of their starts. */
  static void check(String key, List<Operation> operations) {
    Linearizability search = new Linearizability(operations, firstReads(key, operations));
    if (!search.extend(new BitSet(), null, new BitSet())) {
      throw new Violation(key, "not linearizable: no order gets past " + search.stuckOn);
    }
  }

  private Linearizability(List<Operation> operations, Map<String, Long> firstReadEnd) {
    List<Operation> unseen = new ArrayList<>();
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
        unseen.add(operation);
      }
    }
    for (Step step : steps) {
      overruled.add(stepsWhere(step.operation::overrules));
    }
    // The one that is overruled soonest is spent first, since it is of the least use later.
    unseen.sort(Comparator.comparingLong(Operation::endNanos));
    for (Operation write : unseen) {
      long fromNanos = write.kind == Kind.DELETE ? 0 : write.mayExpireAtNanos;
      possibleDeletes.add(
          new PossibleDelete(
              Math.max(write.startNanos, fromNanos), stepsWhere(other -> other.overrules(write))));
    }
  }

  private BitSet stepsWhere(Predicate<Operation> test) {
    BitSet set = new BitSet();
    for (int i = 0; i < steps.size(); i++) {
      set.set(i, test.test(steps.get(i).operation));
    }
    return set;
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
  private boolean extend(BitSet done, @Nullable Operation current, BitSet deletesSpent) {
    int first = done.nextClearBit(0);
    if (first >= steps.size()) {
      return true;
    }
    BitSet unusable = (BitSet) deletesSpent.clone();
    for (int i = 0; i < possibleDeletes.size(); i++) {
      unusable.set(i, unusable.get(i) || possibleDeletes.get(i).overruledBy.intersects(done));
    }
    List<BitSet> tried =
        deletesSpentInVain.computeIfAbsent(new State(done, current), _ -> new ArrayList<>());
    if (tried.stream().anyMatch(earlier -> includes(unusable, earlier))) {
      return false;
    }
    tried.add(unusable);

    // Whatever comes next must have begun before the most urgent step ended.
    Step urgent = steps.get(first);
    List<Integer> candidates = new ArrayList<>();
    for (int i = first; i < steps.size(); i = done.nextClearBit(i + 1)) {
      Step step = steps.get(i);
      if (step.operation.startNanos > urgent.endNanos) {
        break;
      }
      if (includes(done, overruled.get(i))) {
        candidates.add(i);
      }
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
      if (place(done, i, current, unusable, urgent.endNanos)) {
        return true;
      }
    }
    return false;
  }

  private boolean place(
      BitSet done, int index, @Nullable Operation current, BitSet deletesSpent, long byNanos) {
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
    for (int i = 0; i < possibleDeletes.size(); i++) {
      if (!deletesSpent.get(i) && possibleDeletes.get(i).fromNanos <= byNanos) {
        return extend(with(done, index), null, with(deletesSpent, i));
      }
    }
    return false;
  }

  private static boolean includes(BitSet whole, BitSet part) {
    return part.stream().allMatch(whole::get);
  }

  private static BitSet with(BitSet done, int index) {
    BitSet more = (BitSet) done.clone();
    more.set(index);
    return more;
  }
}
