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
    return apply(change, hashOf(change), true);
  }

  /**
   * The same for up to {@link Lookups#MAX} changes of a run. Any that can't follow are left out.
   *
   * @param keepsEdits whether they are needed for another run, as those of the newest may be
   */
  boolean load(List<Change> changes, boolean keepsEdits) {
    boolean followed = true;
    prefetch(changes.iterator(), changes.size());
    for (int i = 0; i < changes.size(); i++) {
      followed &= apply(changes.get(i), hashes[i], keepsEdits);
    }
    return followed;
  }

  private static long hashOf(Change change) {
    return change instanceof Indexed entry ? KeyOrder.hash(entry.key()) : 0;
  }

  private boolean apply(Change change, long hash, boolean keepsEdits) {
    boolean isEdit = false;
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
        isEdit = true;
      }
      case Move move -> isEdit = index.move(move);
      case Drop drop -> {
        index.drop(drop.partition());
        if (!Records.isHidden(drop.partition())) {
          index.drop(Records.of(drop.partition()));
          index.drop(Records.pagesOf(drop.partition()));
        }
        isEdit = true;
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
        if (keepsEdits) {
          changedStates.add(number);
        }
      }
      case LossAcknowledged _ -> catalog.lostKeys = false;
      case Put _ -> throw new IllegalArgumentException("a put is indexed with its location");
    }
    if (isEdit && keepsEdits) {
      edits.add(change);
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
