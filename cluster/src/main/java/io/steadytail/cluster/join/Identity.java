package io.steadytail.cluster.join;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.DiskNumber;
import io.steadytail.protocol.map.Member;
import java.util.Objects;

/**
 * Whose folder this is, with the last map that it saw, which names the cluster.
 *
 * @param disk its {@link DiskNumber}. Older formats lack it, and so have the first
 * @param knownDisk the highest of the node's disk numbers that it has heard of, map or no map
 */
public record Identity(
    int id,
    String name,
    ClusterMap map,
    @JsonSetter(nulls = Nulls.AS_EMPTY) long disk,
    @JsonSetter(nulls = Nulls.AS_EMPTY) long knownDisk) {
  public Identity withMap(ClusterMap newer) {
    return new Identity(id, name, newer, disk, knownDisk);
  }

  public Identity withDisk(long number) {
    return new Identity(id, name, map, number, knownDisk);
  }

  /** That of a folder which must be given a number anew. */
  Identity withoutNumber() {
    return knowingOf(disk).withDisk(DiskNumber.NONE);
  }

  /** A map that has forgotten this node doesn't do: replicas can't run without a place in it. */
  public boolean mayAdopt(ClusterMap other) {
    Member listed = other.member(id);
    return other.clusterId().equals(map.clusterId())
        && other.version() > map.version()
        && (other.named(name) != null || (listed != null && !listed.isStandIn()));
  }

  public Identity knowingOf(long number) {
    return new Identity(id, name, map, disk, Math.max(knownDisk, number));
  }

  public long latestDisk() {
    return Math.max(Math.max(disk, knownDisk), member().disk());
  }

  /** Whether it has a number, and knows of none higher. */
  public boolean hasLatestDisk() {
    return disk == latestDisk();
  }

  public Member member() {
    return Objects.requireNonNull(map.member(id));
  }

  /** A map that had forgotten the node may have given its id or its name to another. */
  public boolean isListed() {
    Member member = map.member(id);
    return member != null && member.name().equals(name);
  }

  public boolean isRemoved() {
    return !isListed() || map.isRemoved(id);
  }
}
