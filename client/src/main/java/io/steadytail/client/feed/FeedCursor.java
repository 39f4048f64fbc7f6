package io.steadytail.client.feed;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.net.Wire;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.zip.CRC32C;

/**
 * Where a consumer is in the feed, in some or all partitions. It is immutable, and stays good
 * through restarts, moves, rebuilds and upgrades.
 */
public final class FeedCursor {
  private static final int FORMAT = 1;

  private final UUID cluster;
  private final byte[] prefix;
  private final SortedMap<Integer, Progress> byPartition;

  private FeedCursor(UUID cluster, byte[] prefix, SortedMap<Integer, Progress> byPartition) {
    this.cluster = cluster;
    this.prefix = prefix;
    this.byPartition = byPartition;
  }

  /**
   * Where a consumer with these options starts.
   *
   * @throws IllegalArgumentException if their cursor is of another cluster or prefix
   */
  public static FeedCursor start(ClusterMap map, FeedOptions options) {
    var start = new FeedCursor(map.clusterId(), options.prefix(), new TreeMap<>());
    FeedCursor saved = options.cursor() == null ? start : options.cursor();
    start.checkSameFeed(saved);
    int partitions = map.placements().size();
    if (options.shares() > partitions) {
      throw new IllegalArgumentException("there are only " + partitions + " partitions to share");
    }
    for (int partition = options.share(); partition < partitions; partition += options.shares()) {
      start.byPartition.put(partition, saved.of(partition));
    }
    return start;
  }

  public UUID cluster() {
    return cluster;
  }

  public Set<Integer> partitions() {
    return Collections.unmodifiableSet(byPartition.keySet());
  }

  /**
   * Every write that was acknowledged before this time, by the nodes' clocks, is behind the cursor.
   * It is empty while a partition is being listed.
   */
  public Optional<Instant> asOf() {
    return byPartition.values().stream().anyMatch(Progress::listing)
        ? Optional.empty()
        : byPartition.values().stream()
            .map(Progress::asOfMillis)
            .min(Long::compare)
            .map(Instant::ofEpochMilli);
  }

  /** The partitions whose keys have yet to be listed to the end. */
  public List<Integer> listing() {
    return partitions().stream().filter(partition -> of(partition).listing()).toList();
  }

  /** The part of it that covers some partitions. */
  public FeedCursor only(IntPredicate partitions) {
    var part = new TreeMap<>(byPartition);
    part.keySet().removeIf(partition -> !partitions.test(partition));
    return new FeedCursor(cluster, prefix, part);
  }

  /** Joins two parts. Where both cover a partition, the other counts. */
  public FeedCursor with(FeedCursor other) {
    checkSameFeed(other);
    var both = new TreeMap<>(byPartition);
    both.putAll(other.byPartition);
    return new FeedCursor(cluster, prefix, both);
  }

  /** Where a consumer is once it has taken these steps' events. */
  public FeedCursor after(List<FeedStep> steps) {
    var moved = new TreeMap<>(byPartition);
    steps.forEach(step -> moved.putAll(step.progress));
    return new FeedCursor(cluster, prefix, moved);
  }

  /** How far these steps take a consumer that has none of their events. */
  public FeedCursor upToEventsOf(List<FeedStep> steps) {
    var moved = new TreeMap<>(byPartition);
    Set<Integer> stopped = new HashSet<>();
    for (FeedStep step : steps) {
      step.events.forEach(event -> stopped.add(event.partition()));
      step.partitions().stream()
          .filter(partition -> !stopped.contains(partition))
          .forEach(partition -> moved.put(partition, step.progress.get(partition)));
    }
    return new FeedCursor(cluster, prefix, moved);
  }

  /** About 90 bytes for each partition. */
  public byte[] toBytes() {
    ByteBuf out = Unpooled.buffer().writeByte(FORMAT);
    out.writeLong(cluster.getMostSignificantBits()).writeLong(cluster.getLeastSignificantBits());
    Wire.writeKey(out, prefix);
    byPartition.forEach((partition, progress) -> progress.write(out.writeShort(partition)));
    return ByteBufUtil.getBytes(out.writeInt(checksum(out)));
  }

  /**
   * Reads what {@link #toBytes} wrote.
   *
   * @throws IllegalArgumentException if the bytes are anything else
   */
  public static FeedCursor fromBytes(byte[] bytes) {
    ByteBuf all = Unpooled.wrappedBuffer(bytes);
    ByteBuf in = all.readSlice(Math.max(0, bytes.length - Integer.BYTES));
    if (!in.isReadable() || all.readInt() != checksum(in)) {
      throw new IllegalArgumentException("the cursor is damaged, or is not one of the feed's");
    } else if (in.readByte() != FORMAT) {
      throw new IllegalArgumentException("the cursor needs a newer release");
    }
    var cursor =
        new FeedCursor(new UUID(in.readLong(), in.readLong()), Wire.readKey(in), new TreeMap<>());
    while (in.isReadable()) {
      cursor.byPartition.put(in.readUnsignedShort(), Progress.read(in));
    }
    return cursor;
  }

  /**
   * Checks that the two can stand in for each other.
   *
   * @throws IllegalArgumentException if they are of different clusters or prefixes
   */
  public void checkSameFeed(FeedCursor other) {
    if (!cluster.equals(other.cluster)) {
      throw new IllegalArgumentException("the cursor is from another cluster: " + other.cluster);
    } else if (!Arrays.equals(prefix, other.prefix)) {
      throw new IllegalArgumentException("the cursor was made for another prefix");
    }
  }

  Progress of(int partition) {
    return byPartition.getOrDefault(partition, Progress.NONE);
  }

  private static int checksum(ByteBuf bytes) {
    var crc = new CRC32C();
    crc.update(bytes.nioBuffer());
    return (int) crc.getValue();
  }
}
