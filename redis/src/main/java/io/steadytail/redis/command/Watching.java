package io.steadytail.redis.command;

import io.steadytail.protocol.change.Watch;
import io.steadytail.protocol.map.Slots;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.WatchCall;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A connection's {@code WATCH}. Invariant: if one was refused or failed, no transaction runs. */
@SuppressWarnings("ByteBufferBackingArray") // Each wraps a whole key.
final class Watching {
  /** They stay in memory for as long as the connection, outside any budget. */
  private static final int MAX_KEYS = 256;

  private static final int MAX_KEY_BYTES = 32 << 10;

  private final SequencedSet<ByteBuffer> keys = new LinkedHashSet<>();
  private final Map<ByteBuffer, Watch> watches = new LinkedHashMap<>();
  private final boolean followsAFailure;
  private boolean reliedOn;
  private boolean overstretched;

  Watching(byte[] key, boolean followsAFailure) {
    keys.add(ByteBuffer.wrap(key));
    this.followsAFailure = followsAFailure;
  }

  /** As in Redis, a second watch of a key leaves the first in force. */
  Call plan(byte[][] further, boolean takesSeveral) {
    reliedOn = false;
    SequencedSet<ByteBuffer> all = new LinkedHashSet<>(keys);
    Arrays.stream(further).map(ByteBuffer::wrap).forEach(all::add);
    String refusal = refusalOf(all, takesSeveral);
    if (refusal != null) {
      overstretched = true;
      throw Rejected.unlikeRedis(refusal);
    }
    keys.addAll(all);
    return new WatchCall(
        further,
        found -> {
          found.forEach(watches::putIfAbsent);
          reliedOn = true;
        });
  }

  private static @Nullable String refusalOf(Set<ByteBuffer> all, boolean takesSeveral) {
    if (all.size() > 1 && !takesSeveral) {
      return "ERR WATCH takes one key: Steadytail has no " + Unsupported.SEVERAL_KEYS;
    } else if (all.stream().mapToInt(key -> Slots.of(key.array())).distinct().count() > 1) {
      return KeysCommands.CROSSSLOT;
    }
    return all.size() > MAX_KEYS
            || all.stream().mapToInt(ByteBuffer::remaining).sum() > MAX_KEY_BYTES
        ? "ERR a connection watches at most 256 keys, whose names take 32 KiB"
        : null;
  }

  Set<ByteBuffer> keys() {
    return keys;
  }

  boolean hasBegun() {
    return !watches.isEmpty();
  }

  /** Whether its client's last {@code WATCH} was answered with OK. */
  boolean isReliedOn() {
    return reliedOn;
  }

  /** Null if no transaction may run under it. */
  @Nullable Map<ByteBuffer, Watch> watches() {
    return followsAFailure || watches.size() < keys.size() ? null : watches;
  }

  /** Whether it was asked to cover keys that it can't. */
  boolean isOverstretched() {
    return overstretched;
  }
}
