package io.steadytail.engine;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.steadytail.core.Limits;
import io.steadytail.core.Version;
import io.steadytail.engine.index.Entries;
import io.steadytail.engine.index.Index;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Makes a {@link Digest}, and finds what a peer's leaves out. Each call visits few entries. */
public final class Digests {
  /** A write in flight makes its bucket differ, and all of that bucket is then listed. */
  private static final int ENTRIES_PER_BUCKET = 8;

  private static final int MOST_BUCKETS = 128;

  /** What the maker of a digest may lack. */
  public record Difference(List<Entry> entries, List<Entry> records) {}

  private final Index index;
  private final Entries entries;
  private final IntArrayList refs = new IntArrayList();
  private final IntArrayList bucketOfEach = new IntArrayList();
  private final int[] partitions = new int[Lookups.MAX];
  private final ByteBuffer hashed = ByteBuffer.allocate(Limits.MAX_KEY_BYTES + 4 * Long.BYTES);

  Digests(Index index) {
    this.index = index;
    entries = index.entries;
  }

  /** Of the changes past a sequence number. Null if there are none, or too many. */
  public @Nullable Digest ofChanges(int partition, long afterSequence, int most, long salt) {
    return gatherChanges(partition, afterSequence, most) && !refs.isEmpty()
        ? digest(salt, null)
        : null;
  }

  /** Of about so many entries, from a place in {@link KeyOrder} onward. */
  public Digest ofRange(int partition, long fromPlace, int count, long salt) {
    long toPlace =
        Math.min(
            index.placeAfter(partition, fromPlace, count),
            index.placeAfter(Records.of(partition), fromPlace, count));
    var range = new Digest.Range(fromPlace, toPlace);
    gatherRange(partition, range, Integer.MAX_VALUE);
    return digest(salt, range);
  }

  /**
   * Compares a peer's digest with our entries in its range, or else with those past a sequence
   * number. The peer holds all of them that are not returned. Null if there are too many to visit.
   */
  public @Nullable Difference compare(int partition, long afterSequence, Digest theirs, int most) {
    Digest.Range range = theirs.range();
    if (!(range == null
        ? gatherChanges(partition, afterSequence, most)
        : gatherRange(partition, range, most))) {
      return null;
    }
    long[] sums = sums(theirs.salt(), theirs.sums().length);
    var difference = new Difference(new ArrayList<>(), new ArrayList<>());
    for (int i = 0; i < refs.size(); i++) {
      int ref = refs.getInt(i);
      int bucket = bucketOfEach.getInt(i);
      if (sums[bucket] != theirs.sums()[bucket]) {
        (entries.partition(ref) == partition ? difference.entries : difference.records)
            .add(entries.entry(ref, entries.key(ref)));
      }
    }
    return difference;
  }

  private boolean gatherChanges(int partition, long afterSequence, int most) {
    IntPredicate gather = gatherer(most);
    return index.walk(partition, afterSequence, gather)
        && index.walk(Records.of(partition), afterSequence, gather);
  }

  private boolean gatherRange(int partition, Digest.Range range, int most) {
    IntPredicate gather = gatherer(most);
    return index.walkPlaces(partition, range.from(), range.to(), gather)
        && index.walkPlaces(Records.of(partition), range.from(), range.to(), gather);
  }

  private IntPredicate gatherer(int most) {
    refs.clear();
    return ref -> refs.size() < most && refs.addInt(ref);
  }

  private Digest digest(long salt, Digest.@Nullable Range range) {
    int buckets = Math.clamp(refs.size() / ENTRIES_PER_BUCKET, 1, MOST_BUCKETS);
    return new Digest(salt, sums(salt, buckets), range);
  }

  /** Unlike the index's hash, Polymur has no inputs that collide whatever the seed. */
  private long[] sums(long salt, int buckets) {
    Hasher64 hasher = Hashing.polymurHash2_0(0, salt);
    long[] sums = new long[buckets];
    bucketOfEach.clear();
    for (int first = 0; first < refs.size(); first += partitions.length) {
      int count = Math.min(partitions.length, refs.size() - first);
      // A short loop has the entries' cache misses in flight together.
      for (int i = 0; i < count; i++) {
        partitions[i] = entries.partition(refs.getInt(first + i));
      }
      for (int i = 0; i < count; i++) {
        add(refs.getInt(first + i), partitions[i], hasher, sums);
      }
    }
    return sums;
  }

  private void add(int ref, int partition, Hasher64 hasher, long[] sums) {
    byte[] key = entries.key(ref);
    Version version = entries.version(ref);
    hashed.clear().putLong(version.counter()).putLong(version.writer()).putLong(version.step());
    hashed.putInt(partition).put(key);
    int bucket = Entries.tagOf(KeyOrder.hash(key)) % sums.length;
    bucketOfEach.addInt(bucket);
    sums[bucket] += hasher.hashBytesToLong(hashed.array(), 0, hashed.position());
  }
}
