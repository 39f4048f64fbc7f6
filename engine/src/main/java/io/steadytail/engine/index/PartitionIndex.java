package io.steadytail.engine.index;

import static io.steadytail.engine.index.Pages.NONE;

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
  final int partition;
  final TagTable table;
  final SequenceOrder order;
  long lastSequence;
  long versionSum;
  long puts;
  long highestTombstoneCounter;
  int damagedValues;

  /** Once it is dropped, no entry is left below this tag. */
  int sweptToTag;

  private final Entries entries;

  PartitionIndex(int partition, Pages pages, Entries entries, Block block, int expectedKeys) {
    this.partition = partition;
    this.entries = entries;
    table = new TagTable(pages, expectedKeys);
    order = new SequenceOrder(pages, entries, table, block);
  }

  /** A key's entry, or {@link Pages#NONE}. It leaves the table's cursor on that entry. */
  int find(int tag, byte[] key) {
    int ref = table.first(tag);
    while (ref != NONE && !entries.hasKey(ref, key)) {
      ref = table.next();
    }
    return ref;
  }

  int find(int tag, long sequence) {
    int ref = table.first(tag);
    while (ref != NONE && entries.sequence(ref) != sequence) {
      ref = table.next();
    }
    return ref;
  }

  long placeAfter(long fromPlace, int count) {
    int[] passed = {0};
    int[] tag = {NONE};
    boolean ended =
        table.walk(
            (int) (fromPlace >>> PLACE_BITS_BELOW_TAG),
            slot -> {
              passed[0] += SlotArray.tag(slot) == tag[0] ? 0 : 1;
              tag[0] = SlotArray.tag(slot);
              return passed[0] <= count;
            });
    return placeOf(ended ? NONE : tag[0]);
  }

  boolean walkPlaces(long fromPlace, long toPlace, IntPredicate visitor) {
    boolean[] isPast = {false};
    return table.walk(
            (int) (fromPlace >>> PLACE_BITS_BELOW_TAG),
            slot -> {
              isPast[0] = placeOf(SlotArray.tag(slot)) >= toPlace;
              return !isPast[0] && visitor.test(SlotArray.ref(slot));
            })
        || isPast[0];
  }

  Store.Page scan(long fromPlace, int limit) {
    record Placed(long place, Entry entry) {}
    var found = new ArrayList<Placed>();
    int tag = table.nextTag((int) (fromPlace >>> PLACE_BITS_BELOW_TAG));
    while (tag != NONE && found.size() < Math.max(1, limit)) {
      for (int ref = table.first(tag); ref != NONE; ref = table.next()) {
        byte[] key = entries.key(ref);
        long place = KeyOrder.place(KeyOrder.hash(key));
        if (place >= fromPlace) {
          found.add(new Placed(place, entries.entry(ref, key)));
        }
      }
      tag = tagAfter(tag);
    }
    found.sort(
        Comparator.comparingLong(Placed::place)
            .thenComparing(placed -> placed.entry().key(), Arrays::compareUnsigned));
    return new Store.Page(found.stream().map(Placed::entry).toList(), placeOf(tag));
  }

  private int tagAfter(int tag) {
    return tag == Integer.MAX_VALUE ? NONE : table.nextTag(tag + 1);
  }

  private static long placeOf(int tag) {
    return tag == NONE ? KeyOrder.END : (long) tag << PLACE_BITS_BELOW_TAG;
  }
}
