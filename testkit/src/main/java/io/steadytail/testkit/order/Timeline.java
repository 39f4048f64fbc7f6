package io.steadytail.testkit.order;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The actions on a group of linked keys, numbered and sorted for the {@link Search}. */
final class Timeline<S> {
  /** An action, with what the search asks of it most often. */
  static final class Step<S> {
    final Action<S> action;

    /** Its place among the successes, or among the actions of unknown outcome. */
    final int index;

    final long start;
    final long end;
    final boolean onlyLooked;

    /** The numbers of its keys, in the action's order and as a set. */
    final int[] keys;

    final BitSet keySet = new BitSet();
    List<Step<S>> follows = List.of();

    /** The reads of the cut that it is one of, or none. */
    List<Step<S>> cut = List.of();

    private Step(Action<S> action, int index, int[] keys) {
      this.action = action;
      this.index = index;
      this.keys = keys;
      start = action.start();
      end = action.end();
      onlyLooked = action.onlyLooked();
      for (int key : keys) {
        keySet.set(key);
      }
    }
  }

  /** By their ends. */
  final List<Step<S>> successes;

  /** By their starts. */
  final List<Step<S>> unknown;

  private final Map<String, Integer> keyNumbers = new HashMap<>();
  private final List<List<Step<S>>> runningAtEnd = new ArrayList<>();

  Timeline(List<Action<S>> actions, IdentityHashMap<Action<S>, List<Action<S>>> cuts) {
    successes =
        number(
            actions.stream()
                .filter(Action::succeeded)
                .sorted(Comparator.comparingLong(Action::end)));
    unknown =
        number(
            actions.stream()
                .filter(action -> !action.succeeded())
                .sorted(Comparator.comparingLong(Action::start)));
    IdentityHashMap<Action<S>, Step<S>> steps = new IdentityHashMap<>();
    successes.forEach(step -> step.action.parts().forEach(part -> steps.put(part, step)));
    for (Step<S> step : successes) {
      step.follows = among(steps, step.action.follows());
      step.cut = among(steps, cuts.getOrDefault(step.action, List.of()));
    }
    listRunning();
  }

  Set<String> keys() {
    return keyNumbers.keySet();
  }

  /** That success, and the later ones that had begun when it ended, by their ends. */
  List<Step<S>> runningAtEndOf(int success) {
    return runningAtEnd.get(success);
  }

  private List<Step<S>> among(IdentityHashMap<Action<S>, Step<S>> steps, List<Action<S>> actions) {
    return actions.stream().map(steps::get).filter(Objects::nonNull).toList();
  }

  private List<Step<S>> number(Stream<Action<S>> actions) {
    List<Step<S>> steps = new ArrayList<>();
    for (Action<S> action : actions.toList()) {
      int[] keys =
          action.keys().stream()
              .mapToInt(key -> keyNumbers.computeIfAbsent(key, _ -> keyNumbers.size()))
              .toArray();
      steps.add(new Step<>(action, steps.size(), keys));
    }
    return steps;
  }

  private void listRunning() {
    List<Step<S>> byStart =
        successes.stream().sorted(Comparator.comparingLong(step -> step.start)).toList();
    TreeSet<Step<S>> running = new TreeSet<>(Comparator.comparingInt(step -> step.index));
    int begun = 0;
    for (Step<S> ending : successes) {
      if (ending.start > ending.end) {
        throw new IllegalArgumentException("it ends before it starts: " + ending.action);
      }
      while (begun < byStart.size() && byStart.get(begun).start <= ending.end) {
        running.add(byStart.get(begun++));
      }
      runningAtEnd.add(List.copyOf(running));
      running.remove(ending);
    }
  }
}
