package io.steadytail.protocol.map;

import com.google.protobuf.MessageLite;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * An immutable view of the cluster.
 *
 * @param version rises with every change
 * @param members by id, removed ones included
 * @param placements by partition; their number is a power of two, fixed at creation
 */
public record ClusterMap(
    UUID clusterId,
    long version,
    SortedMap<Integer, Member> members,
    List<Placement> placements,
    MapHeader header) {
  /** Enough to spread 1,000 nodes within a fifth of the mean. */
  public static final int DEFAULT_PARTITIONS = 2048;

  /** A map with an empty header. To change a map, use the methods that keep its header. */
  public ClusterMap(
      UUID clusterId,
      long version,
      SortedMap<Integer, Member> members,
      List<Placement> placements) {
    this(clusterId, version, members, placements, MapHeader.EMPTY);
  }

  public ClusterMap withVersion(long newVersion) {
    return new ClusterMap(clusterId, newVersion, members, placements, header);
  }

  public ClusterMap withPlacements(List<Placement> newPlacements) {
    return new ClusterMap(clusterId, version, members, newPlacements, header);
  }

  public ClusterMap withHeader(MapHeader newHeader) {
    return new ClusterMap(clusterId, version, members, placements, newHeader);
  }

  /** Empty if the cluster has none. */
  public String name() {
    return header.name();
  }

  public int clusterVersion() {
    return header.clusterVersion();
  }

  public int partitionOf(byte[] key) {
    return Slots.of(key) * placements.size() / Slots.COUNT;
  }

  /** Tells apart two maps to which a fork gave one version. It is the same in every process. */
  public long digest() {
    long hash = Placement.mix(clusterId.hashCode(), version);
    for (Member member : members.values()) {
      hash =
          Placement.mix(
              hash,
              Objects.hash(
                  member.id(),
                  member.name(),
                  member.zone(),
                  member.address(),
                  member.shards(),
                  member.status().name()));
      hash = mix(hash, member.traits().fields());
    }
    for (Placement placement : placements) {
      hash = Placement.mix(hash, placement.fingerprint());
    }
    return mix(hash, header.fields());
  }

  /** Empty fields add nothing, since the Raft logs of releases without them hold digests. */
  private static long mix(long hash, MessageLite fields) {
    long mixed = hash;
    for (byte each : fields.toByteArray()) {
      mixed = Placement.mix(mixed, each);
    }
    return mixed;
  }

  /** Null if the node joined after this view was made. */
  public @Nullable Member member(int id) {
    return members.get(id);
  }

  /** The member with a name, which is never given to another node. */
  public @Nullable Member named(String name) {
    return members.values().stream().filter(m -> m.name().equals(name)).findFirst().orElse(null);
  }

  /** The members that have not been removed, by id. */
  public List<Member> present() {
    return members.values().stream().filter(m -> m.status() != Member.Status.REMOVED).toList();
  }

  public boolean isRemoved(int id) {
    Member member = members.get(id);
    return member != null && member.status() == Member.Status.REMOVED;
  }
}
