package io.steadytail.engine;

import io.steadytail.core.Invariant;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.format.Change;
import io.steadytail.engine.format.ChangeCodec;
import io.steadytail.engine.index.Entries;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.log.BulkRead;
import io.steadytail.engine.log.StoredValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What keeps a {@link Store} equal to its peers: its history, copies, purges and states. */
public final class Replication {
  /**
   * A page of changes.
   *
   * @param next where the next page starts: the head, if this one is {@code last}
   */
  public record Changes(List<Entry> entries, Position next, boolean last) {}

  private static final int MAX_PAGE_BYTES = 1 << 20;

  public final Digests digests;

  private final Parts parts;
  private final Index index;
  private final Entries entries;
  private final Writes writes;
  private Map<Integer, byte[]> recoveredStates = Map.of();

  Replication(Parts parts, Writes writes) {
    this.parts = parts;
    this.writes = writes;
    index = parts.index;
    entries = index.entries;
    digests = new Digests(index);
  }

  /** Call it once the folder is recovered. */
  void start() {
    recoveredStates = Collections.unmodifiableMap(parts.memtable.copyOfStates());
  }

  /** The end of durable history. */
  public Position head() {
    return parts.catalog.positionAt(parts.memtable.sequence());
  }

  /** Tells this opening of the store from every other. */
  public long opening() {
    return parts.catalog.opening();
  }

  /** Whether that opening came just before this one, and all that it acknowledged is here. */
  public boolean continues(long opening) {
    return parts.catalog.continues(opening);
  }

  /** A sum of hashes of a partition's durable versions. It has no salt, so it proves nothing. */
  public long versionSum(int partition) {
    return index.versionSum(partition);
  }

  /** Rises with each durable put. It starts again if the partition empties. */
  public long puts(int partition) {
    return index.puts(partition);
  }

  /** Whether this store's history passed through a position. */
  public boolean hasReached(Position position) {
    return parts.catalog.hasReached(position, parts.memtable.sequence());
  }

  /** Whether it did so at any time, though damage may since have taken some of what it held. */
  public boolean hasEverReached(Position position) {
    return parts.catalog.hasEverReached(position, parts.memtable.sequence());
  }

  /**
   * Keeps only the last few dozen openings. Call it only while no position in an earlier one can
   * make this store seem an old copy.
   */
  public void forgetOldOpenings() {
    parts.catalog.forgetOldOpenings();
  }

  /** Saves the next pulse, and those heard. That needs no free space, and leaves the log alone. */
  public void pulse(Consumer<Pulse> saved) {
    long opening = parts.catalog.opening();
    var next = new Pulse(opening, parts.catalog.pulses.merge(opening, 1, Math::addExact));
    parts.catalog.save(() -> saved.accept(next));
  }

  /** Whether this store's history has a pulse. */
  public boolean hasSaved(Pulse pulse) {
    return pulse.count() <= parts.catalog.pulses.getOrDefault(pulse.opening(), 0);
  }

  /** Notes another store's pulse. */
  public void hear(Pulse pulse) {
    parts.catalog.pulsesHeard.merge(pulse.opening(), pulse.count(), Math::max);
  }

  public int pulsesHeard(long opening) {
    return parts.catalog.pulsesHeard.getOrDefault(opening, 0);
  }

  /** Forgets what was heard of any other opening. */
  public void keepPulsesOf(Set<Long> openings) {
    parts.catalog.pulsesHeard.keySet().retainAll(openings);
  }

  /** Up to {@code limit} entries whose current sequence number is past one, oldest first. */
  public Changes changesAfter(int partition, long sequence, int limit) {
    return page(sequence, limit, visitor -> index.walk(partition, sequence, visitor));
  }

  /** The same, of tombstones only. */
  public Changes tombstonesAfter(int partition, long sequence, int limit) {
    return page(
        sequence, limit, visitor -> index.walkTombstonesAfter(partition, sequence, visitor));
  }

  private Changes page(long sequence, int limit, Predicate<IntPredicate> walk) {
    var found = new ArrayList<Entry>();
    long[] reached = {sequence};
    boolean last =
        walk.test(
            ref -> {
              if (found.size() >= limit) {
                return false;
              }
              reached[0] = entries.sequence(ref);
              return found.add(entries.entry(ref, entries.key(ref)));
            });
    return new Changes(found, last ? head() : parts.catalog.positionAt(reached[0]), last);
  }

  /**
   * Offers the entries between two sequence numbers, oldest first, until one is not taken. Returns
   * where the next walk starts, which is the head only if nothing is left.
   *
   * @param take may look keys up, but not list or change any
   */
  public Position walk(int partition, long after, long upTo, Predicate<Entry> take) {
    long[] reached = {after};
    boolean last =
        index.walk(
            partition,
            after,
            ref -> {
              long sequence = entries.sequence(ref);
              reached[0] = Math.clamp(upTo, reached[0], sequence - 1);
              return sequence <= upTo && take.test(entries.entry(ref, entries.key(ref)));
            });
    return last ? head() : parts.catalog.positionAt(reached[0]);
  }

  public BulkRead newBulkRead() {
    return new BulkRead(parts.device, parts.segments, parts.settings.sliceBytes());
  }

  /** Adds the value of a key that is held. */
  public void addValue(int partition, byte[] key, BulkRead values) {
    int ref = index.find(partition, key);
    Invariant.check(ref != Index.NONE, "only held keys are read");
    add(partition, ref, values);
  }

  private void add(int partition, int ref, BulkRead values) {
    if (entries.type(ref).isPaged()) {
      values.skip();
    } else {
      values.add(StoredValue.of(partition, entries, ref));
    }
  }

  /**
   * Like {@link #changesAfter}, but it adds each entry to a bulk read. It also ends at a sequence
   * number, and after about {@link #MAX_PAGE_BYTES} of values.
   */
  public Changes changesToRead(int partition, long after, long upTo, int limit, BulkRead values) {
    var found = new ArrayList<Entry>();
    long[] reached = {after};
    long[] bytes = {0};
    boolean last =
        index.walk(
            partition,
            after,
            ref -> {
              long sequence = entries.sequence(ref);
              if (sequence > upTo || found.size() >= limit || bytes[0] >= MAX_PAGE_BYTES) {
                reached[0] = Math.clamp(upTo, reached[0], sequence - 1);
                return false;
              }
              bytes[0] += entries.valueBytes(ref);
              add(partition, ref, values);
              return found.add(entries.entry(ref, entries.key(ref)));
            });
    return new Changes(found, last ? head() : parts.catalog.positionAt(reached[0]), last);
  }

  public boolean isCached(int partition, byte[] key) {
    int ref = index.find(partition, key);
    return ref != Index.NONE
        && (entries.type(ref).isPaged()
            ? !writes.paged.anyPiece(partition, key, piece -> !writes.paged.needsNoDisk(piece))
            : index.cached.holds(ref));
  }

  /** Whether a peer's value would find room, so that it is worth fetching. */
  public boolean hasRoomForCopy(boolean newKey) {
    return !writes.room(newKey, false, Work.REPAIR).isFull();
  }

  /**
   * Removes up to {@code limit} tombstones whose sequence number is at most the given one, and says
   * how many. A crash may bring one back, but never anything that it covered (R7).
   */
  public int purgeTombstones(int partition, long upToSequence, int limit) {
    return purgeTombstones(partition, upToSequence, limit, _ -> true);
  }

  /**
   * The same, for those that pass a test. The test may look keys up, but not list or change any.
   */
  public int purgeTombstones(int partition, long upToSequence, int limit, Predicate<Entry> may) {
    return remove(
        partition, limit, may, visitor -> index.walkTombstones(partition, upToSequence, visitor));
  }

  /** The same for values too, which suits {@link Records}. */
  public int purge(int partition, long upToSequence, int limit, Predicate<Entry> may) {
    return remove(
        partition,
        limit,
        may,
        visitor ->
            index.walk(
                partition, 0, ref -> entries.sequence(ref) <= upToSequence && visitor.test(ref)));
  }

  private int remove(int partition, int limit, Predicate<Entry> may, Consumer<IntPredicate> walk) {
    var removals = new ArrayList<Change.Remove>();
    walk.accept(
        ref -> {
          if (removals.size() < limit && may.test(entries.entry(ref, entries.key(ref)))) {
            removals.add(writes.removal(partition, ref));
          }
          return removals.size() < limit;
        });
    removals.forEach(writes::remove);
    return removals.size();
  }

  /**
   * How many of so many entries may be purged now. A run counts only once the removals before it
   * are in the log. On a full disk it may hold the last blank file, so they must fit in the files
   * that the log has in hand.
   */
  public int roomToPurge(int entries) {
    return writes.roomToRemove(entries);
  }

  /** Removes all of a partition's items and records, accepted ones too, but not its state. */
  public void drop(int partition) {
    writes.drop(partition);
  }

  /**
   * Saves a few hundred bytes about a partition, or removes them. It is never refused. Numbers from
   * {@link Records#END} on name no partition, and are the caller's to use.
   */
  public void putState(int partition, byte @Nullable [] state) {
    Invariant.check(state == null || state.length <= ChangeCodec.MAX_STATE_BYTES, "small states");
    parts.log.append(new Change.State(partition, state), Work.FOREGROUND);
  }

  /** The durable states with numbers in a range, in order. */
  public Map<Integer, byte[]> states(int from, int before) {
    return parts.memtable.copyOfStates(from, before);
  }

  /** The last accepted loss that a partition's items are known not to have missed, or zero. */
  public long lossMark(int partition) {
    return parts.catalog.lossMarks.getOrDefault(partition, 0L);
  }

  /** For items from a history that the partition has left, whose marks say nothing any more. */
  public void forgetLossMark(int partition) {
    if (parts.catalog.lossMarks.remove(partition) != null) {
      parts.catalog.save(() -> {});
    }
  }

  /** It goes into both manifests, so it outlasts damage that takes the partition's state. */
  public void raiseLossMark(int partition, long mark) {
    if (mark > lossMark(partition)) {
      parts.catalog.lossMarks.put(partition, mark);
      parts.catalog.save(() -> {});
    }
  }

  /** The states that were found at opening, in partition order. */
  public Map<Integer, byte[]> recoveredStates() {
    return recoveredStates;
  }
}
