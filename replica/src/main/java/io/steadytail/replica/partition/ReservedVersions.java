package io.steadytail.replica.partition;

import io.steadytail.core.Version;
import io.steadytail.replica.partition.Reservations.Budget;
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
 * that applies to every key, so it can only overstate.
 */
final class ReservedVersions {
  private static final int HEAP_BYTES_PER_KEY = 200;
  private static final int ENCODED_BYTES_PER_KEY = 32;

  private final Budget budget;
  private final Map<ByteBuffer, Reserved> byKey = new LinkedHashMap<>();
  private @Nullable Reserved rest;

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
      rest = reserved.with(rest);
    } else {
      budget.bytesLeft -= before == null ? bytesOf(name) : 0;
      byKey.put(name, reserved.with(before));
    }
  }

  void addAll(Stranded stranded, long dueNanos) {
    stranded.writes().forEach(write -> add(write.key(), new Reserved(write.version(), dueNanos)));
    if (!stranded.rest().equals(Version.ABSENT)) {
      rest = new Reserved(stranded.rest(), dueNanos).with(rest);
    }
  }

  Version of(byte[] key) {
    Reserved own = byKey.isEmpty() ? null : byKey.get(ByteBuffer.wrap(key));
    Version ofAll = rest == null ? Version.ABSENT : rest.version;
    return own == null ? ofAll : own.version.orNewer(ofAll);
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

  /** Names as many keys as about that many bytes hold. */
  Stranded list(int mostBytes) {
    List<Stranded.Write> writes = new ArrayList<>();
    Version others = rest == null ? Version.ABSENT : rest.version;
    long bytes = 0;
    for (var entry : byKey.entrySet()) {
      bytes += ENCODED_BYTES_PER_KEY + entry.getKey().capacity();
      if (bytes <= mostBytes) {
        writes.add(new Stranded.Write(keyOf(entry.getKey()), entry.getValue().version));
      } else {
        others = others.orNewer(entry.getValue().version);
      }
    }
    return new Stranded(writes, others);
  }

  @SuppressWarnings("ByteBufferBackingArray")
  private static byte[] keyOf(ByteBuffer name) {
    return name.array();
  }

  private static int bytesOf(ByteBuffer name) {
    return HEAP_BYTES_PER_KEY + name.capacity();
  }
}
