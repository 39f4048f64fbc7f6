package io.steadytail.engine.index;

import io.steadytail.engine.Entry;
import io.steadytail.engine.KeyOrder;
import io.steadytail.engine.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.IntPredicate;

/** One partition's entries, reachable by key and by sequence number. */
final class PartitionIndex {
  private static final int PLACE_BITS_BELOW_TAG = 17;

  final Tally tally = new Tally();
  final TagTree tree;
  final EntryList list;
  long lastSequence;
  long highestTombstoneCounter;

  private final Entries entries;

  PartitionIndex(Pages pages, Chunks chunks, Entries entries) {
    this.entries = entries;
    tree = new TagTree(pages);
    list = new EntryList(pages, chunks, entries, tree);
  }

  /** A key's entry, or {@link Pages#NONE}. It leaves the tree's cursor on that entry. */
  int find(int tag, byte[] key) {
    for (boolean more = tree.seek(tag); more; more = tree.next()) {
      int slot = tree.slot();
      if (tree.tag(slot) != tag) {
        break;
      }
      if (entries.hasKey(tree.ref(slot), key)) {
        return tree.ref(slot);
      }
    }
    return Pages.NONE;
  }

  int find(int tag, IntPredicate matches) {
    for (boolean more = tree.seek(tag); more && tree.tag(tree.slot()) == tag; more = tree.next()) {
      if (matches.test(tree.ref(tree.slot()))) {
        return tree.ref(tree.slot());
      }
    }
    return Pages.NONE;
  }

  Store.Page scan(long fromPlace, int limit) {
    record Placed(long place, Entry entry) {}
    var found = new ArrayList<Placed>();
    long nextPlace = KeyOrder.END;
    int lastTag = -1;
    boolean more = tree.seek((int) (fromPlace >>> PLACE_BITS_BELOW_TAG));
    for (; more; more = tree.next()) {
      int tag = tree.tag(tree.slot());
      if (found.size() >= Math.max(1, limit) && tag != lastTag) {
        nextPlace = (long) tag << PLACE_BITS_BELOW_TAG;
        break;
      }
      lastTag = tag;
      int ref = tree.ref(tree.slot());
      byte[] key = entries.key(ref);
      long place = KeyOrder.place(KeyOrder.hash(key));
      if (place >= fromPlace) {
        found.add(new Placed(place, entries.entry(ref, key)));
      }
    }
    found.sort(
        Comparator.comparingLong(Placed::place)
            .thenComparing(placed -> placed.entry().key(), Arrays::compareUnsigned));
    return new Store.Page(found.stream().map(Placed::entry).toList(), nextPlace);
  }
}
