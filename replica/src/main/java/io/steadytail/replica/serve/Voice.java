package io.steadytail.replica.serve;

import io.steadytail.core.Item;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.engine.Entry;
import io.steadytail.protocol.quorum.Load;
import io.steadytail.protocol.quorum.LoadMeter;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Held.Role;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.protocol.quorum.Time;
import io.steadytail.replica.partition.AgreedTime;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import org.jspecify.annotations.Nullable;

/**
 * Words a shard's votes. A batch of them shares one reading of the clock and one {@link Load},
 * which would otherwise cost as much as the lookup.
 */
final class Voice {
  final LoadMeter meter;

  private final ShardContext shard;
  private long nowNanos;
  private @Nullable Load load;
  private @Nullable AgreedTime timeSource;
  private Time lastTime = Time.UNKNOWN;

  Voice(ShardContext shard, LoadMeter meter) {
    this.shard = shard;
    this.meter = meter;
  }

  /** Call it before a batch, and after any wait. */
  void readClock() {
    nowNanos = shard.now();
    load = null;
    timeSource = null;
    shard.peers().readOwnClock(nowNanos); // Only that shows a suspension.
    shard.peers().lease().check(shard.peers().ownClock().readMillis());
  }

  long nowNanos() {
    return nowNanos;
  }

  /** See {@link AgreedTime#shownAt}. */
  Time timeOf(Partition partition) {
    if (timeSource == null || !timeSource.speaksFor(partition.time, nowNanos)) {
      timeSource = partition.time;
      lastTime = timeSource.shownAt(nowNanos);
    }
    return lastTime;
  }

  Reply.Held held(
      long id, Stamp stamp, @Nullable Entry entry, byte @Nullable [] value, Role role, Time time) {
    return held(id, stamp, entry, value, role, 0, Version.ABSENT, time);
  }

  /** For a write's first step, which must also learn what others have reserved (R1). */
  Reply.Held heldToWrite(
      Request.Read read, Partition partition, @Nullable Entry entry, Version proposed, Time time) {
    if (!proposed.equals(Version.ABSENT)) {
      long below = proposed.counter() - 1;
      return held(read.id(), partition.stamp(), entry, null, Role.VOTER, below, proposed, time);
    }
    long floor = Math.max(partition.floor(), partition.reservations.highest());
    Version reserved = partition.reservations.above(read.key(), entry);
    return held(read.id(), partition.stamp(), entry, null, Role.VOTER, floor, reserved, time);
  }

  private Reply.Held held(
      long id,
      Stamp stamp,
      @Nullable Entry entry,
      byte @Nullable [] value,
      Role role,
      long floor,
      Version reserved,
      Time time) {
    if (load == null) {
      load =
          meter.load(
              shard.pacer().lagMicros(),
              shard.pacer().dropsHedges(),
              shard.loop().keepsUp(),
              nowNanos);
    }
    return new Reply.Held(
        id,
        stamp,
        entry == null ? Version.ABSENT : entry.version(),
        entry == null ? Item.NEVER : entry.expiresAtMillis(),
        entry == null ? Entry.TOMBSTONE : entry.valueBytes(),
        value,
        role,
        floor,
        reserved,
        time,
        load,
        entry == null ? ValueType.STRING : value == null ? entry.type().packed() : entry.type());
  }
}
