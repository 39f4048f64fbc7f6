package io.steadytail.engine.runs;

import io.steadytail.engine.KeyOrder;
import io.steadytail.engine.Lookups;
import io.steadytail.engine.Lookups.Use;
import io.steadytail.engine.Records;
import io.steadytail.engine.format.Caching;
import io.steadytail.engine.format.Catalog;
import io.steadytail.engine.format.Change;
import io.steadytail.engine.format.Change.Drop;
import io.steadytail.engine.format.Change.Indexed;
import io.steadytail.engine.format.Change.LossAcknowledged;
import io.steadytail.engine.format.Change.Move;
import io.steadytail.engine.format.Change.Put;
import io.steadytail.engine.format.Change.Remove;
import io.steadytail.engine.format.Change.State;
import io.steadytail.engine.index.Entries;
import io.steadytail.engine.index.Index;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Applies changes to memory, and knows which of them the runs lack.
 *
 * <p>New entries need no copy here: they are the end of each partition's list in the index. Only
 * edits to older entries, and states, are kept aside until the next flush.
 */
public final class Memtable {
  private final Index index;
  private final Catalog catalog;
  private final Int2ObjectHashMap<byte[]> states = new Int2ObjectHashMap<>();
  private final SortedSet<Integer> stateNumbers = new TreeSet<>();
  private final IntHashSet changedStates = new IntHashSet();

  private final Lookups lookups = new Lookups();
  private final long[] hashes = new long[Lookups.MAX];
  private Edits edits = new Edits();
  private long sequence;
  private long stateBytes;

  public Memtable(Index index, Catalog catalog) {
    this.index = index;
    this.catalog = catalog;
    catalog.countKeysWith(index::keysPerPartition);
  }

  /** The last durable sequence number. */
  public long sequence() {
    return sequence;
  }

  public void advanceTo(long durableSequence) {
    sequence = Math.max(sequence, durableSequence);
  }

  public long stateBytes() {
    return stateBytes;
  }

  public Map<Integer, byte[]> copyOfStates() {
    return copyOfStates(Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  /** In order. */
  public Map<Integer, byte[]> copyOfStates(int from, int before) {
    Map<Integer, byte[]> some = new LinkedHashMap<>();
    stateNumbers.subSet(from, before).forEach(number -> some.put(number, states.get(number)));
    return some;
  }

  /**
   * Says whether the change could follow what is there. Only a forged file holds one that can't.
   */
  public boolean apply(Change change) {
    return apply(change, hashOf(change));
  }

  /** The same for many, which is quicker. Any that can't follow are left out. */
  boolean applyAll(List<Change> changes) {
    boolean followed = true;
    for (int first = 0; first < changes.size(); first += Lookups.MAX) {
      int count = Math.min(Lookups.MAX, changes.size() - first);
      prefetch(changes.listIterator(first), count);
      for (int i = 0; i < count; i++) {
        followed &= apply(changes.get(first + i), hashes[i]);
      }
    }
    return followed;
  }

  private static long hashOf(Change change) {
    return change instanceof Indexed entry ? KeyOrder.hash(entry.key()) : 0;
  }

  private boolean apply(Change change, long hash) {
    switch (change) {
      case Indexed entry -> {
        if (entry.sequence() <= index.lastSequence(entry.partition())) {
          return false;
        }
        index.put(entry, hash, null, Caching.NONE);
        advanceTo(entry.sequence());
      }
      case Remove remove -> {
        index.remove(remove.partition(), remove.key(), remove.sequence());
        edits.add(change);
      }
      case Move move -> {
        if (index.move(move)) {
          edits.add(change);
        }
      }
      case Drop drop -> {
        index.drop(drop.partition());
        if (!Records.isHidden(drop.partition())) {
          index.drop(Records.of(drop.partition()));
          index.drop(Records.pagesOf(drop.partition()));
        }
        edits.add(change);
      }
      case State state -> {
        byte[] next = state.state();
        int number = state.partition();
        byte[] last = next == null ? states.remove(number) : states.put(number, next);
        stateBytes += lengthOf(next) - lengthOf(last);
        if (next == null) {
          stateNumbers.remove(number);
        } else if (last == null) {
          stateNumbers.add(number);
        }
        changedStates.add(number);
      }
      case LossAcknowledged _ -> catalog.lostKeys = false;
      case Put _ -> throw new IllegalArgumentException("a put is indexed with its location");
    }
    return true;
  }

  /** Readies memory for the next few changes, at most {@link Lookups#MAX}. */
  public void prefetch(Iterator<Change> changes, int count) {
    lookups.clear();
    for (int i = 0; i < count; i++) {
      Change change = changes.next();
      if (change instanceof Put put) {
        lookups.add(put.partition(), Entries.tagOf(put.hash()), Use.REPLACE);
      } else if (change instanceof Indexed entry) {
        hashes[i] = hashOf(entry);
        lookups.add(entry.partition(), Entries.tagOf(hashes[i]), Use.VERSION);
      } else if (change instanceof Move move) {
        lookups.add(move.partition(), move.tag(), Use.VALUE);
      }
    }
    index.prefetch(lookups);
  }

  int editCount() {
    return edits.count();
  }

  /** Hands over the edits and states since the last call. */
  Edits takeEdits() {
    Edits taken = edits;
    changedStates.stream()
        .sorted()
        .forEach(number -> taken.add(new State(number, states.get(number))));
    changedStates.clear();
    edits = new Edits();
    return taken;
  }

  private static int lengthOf(byte @Nullable [] state) {
    return state == null ? 0 : state.length;
  }
}
