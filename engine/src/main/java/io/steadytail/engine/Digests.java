package io.steadytail.engine;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.steadytail.core.Limits;
import io.steadytail.core.Version;
import io.steadytail.engine.index.Entries;
import io.steadytail.engine.index.Index;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link Digest}, and finds what a peer's leaves out. Each call visits few entries.
 *
 * <p>Two stores' latest changes never begin and end at quite the same write. So their buckets are
 * ranges of the versions' counters, which rise with time and are the same on both. What only one
 * side has then falls beside the other's buckets, and spoils few of them.
 */
public final class Digests {
  /** A write that one side lacks makes its bucket differ, and all of that bucket is then listed. */
  public static final int ENTRIES_PER_BUCKET = 8;

  private static final int MOST_BUCKETS = 128;
  private static final long[] BY_HASH = {};

  /** Expiry's tombstones rank apart: they are made long after others with their counters. */
  private static final long EXPIRED = 1L << 62;

  private static final int TIE_BITS = 16;

  /**
   * A digest of the changes up to a sequence number.
   *
   * @param digest null if there were none
   */
  public record OfChanges(@Nullable Digest digest, long upTo) {}

  /**
   * The changes that a peer's digest does not stand for.
   *
   * @param next where the next comparison starts: the head, if this one is {@code last}
   */
  public record Compared(Difference left, Position next, boolean last) {}

  private final Parts parts;
  private final Index index;
  private final Entries entries;
  private final IntArrayList refs = new IntArrayList();
  private final int[] partitions = new int[Lookups.MAX];
  private final ByteBuffer hashed = ByteBuffer.allocate(Limits.MAX_KEY_BYTES + 4 * Long.BYTES);

  // One of each for every ref.
  private final LongArrayList hashes = new LongArrayList();
  private final LongArrayList ranks = new LongArrayList();
  private final IntArrayList tags = new IntArrayList();
  private final IntArrayList buckets = new IntArrayList();

  Digests(Parts parts) {
    this.parts = parts;
    index = parts.index;
    entries = index.entries;
  }

  /**
   * Of the first so many changes past a sequence number.
   *
   * @param byCounter false for a peer of release 0.5.0, which knows only buckets by hash
   */
  public OfChanges ofChanges(int partition, long after, int most, long salt, boolean byCounter) {
    long upTo = gatherChanges(partition, after, most);
    return new OfChanges(refs.isEmpty() ? null : digest(salt, byCounter, null), upTo);
  }

  /** Of about so many entries, from a place in {@link KeyOrder} onward. */
  public Digest ofRange(int partition, long fromPlace, int count, long salt) {
    long toPlace =
        Math.min(
            index.placeAfter(partition, fromPlace, count),
            index.placeAfter(Records.of(partition), fromPlace, count));
    var range = new Digest.Range(fromPlace, toPlace);
    gatherRange(partition, range, Integer.MAX_VALUE);
    return digest(salt, false, range);
  }

  /** The peer holds all of our first so many changes past a sequence number that are not left. */
  public Compared compareChanges(int partition, long after, Digest theirs, int most) {
    long upTo = gatherChanges(partition, after, most);
    return new Compared(
        compare(partition, theirs), parts.catalog.positionAt(upTo), upTo == headSequence());
  }

  /** The same for our entries in a range. Null if there are too many to visit. */
  public @Nullable Difference compareRange(
      int partition, Digest.Range range, Digest theirs, int most) {
    return gatherRange(partition, range, most) ? compare(partition, theirs) : null;
  }

  private Difference compare(int partition, Digest theirs) {
    hashAll(theirs.salt());
    long[] sums = sums(theirs.bounds(), theirs.sums().length);
    var difference = new Difference(new ArrayList<>(), new ArrayList<>());
    for (int i = 0; i < refs.size(); i++) {
      int ref = refs.getInt(i);
      int bucket = buckets.getInt(i);
      if (sums[bucket] != theirs.sums()[bucket]) {
        (entries.partition(ref) == partition ? difference.entries() : difference.records())
            .add(entries.entry(ref, entries.key(ref)));
      }
    }
    return difference;
  }

  /** Returns the sequence number up to which it has every entry and record. */
  private long gatherChanges(int partition, long after, int most) {
    refs.clear();
    long ofEntries = gather(partition, after, headSequence(), most);
    return gather(Records.of(partition), after, ofEntries, most);
  }

  private long gather(int partition, long after, long upTo, int most) {
    var room = new PageRoom(most);
    long[] reached = {upTo};
    index.walk(
        partition,
        after,
        ref -> {
          long sequence = entries.sequence(ref);
          if (sequence > upTo || room.isFull()) {
            reached[0] = Math.min(upTo, sequence - 1);
            return false;
          }
          room.take(entries.keyBytes(ref));
          return refs.addInt(ref);
        });
    return reached[0];
  }

  private long headSequence() {
    return parts.memtable.sequence();
  }

  private boolean gatherRange(int partition, Digest.Range range, int most) {
    refs.clear();
    IntPredicate gather = ref -> refs.size() < most && refs.addInt(ref);
    return index.walkPlaces(partition, range.from(), range.to(), gather)
        && index.walkPlaces(Records.of(partition), range.from(), range.to(), gather);
  }

  private Digest digest(long salt, boolean byCounter, Digest.@Nullable Range range) {
    hashAll(salt);
    long[] bounds = byCounter ? bounds() : BY_HASH;
    int count =
        byCounter
            ? bounds.length + 1
            : Math.clamp(refs.size() / ENTRIES_PER_BUCKET, 1, MOST_BUCKETS);
    return new Digest(salt, sums(bounds, count), bounds, range);
  }

  /** Empty buckets lie before and after the writes' own, and those of expiry's tombstones. */
  private long[] bounds() {
    long[] sorted = ranks.toLongArray();
    Arrays.sort(sorted);
    int perBucket = Math.max(ENTRIES_PER_BUCKET, Math.ceilDiv(sorted.length, MOST_BUCKETS));
    var bounds = new LongArrayList();
    for (int i = 0, inKind = 0; i < sorted.length; i++) {
      if (inKind++ % perBucket == 0) {
        bounds.addLong(sorted[i]);
      }
      if (i + 1 == sorted.length || (sorted[i] < EXPIRED && sorted[i + 1] >= EXPIRED)) {
        bounds.addLong(sorted[i] + 1);
        inKind = 0;
      }
    }
    return bounds.toLongArray();
  }

  private long[] sums(long[] bounds, int count) {
    long[] sums = new long[count];
    buckets.clear();
    for (int i = 0; i < refs.size(); i++) {
      int bucket = bounds.length == 0 ? tags.getInt(i) % count : bucketOf(ranks.getLong(i), bounds);
      buckets.addInt(bucket);
      sums[bucket] += hashes.getLong(i);
    }
    return sums;
  }

  private static int bucketOf(long rank, long[] bounds) {
    int found = Arrays.binarySearch(bounds, rank);
    return found >= 0 ? found + 1 : -found - 1;
  }

  /** Unlike the index's hash, Polymur has no inputs that collide whatever the seed. */
  private void hashAll(long salt) {
    Hasher64 hasher = Hashing.polymurHash2_0(0, salt);
    hashes.clear();
    ranks.clear();
    tags.clear();
    for (int first = 0; first < refs.size(); first += partitions.length) {
      int count = Math.min(partitions.length, refs.size() - first);
      // A short loop has the entries' cache misses in flight together.
      for (int i = 0; i < count; i++) {
        partitions[i] = entries.partition(refs.getInt(first + i));
      }
      for (int i = 0; i < count; i++) {
        hash(refs.getInt(first + i), partitions[i], hasher);
      }
    }
  }

  private void hash(int ref, int partition, Hasher64 hasher) {
    byte[] key = entries.key(ref);
    Version version = entries.version(ref);
    hashed.clear().putLong(version.counter()).putLong(version.writer()).putLong(version.step());
    hashed.putInt(partition).put(key);
    hashes.addLong(hasher.hashBytesToLong(hashed.array(), 0, hashed.position()));
    int tag = Entries.tagOf(KeyOrder.hash(key));
    tags.addInt(tag);
    // Many writes share a counter, as all conditional ones of absent keys do.
    long rank = ((version.counter() << TIE_BITS) | (tag & ((1 << TIE_BITS) - 1))) & (EXPIRED - 1);
    ranks.addLong(version.isExpiry() ? EXPIRED | rank : rank);
  }
}
