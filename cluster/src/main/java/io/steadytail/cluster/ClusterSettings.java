package io.steadytail.cluster;

import io.steadytail.protocol.map.ClusterMap;
import java.time.Duration;

/**
 * The pace of membership. Safety depends on none of these.
 *
 * @param partitions how many a cluster that this node founds gets; a power of two
 * @param replaceAfter how long a node is silent before others take over its partitions
 * @param movesPerNode how many partitions one node receives at a time
 */
public record ClusterSettings(int partitions, Duration replaceAfter, int movesPerNode) {
  public static ClusterSettings defaults() {
    return new ClusterSettings(ClusterMap.DEFAULT_PARTITIONS, Duration.ofMinutes(15), 64);
  }

  public ClusterSettings withPartitions(int count) {
    return new ClusterSettings(count, replaceAfter, movesPerNode);
  }

  public ClusterSettings withReplaceAfter(Duration silence) {
    return new ClusterSettings(partitions, silence, movesPerNode);
  }
}
