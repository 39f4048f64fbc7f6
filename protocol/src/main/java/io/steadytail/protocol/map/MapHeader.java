package io.steadytail.protocol.map;

import io.steadytail.protocol.proto.MapProto;
import java.util.Arrays;

/**
 * What a map says of the cluster as a whole. It wraps its Protobuf message, so that the fields of a
 * later release survive every copy, and count in the digest.
 */
public record MapHeader(MapProto.MapHeader fields) {
  public static final MapHeader EMPTY = new MapHeader(MapProto.MapHeader.getDefaultInstance());

  /** The {@link #margin} of a map whose earlier sets of members can grant no more leases. */
  public static final int SETTLED = Integer.MAX_VALUE;

  /** Which messages, rules and formats are on. A map from before there were any has the first. */
  public int clusterVersion() {
    return Math.max(1, fields.getClusterVersion());
  }

  /** Empty if the cluster has none. Once set, it never changes. */
  public String name() {
    return fields.getName();
  }

  /** How many times an operator has accepted a loss. */
  public int losses() {
    return fields.getLosses();
  }

  /** The random number by which the last such command knows that it has been counted. */
  public long lastLossToken() {
    return fields.getLastLossToken();
  }

  public MapHeader countingLoss(long token) {
    return new MapHeader(
        fields.toBuilder().setLosses(losses() + 1).setLastLossToken(token).build());
  }

  public MapHeader withName(String name) {
    return new MapHeader(fields.toBuilder().setName(name).build());
  }

  public MapHeader withClusterVersion(int version) {
    return new MapHeader(fields.toBuilder().setClusterVersion(version).build());
  }

  /**
   * How many members may have missed the last changes of members, before they and the nodes that
   * were given up could be a majority of an earlier map (R13). If it is negative, those that were
   * given up could be by themselves.
   */
  public int margin() {
    return fields.hasMargin() ? fields.getMargin() : SETTLED;
  }

  public MapHeader withMargin(int margin) {
    var next = fields.toBuilder();
    return new MapHeader((margin == SETTLED ? next.clearMargin() : next.setMargin(margin)).build());
  }

  /** Protobuf's own differs between processes, which would keep a simulation from replaying. */
  @Override
  public int hashCode() {
    return Arrays.hashCode(fields.toByteArray());
  }
}
