package io.steadytail.replica.partition;

import io.steadytail.core.Version;
import io.steadytail.replica.peer.KeyFilter;
import io.steadytail.replica.peer.Stranded;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The highest reserved version of each of some keys. Those of a list that find no room are merged
 * into one that applies to more keys than theirs, so it can only overstate.
 */
final class ReservedVersions {
  private static final int HEAP_BYTES_PER_KEY = 200;
  private static final int ENCODED_BYTES_PER_KEY = 32;

  private final Heap heap;
  private final int mostBytes;
  private final Map<ByteBuffer, Reserved> byKey = new LinkedHashMap<>();
  private long encodedBytes;
  private @Nullable Reserved rest;
  private KeyFilter restKeys = KeyFilter.NONE;

  /** By {@code dueNanos}, its coordinator has given up. */
  record Reserved(Version version, long dueNanos) {
    Reserved with(@Nullable Reserved other) {
      return other == null
          ? this
          : new Reserved(
              version.orNewer(other.version),
              dueNanos - other.dueNanos > 0 ? dueNanos : other.dueNanos);
    }
  }

  /** What several of these take together. */
  static final class Heap {
    private long bytes;
  }

  ReservedVersions(Heap heap, int mostBytes) {
    this.heap = heap;
    this.mostBytes = mostBytes;
  }

  /** Returns false, and changes nothing, if the key is new and there is no room. */
  boolean tryAdd(byte[] key, Reserved reserved) {
    ByteBuffer name = ByteBuffer.wrap(key);
    Reserved before = byKey.get(name);
    if (before == null && heap.bytes + bytesOf(name) > mostBytes) {
      return false;
    }
    count(name, before == null ? 1 : 0);
    byKey.put(name, reserved.with(before));
    return true;
  }

  /** Whether a list of that size could name them all, with one more key. */
  boolean wouldFitIn(int listBytes, byte[] key) {
    return encodedBytes + ENCODED_BYTES_PER_KEY + key.length <= listBytes;
  }

  void addAll(Stranded stranded, long dueNanos) {
    List<byte[]> unnamed = new ArrayList<>();
    Version others = Version.ABSENT;
    for (Stranded.Write write : stranded.writes()) {
      if (!tryAdd(write.key(), new Reserved(write.version(), dueNanos))) {
        unnamed.add(write.key());
        others = others.orNewer(write.version());
      }
    }
    if (!unnamed.isEmpty()) {
      addToRest(new Reserved(others, dueNanos), KeyFilter.of(unnamed));
    }
    if (!stranded.rest().equals(Version.ABSENT)) {
      addToRest(new Reserved(stranded.rest(), dueNanos), stranded.restKeys());
    }
  }

  /** Whether it applies to more keys that it can't name than the list does. */
  boolean isVaguerThan(Stranded list) {
    return rest != null
        && (list.rest().equals(Version.ABSENT) || restKeys.bitsSet() > list.restKeys().bitsSet());
  }

  Version of(byte[] key) {
    Reserved own = byKey.isEmpty() ? null : byKey.get(ByteBuffer.wrap(key));
    Version ofRest = rest == null || !restKeys.mayHold(key) ? Version.ABSENT : rest.version;
    return own == null ? ofRest : own.version.orNewer(ofRest);
  }

  boolean isEmpty() {
    return byKey.isEmpty() && rest == null;
  }

  boolean namesAll() {
    return rest == null;
  }

  Stream<byte[]> keys() {
    return byKey.keySet().stream().map(ReservedVersions::keyOf);
  }

  Stream<Reserved> all() {
    return Stream.concat(byKey.values().stream(), Stream.ofNullable(rest));
  }

  void removeUpTo(byte[] key, Version version) {
    ByteBuffer name = ByteBuffer.wrap(key);
    Reserved reserved = byKey.get(name);
    if (reserved != null && version.isAtLeast(reserved.version)) {
      byKey.remove(name);
      count(name, -1);
    }
  }

  void removeUpTo(long counter) {
    removeKeys((_, version) -> version.counter() <= counter);
    rest = rest == null || rest.version.counter() <= counter ? null : rest;
  }

  void removeKeys(BiPredicate<byte[], Version> test) {
    for (var each = byKey.entrySet().iterator(); each.hasNext(); ) {
      var entry = each.next();
      if (test.test(keyOf(entry.getKey()), entry.getValue().version)) {
        count(entry.getKey(), -1);
        each.remove();
      }
    }
  }

  void forgetRest() {
    rest = null;
  }

  void clear() {
    removeUpTo(Long.MAX_VALUE);
  }

  /** Fits in about that many bytes, which must have room for a {@link KeyFilter}. */
  Stranded list(int mostBytes) {
    List<Stranded.Write> writes = new ArrayList<>();
    Version others = rest == null ? Version.ABSENT : rest.version;
    List<byte[]> unnamed = new ArrayList<>();

    long bytes = rest == null && encodedBytes <= mostBytes ? 0 : KeyFilter.BYTES;
    for (var entry : byKey.entrySet()) {
      bytes += encodedBytesOf(entry.getKey());
      if (bytes <= mostBytes) {
        writes.add(new Stranded.Write(keyOf(entry.getKey()), entry.getValue().version));
      } else {
        others = others.orNewer(entry.getValue().version);
        unnamed.add(keyOf(entry.getKey()));
      }
    }
    return new Stranded(writes, others, withRestKeys(KeyFilter.of(unnamed)));
  }

  private void count(ByteBuffer name, int keys) {
    heap.bytes += (long) keys * bytesOf(name);
    encodedBytes += (long) keys * encodedBytesOf(name);
  }

  private void addToRest(Reserved reserved, KeyFilter keys) {
    restKeys = withRestKeys(keys);
    rest = reserved.with(rest);
  }

  private KeyFilter withRestKeys(KeyFilter keys) {
    return rest == null ? keys : keys.union(restKeys);
  }

  private static int encodedBytesOf(ByteBuffer name) {
    return ENCODED_BYTES_PER_KEY + name.capacity();
  }

  @SuppressWarnings("ByteBufferBackingArray")
  private static byte[] keyOf(ByteBuffer name) {
    return name.array();
  }

  private static int bytesOf(ByteBuffer name) {
    return HEAP_BYTES_PER_KEY + name.capacity();
  }
}
