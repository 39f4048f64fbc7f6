package io.steadytail.testkit.order;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Actions on different keys that take effect together or not at all. No part sees another's keys,
 * so a request such as {@code RENAME} needs an {@link Action} of its own.
 */
public final class Transaction<S> implements Action<S> {
  private final List<Action<S>> parts;
  private final List<String> keys;

  public Transaction(List<? extends Action<S>> parts) {
    this.parts = List.copyOf(parts);
    keys = parts.stream().flatMap(part -> part.keys().stream()).toList();
    if (keys.isEmpty() || Set.copyOf(keys).size() < keys.size()) {
      throw new IllegalArgumentException("a transaction needs one part for each key: " + parts);
    }
  }

  @Override
  public List<String> keys() {
    return keys;
  }

  @Override
  public long start() {
    return parts.stream().mapToLong(Action::start).min().orElseThrow();
  }

  @Override
  public long end() {
    return parts.stream().mapToLong(Action::end).max().orElseThrow();
  }

  /** One part's success shows that all have taken effect. */
  @Override
  public boolean succeeded() {
    return parts.stream().anyMatch(Action::succeeded);
  }

  @Override
  public @Nullable List<S> run(List<S> found) {
    List<S> after = new ArrayList<>();
    for (Action<S> part : parts) {
      List<S> own = part.run(found.subList(after.size(), after.size() + part.keys().size()));
      if (own == null) {
        return null;
      }
      after.addAll(own);
    }
    return after;
  }

  @Override
  public boolean onlyLooked() {
    return parts.stream().allMatch(Action::onlyLooked);
  }

  @Override
  public boolean writes(String key, boolean changed) {
    return parts.stream().anyMatch(part -> part.keys().contains(key) && part.writes(key, changed));
  }

  @Override
  public Object likeness() {
    return List.of(keys, parts.stream().map(Action::likeness).toList());
  }

  @Override
  public List<Action<S>> follows() {
    return parts.stream().flatMap(part -> part.follows().stream()).toList();
  }

  @Override
  public List<Action<S>> parts() {
    return parts;
  }

  @Override
  public String toString() {
    return "together " + parts;
  }
}
