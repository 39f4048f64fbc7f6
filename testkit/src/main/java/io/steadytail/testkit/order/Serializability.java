package io.steadytail.testkit.order;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Decides whether a history is strictly serializable: whether its actions have an order that
 * respects real time, and in which each gives its replies. On one key that is linearizability.
 *
 * <p>An action of unknown outcome takes effect once or never, after its start and before any write
 * of its keys that began after its error. A value may vanish at any time from its earliest expiry.
 *
 * <p>Keys that no chain of transactions links are searched apart. The work is linear in the length
 * of the history, but exponential in the writes that overlap on linked keys. So a load should link
 * only a handful.
 */
public final class Serializability<S> {
  /**
   * The first action that no order gets past. If the search gave up, there may be an order.
   *
   * @param keys all that are linked to its own
   */
  public record DeadEnd<S>(Action<S> action, Set<String> keys, boolean gaveUp) {}

  private final S absent;
  private final ToLongFunction<S> earliestExpiry;
  private final List<Action<S>> actions = new ArrayList<>();
  private final IdentityHashMap<Action<S>, List<Action<S>>> cuts = new IdentityHashMap<>();

  /** Leads from a key towards the one that names its group. */
  private final Map<String, String> links = new HashMap<>();

  /** Every key begins as {@code absent}, whose earliest expiry must be {@code Long.MAX_VALUE}. */
  public Serializability(S absent, ToLongFunction<S> earliestExpiry) {
    this.absent = absent;
    this.earliestExpiry = earliestExpiry;
  }

  public void add(Action<S> action) {
    if (!action.succeeded() && action.keys().stream().noneMatch(key -> action.writes(key, true))) {
      return; // A failed read shows nothing, and no later write would ever rule it out.
    }
    actions.add(action);
    String group = groupOf(action.keys().getFirst());
    for (String key : action.keys()) {
      String other = groupOf(key);
      if (!other.equals(group)) {
        links.put(other, group);
      }
    }
  }

  /**
   * Adds a copy of several keys that must hold each transaction wholly or not at all. That asks
   * less than a transaction of reads does: the keys may be from different moments.
   *
   * @param reads one for each key, all with the same start and end
   */
  public void addCut(List<? extends Action<S>> reads) {
    List<Action<S>> cut = List.copyOf(reads);
    Action<S> whole = new Transaction<>(cut);
    for (Action<S> read : cut) {
      if (read.keys().size() > 1
          || !read.succeeded()
          || !read.onlyLooked()
          || read.start() != whole.start()
          || read.end() != whole.end()) {
        throw new IllegalArgumentException("not a part of a cut: " + read);
      }
      add(read);
      cuts.put(read, cut);
    }
  }

  /** At most one for each group of linked keys. */
  public List<DeadEnd<S>> deadEnds() {
    return actions.stream()
        .collect(groupingBy(action -> groupOf(action.keys().getFirst()), TreeMap::new, toList()))
        .values()
        .stream()
        .map(group -> new Search<>(new Timeline<>(group, cuts), absent, earliestExpiry))
        .flatMap(search -> search.deadEnd().stream())
        .toList();
  }

  private String groupOf(String key) {
    String group = key;
    for (String next = links.get(group); next != null; next = links.get(group)) {
      group = next;
    }
    return group;
  }
}
