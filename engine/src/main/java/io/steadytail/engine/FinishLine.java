package io.steadytail.engine;

import io.steadytail.engine.index.Entries;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.index.Overtaken;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The head of a store's history at one moment, at which a listing of a partition may end although
 * writes go on. See journal/pulls-that-end.md.
 *
 * <p>Invariant: while it is intact, each entry and record of that moment that no page has passed is
 * still in its place, or its key is among the overtaken.
 */
public final class FinishLine {
  private final Index index;
  private final int partition;
  private final long sequence;
  private final Overtaken entries;
  private final Overtaken records;
  private final long putsWhenSet;
  private long putsAtLastPage;
  private long walkedTo;

  FinishLine(Index index, int partition, long after, long sequence) {
    this.index = index;
    this.partition = partition;
    this.sequence = sequence;
    entries = new Overtaken(index, partition, after, sequence);
    records = new Overtaken(index, Records.of(partition), after, sequence);
    walkedTo = after;
    putsWhenSet = puts();
    putsAtLastPage = putsWhenSet;
  }

  public void close() {
    entries.close();
    records.close();
  }

  /** Whether it still holds for a listing that goes on from there. */
  public boolean holdsFrom(long after) {
    return after == walkedTo && entries.isIntact() && records.isIntact();
  }

  /** Hears of a page that has covered all up to a sequence number. */
  public void notePage(long upTo) {
    walkedTo = upTo;
    putsAtLastPage = puts();
    entries.noteWalkedTo(upTo);
    records.noteWalkedTo(upTo);
  }

  /** Whether only overtaken keys are left. */
  public boolean isPassed() {
    return walkedTo >= sequence;
  }

  public int overtaken() {
    return entries.size() + records.size();
  }

  public long putsSinceSet() {
    return puts() - putsWhenSet;
  }

  public long putsSinceLastPage() {
    return puts() - putsAtLastPage;
  }

  /** The present entries of about so many overtaken keys, which it then forgets. */
  public Difference takeOvertaken(int limit, boolean onlyTombstones) {
    return new Difference(
        take(entries, limit, entry -> !onlyTombstones || entry.isTombstone()),
        take(records, limit, _ -> true));
  }

  private List<Entry> take(Overtaken keys, int limit, Predicate<Entry> wanted) {
    Entries all = index.entries;
    List<Entry> found = new ArrayList<>();
    var room = new PageRoom(limit);
    for (int i = 0; i < limit && keys.size() > 0 && !room.isFull(); i++) {
      keys.takeOne(
          ref -> {
            room.take(all.keyBytes(ref));
            found.add(all.entry(ref, all.key(ref)));
          });
    }
    found.removeIf(wanted.negate());
    return found;
  }

  private long puts() {
    return index.puts(partition) + index.puts(Records.of(partition));
  }
}
