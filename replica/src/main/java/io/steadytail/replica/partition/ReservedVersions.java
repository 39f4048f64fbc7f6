package io.steadytail.replica.partition;

import io.steadytail.core.Version;
import io.steadytail.engine.KeyOrder;
import io.steadytail.replica.peer.KeyFilter;
import io.steadytail.replica.peer.Stranded;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The reserved versions of some keys. Those that find no room are merged: with another of their
 * key, or if they come in a list, into one that applies to more keys. So it can only overstate.
 *
 * <p>It is nearly always tiny and out of the processor's cache, so it is a bare hash table. What
 * every write calls makes no capturing lambda, which is slow under a server's compiler flags.
 */
final class ReservedVersions {
  private static final int HEAP_BYTES_EACH = 200;
  private static final int ENCODED_BYTES_EACH = 32;
  private static final int INDEX_BYTES_EACH = 64;
  private static final int FEWEST_BUCKETS = 4;
  private static final int MOST_OF_ONE_KEY = 16;

  private final Heap heap;
  private final int mostBytes;
  private @Nullable Reserved[] buckets = new Reserved[FEWEST_BUCKETS];
  private int size;
  private long encodedBytes;
  private Version rest = Version.ABSENT;
  private KeyFilter restKeys = KeyFilter.NONE;

  /** One write's version, or the highest of several. */
  static final class Reserved {
    private final byte[] key;
    private Version version;
    private long dueNanos;
    private boolean merged;
    private @Nullable Reserved next;

    private Reserved(byte[] key, Version version, long dueNanos, boolean merged) {
      this.key = key;
      this.version = version;
      this.dueNanos = dueNanos;
      this.merged = merged;
    }

    byte[] key() {
      return key;
    }

    Version version() {
      return version;
    }

    /** By then, its coordinator has given up. */
    long dueNanos() {
      return dueNanos;
    }

    /** A write stores one version, so that ends its reservation even if it is the lower. */
    boolean isEndedBy(Version stored) {
      return stored.isAtLeast(version) || isOnlyOf(stored.writer());
    }

    private boolean isOnlyOf(long writer) {
      return !merged && version.writer() == writer;
    }

    /** A write's last word counts, since it may give up early. */
    private void set(Version other, long otherDueNanos) {
      version = merged ? version.orNewer(other) : other;
      dueNanos = merged && dueNanos - otherDueNanos > 0 ? dueNanos : otherDueNanos;
    }
  }

  private record EndedBy(byte[] key, Version stored) implements Predicate<Reserved> {
    @Override
    public boolean test(Reserved each) {
      return each.isEndedBy(stored) && Arrays.equals(each.key, key);
    }
  }

  /** What several of these take together. */
  static final class Heap {
    private long bytes;
    private long indexBytes;

    /** What they would add to the index, if all were of new keys. */
    long indexBytes() {
      return indexBytes;
    }
  }

  ReservedVersions(Heap heap, int mostBytes) {
    this.heap = heap;
    this.mostBytes = mostBytes;
  }

  /**
   * Replaces what the version's writer had reserved. Returns false, and changes nothing, if the key
   * is new and there is no room.
   */
  boolean tryAdd(byte[] key, Version version, long dueNanos) {
    return tryAdd(key, version, dueNanos, false);
  }

  /** Whether a list of that size could name them all, with one more key. */
  boolean wouldFitIn(int listBytes, byte[] key) {
    return encodedBytes + ENCODED_BYTES_EACH + key.length <= listBytes;
  }

  void addAll(Stranded stranded, long dueNanos) {
    List<byte[]> unnamed = new ArrayList<>();
    Version others = Version.ABSENT;
    for (Stranded.Write write : stranded.writes()) {
      if (!tryAddListed(write, dueNanos)) {
        unnamed.add(write.key());
        others = others.orNewer(write.version());
      }
    }
    if (!unnamed.isEmpty()) {
      addToRest(others, KeyFilter.of(unnamed));
    }
    if (!stranded.rest().equals(Version.ABSENT)) {
      addToRest(stranded.rest(), stranded.restKeys());
    }
  }

  /** Whether it applies to more keys that it can't name than the list does. */
  boolean isVaguerThan(Stranded list) {
    return !namesAll()
        && (list.rest().equals(Version.ABSENT) || restKeys.bitsSet() > list.restKeys().bitsSet());
  }

  /** Whether it stands for results of changes too. */
  boolean hasResults() {
    return rest.step() > 0;
  }

  Version of(byte[] key) {
    Reserved named = size == 0 ? null : highestNamed(key, _ -> true);
    return named == null ? unnamed(key) : named.version.orNewer(unnamed(key));
  }

  Version ofOtherWriters(byte[] key, long writer) {
    Version highest = unnamed(key);
    for (Reserved each = size == 0 ? null : buckets[bucketOf(key)];
        each != null;
        each = each.next) {
      if (!each.isOnlyOf(writer) && Arrays.equals(each.key, key)) {
        highest = highest.orNewer(each.version);
      }
    }
    return highest;
  }

  /** Loads its table. */
  int touch() {
    return buckets.length;
  }

  /** Loads a key's likely reservation. */
  long touch(byte[] key) {
    Reserved first = size == 0 ? null : buckets[bucketOf(key)];
    return first == null ? 0 : first.key.length + first.version.writer();
  }

  boolean isEmpty() {
    return size == 0 && namesAll();
  }

  boolean namesAll() {
    return rest.equals(Version.ABSENT);
  }

  Stream<byte[]> keys() {
    return highestOfEachKey().map(Reserved::key);
  }

  /** Those whose keys it can name. */
  List<Reserved> named() {
    List<Reserved> all = new ArrayList<>(size);
    for (Reserved first : buckets) {
      for (Reserved each = first; each != null; each = each.next) {
        all.add(each);
      }
    }
    return all;
  }

  void removeEndedBy(byte[] key, Version stored) {
    if (size > 0) {
      unlink(bucketOf(key), new EndedBy(key, stored));
    }
  }

  /** Returns whether it had one. */
  boolean removeOf(byte[] key, long writer) {
    int before = size;
    if (size > 0) {
      unlink(bucketOf(key), each -> each.isOnlyOf(writer) && Arrays.equals(each.key, key));
    }
    return size < before;
  }

  /** Returns whether the version's writer had a higher one. */
  boolean lowerTo(byte[] key, Version version) {
    Reserved own = size == 0 ? null : highestNamed(key, each -> each.isOnlyOf(version.writer()));
    if (own == null || version.isAtLeast(own.version)) {
      return false;
    }
    own.version = version;
    return true;
  }

  void removeIf(Predicate<Reserved> test) {
    for (int bucket = 0; size > 0 && bucket < buckets.length; bucket++) {
      unlink(bucket, test);
    }
  }

  void forgetRest() {
    rest = Version.ABSENT;
  }

  void clear() {
    removeIf(_ -> true);
    forgetRest();
  }

  /** Fits in about that many bytes, which must have room for a {@link KeyFilter}. */
  Stranded list(int listBytes) {
    List<Stranded.Write> writes = new ArrayList<>();
    Version others = rest;
    List<byte[]> unnamed = new ArrayList<>();

    long bytes = namesAll() && encodedBytes <= listBytes ? 0 : KeyFilter.BYTES;
    for (Reserved each : named()) {
      bytes += ENCODED_BYTES_EACH + each.key.length;
      if (bytes <= listBytes) {
        writes.add(new Stranded.Write(each.key, each.version, !each.merged));
      } else {
        others = bound(others, each.version);
        unnamed.add(each.key);
      }
    }
    return new Stranded(writes, others, withRestKeys(KeyFilter.of(unnamed)));
  }

  /** A list may be stale, so it never lowers a version. */
  private boolean tryAddListed(Stranded.Write write, long dueNanos) {
    Reserved known = highestNamed(write.key(), each -> each.isOnlyOf(write.version().writer()));
    Version version = known == null ? write.version() : write.version().orNewer(known.version);
    return tryAdd(write.key(), version, dueNanos, !write.soleWriter());
  }

  private boolean tryAdd(byte[] key, Version version, long dueNanos, boolean merged) {
    int bucket = bucketOf(key);
    Reserved latest = null;
    int ofKey = 0;
    for (Reserved each = buckets[bucket]; each != null; each = each.next) {
      if (!Arrays.equals(each.key, key)) {
        continue;
      }
      if (!merged && each.isOnlyOf(version.writer())) {
        each.set(version, dueNanos);
        return true;
      }
      latest = latest == null ? each : latest;
      ofKey++;
    }
    boolean hasRoom = heap.bytes + HEAP_BYTES_EACH + key.length <= mostBytes;
    if (latest != null && (merged || !hasRoom || ofKey >= MOST_OF_ONE_KEY)) {
      latest.merged = true;
      latest.set(version, dueNanos);
      return true;
    }
    if (hasRoom) {
      link(new Reserved(key, version, dueNanos, merged), bucket);
      count(key, 1);
      if (size > buckets.length) {
        List<Reserved> all = named();
        buckets = new Reserved[4 * buckets.length];
        all.forEach(each -> link(each, bucketOf(each.key)));
      }
    }
    return hasRoom;
  }

  private Version unnamed(byte[] key) {
    return !namesAll() && restKeys.mayHold(key) ? rest : Version.ABSENT;
  }

  private @Nullable Reserved highestNamed(byte[] key, Predicate<Reserved> counts) {
    Reserved highest = null;
    for (Reserved each = buckets[bucketOf(key)]; each != null; each = each.next) {
      boolean isHigher = highest == null || !highest.version.isAtLeast(each.version);
      highest = isHigher && counts.test(each) && Arrays.equals(each.key, key) ? each : highest;
    }
    return highest;
  }

  private Stream<Reserved> highestOfEachKey() {
    return named().stream().filter(each -> each.equals(highestNamed(each.key, _ -> true)));
  }

  private void link(Reserved reserved, int bucket) {
    reserved.next = buckets[bucket];
    buckets[bucket] = reserved;
  }

  private void unlink(int bucket, Predicate<Reserved> test) {
    Reserved kept = null;
    for (Reserved each = buckets[bucket]; each != null; each = each.next) {
      if (!test.test(each)) {
        kept = each;
        continue;
      }
      count(each.key, -1);
      if (kept == null) {
        buckets[bucket] = each.next;
      } else {
        kept.next = each.next;
      }
    }
    if (size == 0 && buckets.length > FEWEST_BUCKETS * MOST_OF_ONE_KEY) {
      buckets = new Reserved[FEWEST_BUCKETS];
    }
  }

  private int bucketOf(byte[] key) {
    return (int) KeyOrder.hash(key) & (buckets.length - 1);
  }

  private void count(byte[] key, int change) {
    size += change;
    heap.bytes += (long) change * (HEAP_BYTES_EACH + key.length);
    heap.indexBytes += (long) change * (INDEX_BYTES_EACH + key.length);
    encodedBytes += (long) change * (ENCODED_BYTES_EACH + key.length);
  }

  private void addToRest(Version version, KeyFilter keys) {
    restKeys = withRestKeys(keys);
    rest = bound(rest, version);
  }

  /** It keeps the higher step, which says that results of changes are among them. */
  private static Version bound(Version one, Version other) {
    Version newer = one.orNewer(other);
    return new Version(newer.counter(), newer.writer(), Math.max(one.step(), other.step()));
  }

  private KeyFilter withRestKeys(KeyFilter keys) {
    return namesAll() ? keys : keys.union(restKeys);
  }
}
