package io.steadytail.sim.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.steadytail.core.Item;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.sim.history.Operation.Result;
import io.steadytail.testkit.SimWorld;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The check of a key that has conditional writes. It searches for an order of all its operations
 * that respects real time, and in which each found what it says. Each takes effect at most once.
 *
 * <p>A write of unknown outcome may take effect after its start and before any write that {@link
 * Operation#overrules} it, or never. So it is placed only right before an operation that can't be
 * explained without it. So is an expiry.
 *
 * <p>Many sets of such writes lead to one state, and nearly always any will do. So a first search
 * follows only one way to each state, and each search that fails is followed by a wider one.
 */
final class MixedOrder {
  private static final int MOST_STATES = 2_000_000;

  /** The expiry of a write that gave a duration, until some operation has seen it. */
  private static final long UNKNOWN = Long.MAX_VALUE;

  /** Stands for every value that uncertain appends can make, and whose bytes nobody saw. */
  private static final String UNSEEN = "an unseen value";

  private record State(
      @Nullable String value, long expiresAtMillis, long mayExpireAtNanos, ValueType type) {
    static final State ABSENT = new State(null, Item.NEVER, Operation.NEVER, ValueType.STRING);

    Content content(long until) {
      return value == null
          ? Content.ABSENT
          : new Content(value.getBytes(ISO_8859_1), value.length(), until, type);
    }
  }

  /** A state, and the writes of unknown outcome that it took to get there. */
  private record Reached(State state, BitSet spent) {}

  private record Position(BitSet done, State state) {}

  private final String key;
  private final List<Operation> steps = new ArrayList<>();
  private final List<Operation> uncertain = new ArrayList<>();

  /** For each uncertain write, the steps that it must precede. */
  private final List<BitSet> overruledBy = new ArrayList<>();

  private final TreeSet<String> seenValues = new TreeSet<>();
  private final Map<Position, List<BitSet>> tried = new HashMap<>();
  private final int width;
  private boolean narrowed;
  private int states;
  private int mostPlaced = -1;
  private @Nullable Operation stuckOn;

  /** Takes the operations in the order of their starts. */
  static void check(String key, List<Operation> operations) {
    for (int width = 1; ; width *= 4) {
      MixedOrder search = new MixedOrder(key, operations, width);
      if (search.extend(new BitSet(), new Reached(State.ABSENT, new BitSet()))) {
        return;
      } else if (!search.narrowed) {
        throw new Violation(key, "not linearizable: no order gets past " + search.stuckOn);
      }
    }
  }

  private MixedOrder(String key, List<Operation> operations, int width) {
    this.width = width;
    this.key = key;
    for (Operation operation : operations) {
      if (operation.result == Result.OK) {
        steps.add(operation);
      } else if (operation.mayHaveWritten()) {
        uncertain.add(operation);
      }
      noteSeen(operation.found == null ? null : operation.found.value());
      for (Command command : operation.commands) {
        noteSeen(command.expected());
      }
    }
    // Of writes that are alike, the one that is overruled soonest is of the least use later.
    uncertain.sort(Comparator.comparingLong(Operation::endNanos));
    for (Operation failed : uncertain) {
      BitSet later = new BitSet();
      for (int i = 0; i < steps.size(); i++) {
        later.set(i, steps.get(i).overrules(failed));
      }
      overruledBy.add(later);
    }
  }

  private void noteSeen(byte @Nullable [] value) {
    if (value != null) {
      seenValues.add(new String(value, ISO_8859_1));
    }
  }

  private boolean extend(BitSet done, Reached at) {
    int first = done.nextClearBit(0);
    if (first >= steps.size()) {
      return true;
    }
    if (!isNew(tried.computeIfAbsent(new Position(done, at.state), _ -> new ArrayList<>()), at)) {
      return false;
    }
    // Whatever comes next must have begun before the most urgent step ended.
    Operation urgent = steps.get(first);
    List<Integer> candidates = new ArrayList<>();
    for (int i = first;
        i < steps.size() && steps.get(i).startNanos <= urgent.endNanos;
        i = done.nextClearBit(i + 1)) {
      candidates.add(i);
      urgent = steps.get(i).endNanos < urgent.endNanos ? steps.get(i) : urgent;
    }
    if (done.cardinality() > mostPlaced) {
      mostPlaced = done.cardinality();
      stuckOn = urgent;
    }
    for (int i : candidates) {
      Operation next = steps.get(i);
      if (fits(next, at.state) && after(next, at.state).equals(at.state) && !changes(next)) {
        // Placing a read that fits can't spoil anything, so there is no choice to explore.
        return extend(with(done, i), at);
      }
    }
    candidates.sort(Comparator.comparingLong(i -> steps.get(i).endNanos));
    return placeOne(done, candidates, at, urgent.endNanos);
  }

  /** Tries the states that uncertain writes and expiry lead to, those that take fewest first. */
  private boolean placeOne(BitSet done, List<Integer> candidates, Reached start, long byNanos) {
    Map<State, List<BitSet>> visited = new HashMap<>();
    Queue<Reached> queue = new ArrayDeque<>(List.of(start));
    visited.put(start.state, new ArrayList<>(List.of(start.spent)));
    for (Reached at = queue.poll(); at != null; at = queue.poll()) {
      for (int i : candidates) {
        Operation next = steps.get(i);
        boolean worthTrying = at.equals(start) || next.found != null;
        if (worthTrying
            && fits(next, at.state)
            && extend(with(done, i), new Reached(after(next, at.state), at.spent))) {
          return true;
        }
      }
      for (Reached further : silentSteps(done, at, byNanos)) {
        if (isNew(visited.computeIfAbsent(further.state, _ -> new ArrayList<>()), further)) {
          queue.add(further);
        }
      }
    }
    return false;
  }

  private List<Reached> silentSteps(BitSet done, Reached at, long byNanos) {
    List<Reached> next = new ArrayList<>();
    if (at.state.mayExpireAtNanos <= byNanos) {
      next.add(new Reached(State.ABSENT, at.spent));
    }
    Set<List<Command>> alike = new HashSet<>();
    for (int i = 0; i < uncertain.size(); i++) {
      Operation write = uncertain.get(i);
      if (write.startNanos <= byNanos
          && !at.spent.get(i)
          && !overruledBy.get(i).intersects(done)
          && alike.add(write.commands)) {
        next.add(new Reached(after(write, at.state), with(at.spent, i)));
      }
    }
    return next;
  }

  /** A way that spends all that an earlier one did is no better. */
  private boolean isNew(List<BitSet> earlier, Reached at) {
    if (++states > MOST_STATES) {
      throw new Violation(key, "not linearizable, as far as searched: no order past " + stuckOn);
    }
    for (BitSet spent : earlier) {
      if (spent.stream().allMatch(at.spent::get)) {
        return false;
      }
    }
    earlier.removeIf(spent -> at.spent.stream().allMatch(spent::get));
    narrowed |= earlier.size() >= width;
    return earlier.size() < width && earlier.add(at.spent);
  }

  private static boolean fits(Operation operation, State state) {
    Content found = operation.found;
    if (found == null || !found.exists() || state.value == null) {
      return found == null || found.exists() == (state.value != null);
    }
    boolean sameValue =
        found.value() != null
            ? state.value.equals(new String(found.value(), ISO_8859_1))
            : state.value.equals(UNSEEN)
                || (state.value.length() == found.valueBytes() && !expects(operation, state.value));
    return sameValue
        && found.type() == state.type
        && (found.expiresAtMillis() == state.expiresAtMillis
            || (found.expires() && state.expiresAtMillis == UNKNOWN));
  }

  /** An answer leaves out the value only if that is none of the expected ones. */
  private static boolean expects(Operation operation, String value) {
    return operation.commands.stream()
        .map(Command::expected)
        .anyMatch(each -> each != null && value.equals(new String(each, ISO_8859_1)));
  }

  private static boolean changes(Operation operation) {
    return operation.found == null
        || Commands.apply(operation.commands, operation.found, operation.nowMillis).changes();
  }

  private State after(Operation operation, State state) {
    long expiredAt =
        operation.found == null ? state.expiresAtMillis : operation.found.expiresAtMillis();
    if (!changes(operation)) {
      return state.expiresAtMillis == UNKNOWN
          ? new State(state.value, expiredAt, state.mayExpireAtNanos, state.type)
          : state;
    }
    Content before = state.content(expiredAt);
    Content result = Commands.apply(operation.commands, before, operation.nowMillis).result();
    if (result.value() == null) {
      return State.ABSENT;
    }
    String value = new String(result.value(), ISO_8859_1);
    boolean guessed = operation.result != Result.OK && appends(operation);
    if (value.startsWith(UNSEEN) || (guessed && !startsASeenValue(value))) {
      value = UNSEEN;
    }
    long at = result.expiresAtMillis();
    if (at == expiredAt || !result.expires()) {
      return new State(
          value, at, result.expires() ? state.mayExpireAtNanos : Operation.NEVER, result.type());
    }
    // With no answer, the time of the write is zero, so a duration ends long before the world
    // began.
    boolean known = operation.found != null || at > SimWorld.START_WALL_MILLIS / 2;
    return new State(value, known ? at : UNKNOWN, operation.mayExpireAtNanos, result.type());
  }

  private static boolean appends(Operation operation) {
    return operation.commands.stream().anyMatch(Command.Append.class::isInstance);
  }

  private boolean startsASeenValue(String value) {
    String next = seenValues.ceiling(value);
    return next != null && next.startsWith(value);
  }

  private static BitSet with(BitSet set, int index) {
    BitSet more = (BitSet) set.clone();
    more.set(index);
    return more;
  }
}
