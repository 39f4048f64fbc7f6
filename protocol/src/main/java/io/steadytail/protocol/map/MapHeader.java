package io.steadytail.protocol.map;

import io.steadytail.protocol.proto.MapProto;

/**
 * What a map says of the cluster as a whole. It wraps its Protobuf message, so that the fields of a
 * later release survive every copy, and count in the digest.
 */
public record MapHeader(MapProto.MapHeader fields) {
  public static final MapHeader EMPTY = new MapHeader(MapProto.MapHeader.getDefaultInstance());

  /** Which messages, rules and formats are on. A map from before there were any has the first. */
  public int clusterVersion() {
    return Math.max(1, fields.getClusterVersion());
  }

  /** Empty if the cluster has none. Once set, it never changes. */
  public String name() {
    return fields.getName();
  }

  public MapHeader withName(String name) {
    return new MapHeader(fields.toBuilder().setName(name).build());
  }

  public MapHeader withClusterVersion(int version) {
    return new MapHeader(fields.toBuilder().setClusterVersion(version).build());
  }
}
