package io.steadytail.faults.check;

import io.steadytail.faults.history.Call;
import io.steadytail.faults.history.Step;
import io.steadytail.faults.history.Step.Verb;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one key's calls are linearizable. A refused call has no place in the order, and
 * one of unknown outcome has at most one, after its start and before any write that began after its
 * end.
 *
 * <p>It walks through time as {@link OrderSearch} does. Its work doubles with each write of unknown
 * outcome, so the load allows a key few of them, unless the key is only ever appended to. These
 * shortcuts lose no order:
 *
 * <ul>
 *   <li>A call whose replies show that it changed nothing is placed as soon as they fit.
 *   <li>Of two states that are otherwise equal, one that has spent a subset is enough.
 *   <li>Texts that never grow into one that a call names differ only in their length. Where nothing
 *       can replace them before the last read, they are dead ends.
 * </ul>
 */
final class CallSearch {
  private static final int SHOWN = 25;

  /** Met by an appended key that lacks its last read. The key then fails, unjudged. */
  private static final int MOST_STATES = 1_000_000;

  private record Event(long time, boolean ends, int call) {}

  /** What the key holds, and which of the running successful calls have been placed. */
  private record Position(Cell cell, BitSet placed) {}

  /** With the calls of unknown outcome that can no longer take effect. */
  private record State(Position position, BitSet spent) {}

  private final List<Call> all;
  private final List<Call> calls;
  private final long settlingFrom;
  private final NavigableSet<String> named = new TreeSet<>();
  private final Map<Long, Integer> indexOfId = new HashMap<>();
  private final boolean counts;
  private final boolean growsUntilRead;
  private final BitSet running = new BitSet();
  private final BitSet unknown = new BitSet();
  private boolean gaveUp;
  private List<State> states =
      List.of(new State(new Position(Cell.ABSENT, new BitSet()), new BitSet()));

  /** Failed writes that began before {@code settlingFrom} may land late, as in older releases. */
  CallSearch(List<Call> all, long settlingFrom) {
    this.all = all;
    this.settlingFrom = settlingFrom;
    calls =
        all.stream()
            .filter(call -> call.ok() || (call.outcome().isUnknown() && call.writes()))
            .toList();
    for (Call call : calls) {
      indexOfId.put(call.id(), indexOfId.size());
      named.addAll(call.replies());
      call.steps().forEach(step -> named.add(step.expected()));
    }
    counts = verbs().anyMatch(verb -> verb == Verb.INCRBY);
    long lastRead = successes(false).mapToLong(Call::start).max().orElse(-1);
    growsUntilRead =
        verbs().allMatch(verb -> verb == Verb.GET || verb == Verb.APPEND)
            && successes(true).allMatch(write -> write.end() < lastRead);
  }

  private Stream<Verb> verbs() {
    return calls.stream().flatMap(call -> call.steps().stream()).map(Step::verb);
  }

  private Stream<Call> successes(boolean writes) {
    return calls.stream().filter(call -> call.ok() && call.writes() == writes);
  }

  /** Shows the last calls that began before the end of the first that no order can place. */
  Optional<Violation> firstViolation() {
    return deadEnd()
        .map(
            stuck -> {
              List<Call> before =
                  all.stream()
                      .filter(call -> call.start() <= stuck.end())
                      .sorted(Comparator.comparingLong(Call::start))
                      .toList();
              return new Violation(
                  Promise.CONDITIONAL,
                  (gaveUp ? "the search gave up at " : "no order has a place for ") + stuck,
                  before.subList(Math.max(0, before.size() - SHOWN), before.size()));
            });
  }

  Optional<Call> deadEnd() {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < calls.size(); i++) {
      events.add(new Event(calls.get(i).start(), false, i));
      if (calls.get(i).ok()) {
        events.add(new Event(calls.get(i).end(), true, i));
      }
    }
    events.sort(Comparator.comparingLong(Event::time).thenComparing(Event::ends));
    for (Event event : events) {
      if (!event.ends()) {
        (calls.get(event.call()).ok() ? running : unknown).set(event.call());
        continue;
      }
      end(event.call(), event.time());
      if (states.isEmpty()) {
        return Optional.of(calls.get(event.call()));
      }
    }
    return Optional.empty();
  }

  private void end(int ending, long now) {
    var seen = new Frontier();
    var survivors = new Frontier();
    var queue = new ArrayDeque<>(states);
    for (int tried = 0; !queue.isEmpty() && !gaveUp; tried++) {
      gaveUp = tried + queue.size() > MOST_STATES;
      State state = placeLookers(queue.remove());
      Position position = state.position();
      if (!seen.add(state)) {
        continue;
      }
      if (position.placed().get(ending)) {
        BitSet rest = (BitSet) position.placed().clone();
        rest.clear(ending);
        survivors.add(new State(new Position(position.cell(), rest), state.spent()));
        continue;
      }
      Lifetime life = position.cell().life();
      if (life != null && life.earliestEnd() <= now) {
        queue.add(new State(new Position(Cell.ABSENT, position.placed()), state.spent()));
      }
      IntStream.concat(running.stream(), unknown.stream())
          .forEach(call -> Optional.ofNullable(place(state, call)).ifPresent(queue::add));
    }
    running.clear(ending);
    states = gaveUp ? List.of() : survivors.states();
  }

  private State placeLookers(State first) {
    State state = first;
    for (int i : running.stream().toArray()) {
      State next = onlyLooked(calls.get(i)) ? place(state, i) : null;
      state = next == null ? state : next;
    }
    return state;
  }

  private static boolean onlyLooked(Call call) {
    return IntStream.range(0, call.steps().size())
        .allMatch(
            i -> call.steps().get(i).verb() == Verb.GET || call.replies().get(i).equals(Step.NO));
  }

  /** Null if the call can't come next. */
  private @Nullable State place(State state, int index) {
    Call call = calls.get(index);
    BitSet placed = state.position().placed();
    Integer ahead = call.ok() ? indexOfId.get(call.follows()) : null;
    if (placed.get(index)
        || state.spent().get(index)
        || (ahead != null && running.get(ahead) && !placed.get(ahead))) {
      return null;
    }
    Cell cell = run(call, state.position().cell());
    if (cell == null) {
      return null;
    }
    BitSet spent = (BitSet) state.spent().clone();
    if (call.ok()) {
      placed = (BitSet) placed.clone();
      placed.set(index);
      boolean changed = !cell.equals(state.position().cell());
      unknown.stream()
          .filter(other -> settles(call, changed, calls.get(other)))
          .forEach(spent::set);
    } else {
      spent.set(index);
    }
    return new State(new Position(cell, placed), spent);
  }

  /** A conditional write that changed nothing is only a read. */
  private boolean settles(Call call, boolean changed, Call failed) {
    return (changed || (call.isPlain() && call.writes()))
        && failed.start() >= settlingFrom
        && failed.end() < call.start();
  }

  private @Nullable Cell run(Call call, Cell found) {
    if (found.life() != null && found.life().latestEnd() < call.start()) {
      return null;
    }
    Cell cell = found;
    for (int i = 0; i < call.steps().size(); i++) {
      Cell.Result result = cell.after(call.steps().get(i), call);
      if (call.ok() && !result.reply().equals(call.replies().get(i))) {
        return null;
      }
      cell = result.cell();
    }
    String next = named.ceiling(cell.value());
    if (counts || !cell.exists() || (next != null && next.startsWith(cell.value()))) {
      return cell;
    }
    return growsUntilRead ? null : new Cell("*".repeat(cell.value().length()), cell.life());
  }

  /** States, of which none has only spent more than another. */
  private static final class Frontier {
    private final Map<Position, List<BitSet>> spentAt = new HashMap<>();

    boolean add(State state) {
      List<BitSet> rivals = spentAt.computeIfAbsent(state.position(), _ -> new ArrayList<>());
      if (rivals.stream().anyMatch(rival -> isSubset(rival, state.spent()))) {
        return false;
      }
      rivals.removeIf(rival -> isSubset(state.spent(), rival));
      return rivals.add(state.spent());
    }

    List<State> states() {
      List<State> states = new ArrayList<>();
      spentAt.forEach((at, sets) -> sets.forEach(spent -> states.add(new State(at, spent))));
      return states;
    }

    private static boolean isSubset(BitSet part, BitSet whole) {
      BitSet extra = (BitSet) part.clone();
      extra.andNot(whole);
      return extra.isEmpty();
    }
  }
}
