package io.steadytail.testkit.order;

import io.steadytail.testkit.order.Serializability.DeadEnd;
import io.steadytail.testkit.order.Timeline.Step;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Searches depth first for an order of one {@link Timeline}. Whatever comes next must have begun
 * before the <i>urgent</i> action ended, which is the first to end of those that have no place yet.
 * These shortcuts lose no order:
 *
 * <ul>
 *   <li>An action that only looked is placed as soon as it fits, unless that rules out a failed
 *       write.
 *   <li>An action that no running ones link to the urgent one's keys can wait.
 *   <li>Failed writes and expiries are tried only once nothing else leads on.
 *   <li>Of two ways to one position, one that has spent a subset of the failed writes is enough.
 * </ul>
 *
 * <p>Many sets of failed writes lead to one position, and nearly always any will do. So it follows
 * only one way to each, and takes up others while it is stuck.
 */
final class Search<S> {
  /** The states that it tries without getting any further, before it gives up. */
  private static final int PATIENCE = 2_000_000;

  private static final int PATIENCE_FOR_EACH_WAY = 50_000;

  /** All successes before the urgent one are placed, and so are those {@code ahead} of it. */
  private record Position<S>(int urgent, BitSet ahead, List<S> held) {
    boolean has(Step<S> success) {
      return success.index < urgent || ahead.get(success.index - urgent);
    }

    Position<S> with(Step<S> success, List<S> after) {
      BitSet placed = Search.with(ahead, success.index - urgent);
      int passed = placed.nextClearBit(0);
      return new Position<>(urgent + passed, placed.get(passed, placed.length()), after);
    }

    Position<S> holding(List<S> after) {
      return new Position<>(urgent, ahead, after);
    }
  }

  /** With the actions of unknown outcome that have taken effect, or no longer can. */
  private record State<S>(Position<S> at, BitSet spent) {}

  private final Timeline<S> timeline;
  private final S absent;
  private final ToLongFunction<S> earliestExpiry;
  private final Map<Position<S>, List<BitSet>> tried = new HashMap<>();

  /** By the urgent action, the choices that have ways left. The latest is the first. */
  private final TreeMap<Integer, Deque<Choice>> choices = new TreeMap<>();

  /** States whose positions had been reached in {@code width} other ways. */
  private final List<State<S>> putOff = new ArrayList<>();

  private int width = 1;
  private int furthest;
  private int triedInVain;

  Search(Timeline<S> timeline, S absent, ToLongFunction<S> earliestExpiry) {
    this.timeline = timeline;
    this.absent = absent;
    this.earliestExpiry = earliestExpiry;
  }

  Optional<DeadEnd<S>> deadEnd() {
    List<S> empty = Collections.nCopies(timeline.keys().size(), absent);
    reach(new State<>(new Position<>(0, new BitSet(), empty), new BitSet()));
    while (furthest < timeline.successes.size()) {
      if (gaveUp() || (choices.isEmpty() && putOff.isEmpty())) {
        Action<S> stuck = timeline.successes.get(furthest).action;
        return Optional.of(new DeadEnd<>(stuck, timeline.keys(), gaveUp()));
      } else if (choices.isEmpty() || triedInVain / width > PATIENCE_FOR_EACH_WAY) {
        widen();
      } else {
        followLatestChoice();
      }
    }
    return Optional.empty();
  }

  private boolean gaveUp() {
    return triedInVain > PATIENCE;
  }

  private void widen() {
    width = Math.min(4 * width, PATIENCE);
    List<State<S>> states = List.copyOf(putOff);
    putOff.clear();
    states.forEach(this::reach);
  }

  private void followLatestChoice() {
    Deque<Choice> latest = choices.lastEntry().getValue();
    State<S> next = latest.element().next();
    if (next != null) {
      reach(next);
    } else if (latest.size() > 1) {
      latest.pop();
    } else {
      choices.pollLastEntry();
    }
  }

  private void reach(State<S> reached) {
    State<S> state = placeLookers(reached);
    if (state.at.urgent > furthest) {
      furthest = state.at.urgent;
      triedInVain = 0;
      width = 1;
    }
    if (state.at.urgent < timeline.successes.size() && isNew(tried, state)) {
      choices.computeIfAbsent(state.at.urgent, _ -> new ArrayDeque<>(1)).push(new Choice(state));
    }
  }

  private State<S> placeLookers(State<S> first) {
    State<S> state = first;
    State<S> before;
    do {
      before = state;
      for (Step<S> step : running(before.at)) {
        State<S> next = step.onlyLooked && step.cut.isEmpty() ? place(step, state) : null;
        if (next != null && next.at.held.equals(state.at.held) && next.spent.equals(state.spent)) {
          state = next;
        }
      }
    } while (!state.equals(before));
    return state;
  }

  /** The ways on from one state. Those that need the fewest failed writes come first. */
  private final class Choice {
    private final long now;
    private final BitSet keys;
    private final List<Step<S>> successes;
    private final List<Step<S>> failures;
    private final Map<Position<S>, List<BitSet>> visited = new HashMap<>();
    private final Queue<State<S>> queue = new ArrayDeque<>(1);
    private int nextSuccess;

    Choice(State<S> from) {
      Step<S> urgent = timeline.successes.get(from.at.urgent);
      now = urgent.end;
      keys = (BitSet) urgent.keySet.clone();
      successes = running(from.at);
      failures = open(from.spent, now);
      for (int linked = 0; linked < keys.cardinality(); ) {
        linked = keys.cardinality();
        successes.forEach(this::link);
        failures.forEach(this::link);
      }
      successes.removeIf(step -> !step.keySet.intersects(keys));
      failures.removeIf(step -> !step.keySet.intersects(keys));
      // Of those that are alike, the one that is ruled out soonest is of the least use later.
      failures.sort(Comparator.comparingLong(step -> step.end));
      queue.add(from);
    }

    private void link(Step<S> step) {
      if (step.keySet.intersects(keys)) {
        keys.or(step.keySet);
      }
    }

    @Nullable State<S> next() {
      while (!queue.isEmpty() && !gaveUp()) {
        while (nextSuccess < successes.size()) {
          State<S> next = place(successes.get(nextSuccess++), queue.element());
          if (next != null) {
            return next;
          }
        }
        nextSuccess = 0;
        addUnseenSteps(queue.remove());
      }
      return null;
    }

    private void addUnseenSteps(State<S> state) {
      if (visited.isEmpty()) {
        visited.put(state.at, new ArrayList<>(List.of(state.spent)));
      }
      for (int key = keys.nextSetBit(0); key >= 0; key = keys.nextSetBit(key + 1)) {
        if (earliestExpiry.applyAsLong(state.at.held.get(key)) <= now) {
          List<S> after = new ArrayList<>(state.at.held);
          after.set(key, absent);
          visit(new State<>(state.at.holding(after), state.spent));
        }
      }
      Set<Object> alike = new HashSet<>();
      for (Step<S> failure : failures) {
        if (!state.spent.get(failure.index) && alike.add(failure.action.likeness())) {
          List<S> after = run(failure, state.at);
          if (after != null) {
            visit(new State<>(state.at.holding(after), with(state.spent, failure.index)));
          }
        }
      }
    }

    private void visit(State<S> state) {
      if (isNew(visited, state)) {
        queue.add(state);
      }
    }
  }

  /** The successes that may come next. */
  private List<Step<S>> running(Position<S> at) {
    List<Step<S>> running = new ArrayList<>();
    if (at.urgent < timeline.successes.size()) {
      running.addAll(timeline.runningAtEndOf(at.urgent));
      running.removeIf(at::has);
    }
    return running;
  }

  /** The actions of unknown outcome that have begun by then, and can still take effect. */
  private List<Step<S>> open(BitSet spent, long time) {
    List<Step<S>> open = new ArrayList<>();
    for (int i = spent.nextClearBit(0);
        i < timeline.unknown.size() && timeline.unknown.get(i).start <= time;
        i = spent.nextClearBit(i + 1)) {
      open.add(timeline.unknown.get(i));
    }
    return open;
  }

  /** Null if the success can't come next. */
  private @Nullable State<S> place(Step<S> success, State<S> state) {
    boolean inTurn = success.follows.stream().allMatch(state.at::has);
    List<S> after = inTurn ? run(success, state.at) : null;
    if (after == null) {
      return null;
    }
    BitSet spent = state.spent;
    for (Step<S> failure : open(spent, success.start)) {
      if (failure.end < success.start && overwrites(success, failure, state.at.held, after)) {
        spent = with(spent, failure.index);
      }
    }
    return new State<>(state.at.with(success, after), spent);
  }

  private boolean overwrites(Step<S> success, Step<S> failure, List<S> before, List<S> after) {
    for (int i = 0; i < success.keys.length; i++) {
      int key = success.keys[i];
      String name = success.action.keys().get(i);
      if (failure.keySet.get(key)
          && failure.action.writes(name, true)
          && success.action.writes(name, !before.get(key).equals(after.get(key)))) {
        return true;
      }
    }
    return false;
  }

  /** What all keys hold afterwards. Null if its replies don't fit, or a cut would get half. */
  private @Nullable List<S> run(Step<S> step, Position<S> at) {
    List<S> found = new ArrayList<>(step.keys.length);
    for (int key : step.keys) {
      found.add(at.held.get(key));
    }
    List<S> left = step.action.run(found);
    if (left == null || left.equals(found)) {
      return left == null ? null : at.held;
    }
    List<S> after = new ArrayList<>(at.held);
    BitSet written = new BitSet();
    for (int i = 0; i < step.keys.length; i++) {
      after.set(step.keys[i], left.get(i));
      if (!left.get(i).equals(found.get(i))
          && step.action.writes(step.action.keys().get(i), true)) {
        written.set(step.keys[i]);
      }
    }
    return written.cardinality() > 1 && dividesACut(written, at) ? null : after;
  }

  private boolean dividesACut(BitSet written, Position<S> at) {
    return running(at).stream()
        .filter(later -> later.keySet.intersects(written))
        .flatMap(later -> later.cut.stream())
        .anyMatch(earlier -> at.has(earlier) && earlier.keySet.intersects(written));
  }

  /** A way that spends all that an earlier one did is no better. */
  private boolean isNew(Map<Position<S>, List<BitSet>> ways, State<S> state) {
    triedInVain++;
    List<BitSet> earlier = ways.computeIfAbsent(state.at, _ -> new ArrayList<>(1));
    for (BitSet spent : earlier) {
      if (includes(state.spent, spent)) {
        return false;
      }
    }
    earlier.removeIf(spent -> includes(spent, state.spent));
    if (earlier.size() >= width) {
      putOff.add(state);
      return false;
    }
    return earlier.add(state.spent);
  }

  private static boolean includes(BitSet whole, BitSet part) {
    BitSet extra = (BitSet) part.clone();
    extra.andNot(whole);
    return extra.isEmpty();
  }

  private static BitSet with(BitSet set, int index) {
    BitSet more = (BitSet) set.clone();
    more.set(index);
    return more;
  }
}
