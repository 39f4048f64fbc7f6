package io.steadytail.faults.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.steadytail.faults.history.Call;
import io.steadytail.testkit.order.Action;
import io.steadytail.testkit.order.Serializability;
import io.steadytail.testkit.order.Serializability.DeadEnd;
import io.steadytail.testkit.order.Transaction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides whether a record's calls are strictly serializable. Calls that share an id are the parts
 * of one transaction or cut. {@link KeyCalls} says what each does to its key.
 *
 * <p>The work doubles with each write of unknown outcome, so the load allows a key few of them,
 * unless the key is only ever appended to.
 */
final class CallSearch {
  private static final int SHOWN = 25;

  private final Map<String, List<Call>> byKey;
  private final Serializability<Cell> search =
      new Serializability<>(Cell.ABSENT, Cell::earliestExpiry);
  private final List<Violation> halfRefused = new ArrayList<>();

  CallSearch(List<Call> calls, KeyCalls.Settling settling) {
    byKey = calls.stream().collect(groupingBy(Call::key));
    byKey.values().stream()
        .flatMap(own -> new KeyCalls(own, settling).parts())
        .collect(groupingBy(part -> part.call.id(), TreeMap::new, toList()))
        .values()
        .forEach(this::add);
  }

  private void add(List<KeyCalls.Part> parts) {
    List<Call> calls = parts.stream().map(part -> part.call).toList();
    List<KeyCalls.Part> counting = parts.stream().filter(KeyCalls.Part::counts).toList();
    if (calls.stream().anyMatch(call -> !call.ok() && !call.outcome().isUnknown())) {
      if (calls.stream().anyMatch(Call::ok)) {
        halfRefused.add(new Violation(Promise.ATOMIC, "only some parts were refused", calls));
      }
    } else if (calls.getFirst().via().equals(Call.CUT)) {
      search.addCut(parts);
    } else if (!counting.isEmpty()) {
      search.add(counting.size() == 1 ? counting.getFirst() : new Transaction<>(counting));
    }
  }

  /** At most one for each group of linked keys, apart from transactions that were half refused. */
  List<Violation> violations() {
    List<Violation> violations = new ArrayList<>(halfRefused);
    search.deadEnds().forEach(end -> violations.add(explain(end)));
    return violations;
  }

  /** Shows the last calls that began before the end of the first that no order can place. */
  private Violation explain(DeadEnd<Cell> end) {
    Action<Cell> stuck = end.action();
    List<Call> before =
        end.keys().stream()
            .flatMap(key -> byKey.getOrDefault(key, List.of()).stream())
            .filter(call -> call.start() <= stuck.end())
            .sorted(Comparator.comparingLong(Call::start))
            .toList();
    return new Violation(
        end.keys().size() == 1 ? Promise.CONDITIONAL : Promise.ATOMIC,
        (end.gaveUp() ? "the search gave up at " : "no order has a place for ") + stuck,
        before.subList(Math.max(0, before.size() - SHOWN), before.size()));
  }
}
