package io.steadytail.engine;

import io.steadytail.core.Item;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** What a store should hold: a durable state, and the changes that a crash may or may not keep. */
final class Model {
  /** Items by "partition/key", and states by partition. */
  record Contents(TreeMap<String, Item> items, TreeMap<Integer, byte[]> states) {
    Contents() {
      this(new TreeMap<>(), new TreeMap<>());
    }

    Contents copy() {
      return new Contents(new TreeMap<>(items), new TreeMap<>(states));
    }

    Map<String, Item> partition(int partition) {
      return items.subMap(partition + "/", partition + "0");
    }

    boolean matches(Map<String, Entry> entries, Map<Integer, byte[]> recovered) {
      return items.keySet().equals(entries.keySet())
          && states.keySet().equals(recovered.keySet())
          && items.keySet().stream().allMatch(name -> describes(entries.get(name), items.get(name)))
          && states.keySet().stream().allMatch(p -> Arrays.equals(states.get(p), recovered.get(p)));
    }
  }

  Contents durable = new Contents();
  Contents accepted = new Contents();

  private final List<Consumer<Contents>> changes = new ArrayList<>();
  private int durableCount;

  static boolean describes(Entry entry, Item item) {
    return entry.version().equals(item.version())
        && entry.expiresAtMillis() == item.expiresAtMillis()
        && entry.valueBytes() == (item.value() == null ? Entry.TOMBSTONE : item.value().length);
  }

  /** Records a change just made, and learns from the store when it is durable. */
  void changed(Store store, Consumer<Contents> change) {
    change.accept(accepted);
    changes.add(change);
    store.whenDurable(() -> changes.get(durableCount++).accept(durable));
  }

  /** Whether a recovered store holds a prefix of the changes that includes every durable one. */
  boolean recover(Map<String, Entry> entries, Map<Integer, byte[]> states) {
    Contents candidate = durable.copy();
    for (int next = durableCount; !candidate.matches(entries, states); next++) {
      if (next == changes.size()) {
        return false;
      }
      changes.get(next).accept(candidate);
    }
    restart(candidate);
    return true;
  }

  void restart(Contents contents) {
    durable = contents;
    accepted = contents.copy();
    changes.clear();
    durableCount = 0;
  }
}
