package io.steadytail.replica.partition;

import io.steadytail.core.Version;
import io.steadytail.replica.partition.Reservations.Budget;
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
 * The highest reserved version of each of some keys. Those that find no room are merged into one
 * that applies to more keys than theirs, so it can only overstate.
 */
final class ReservedVersions {
  private static final int HEAP_BYTES_PER_KEY = 200;
  private static final int ENCODED_BYTES_PER_KEY = 32;

  private final Budget budget;
  private final Map<ByteBuffer, Reserved> byKey = new LinkedHashMap<>();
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

  ReservedVersions(Budget budget) {
    this.budget = budget;
  }

  void add(byte[] key, Reserved reserved) {
    ByteBuffer name = ByteBuffer.wrap(key);
    Reserved before = byKey.get(name);
    if (before == null && budget.bytesLeft < bytesOf(name)) {
      addToRest(reserved, KeyFilter.ALL);
    } else {
      budget.bytesLeft -= before == null ? bytesOf(name) : 0;
      byKey.put(name, reserved.with(before));
    }
  }

  void addAll(Stranded stranded, long dueNanos) {
    stranded.writes().forEach(write -> add(write.key(), new Reserved(write.version(), dueNanos)));
    if (!stranded.rest().equals(Version.ABSENT)) {
      addToRest(new Reserved(stranded.rest(), dueNanos), stranded.restKeys());
    }
  }

  Version of(byte[] key) {
    Reserved own = byKey.isEmpty() ? null : byKey.get(ByteBuffer.wrap(key));
    Version ofRest = rest == null || !restKeys.mayHold(key) ? Version.ABSENT : rest.version;
    return own == null ? ofRest : own.version.orNewer(ofRest);
  }

  boolean isEmpty() {
    return byKey.isEmpty() && rest == null;
  }

  Stream<Reserved> all() {
    return Stream.concat(byKey.values().stream(), Stream.ofNullable(rest));
  }

  void removeUpTo(byte[] key, Version version) {
    ByteBuffer name = ByteBuffer.wrap(key);
    Reserved reserved = byKey.get(name);
    if (reserved != null && version.isAtLeast(reserved.version)) {
      byKey.remove(name);
      budget.bytesLeft += bytesOf(name);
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
        budget.bytesLeft += bytesOf(entry.getKey());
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
    long allBytes = byKey.keySet().stream().mapToLong(ReservedVersions::encodedBytesOf).sum();
    long bytes = rest == null && allBytes <= mostBytes ? 0 : KeyFilter.BYTES;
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
