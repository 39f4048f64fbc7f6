package io.steadytail.cluster;

import io.steadytail.cluster.join.ClusterName;
import io.steadytail.cluster.lease.LeaseTerms;
import io.steadytail.protocol.map.ClusterMap;
import java.time.Duration;

/**
 * Which cluster a node is in, and the pace of membership. Safety depends only on the lease.
 *
 * @param partitions how many a cluster that this node founds gets; a power of two
 * @param replaceAfter how long a node is silent before others take over its partitions
 * @param movesPerNode how many partitions one node receives at a time
 */
public record ClusterSettings(
    ClusterName name, int partitions, Duration replaceAfter, int movesPerNode, LeaseTerms lease) {
  public static ClusterSettings defaults() {
    return new ClusterSettings(
        ClusterName.NONE,
        ClusterMap.DEFAULT_PARTITIONS,
        Duration.ofMinutes(15),
        512,
        LeaseTerms.defaults());
  }

  public ClusterSettings withName(ClusterName newName) {
    return new ClusterSettings(newName, partitions, replaceAfter, movesPerNode, lease);
  }

  public ClusterSettings withPartitions(int count) {
    return new ClusterSettings(name, count, replaceAfter, movesPerNode, lease);
  }

  public ClusterSettings withReplaceAfter(Duration silence) {
    return new ClusterSettings(name, partitions, silence, movesPerNode, lease);
  }

  public ClusterSettings withLease(LeaseTerms terms) {
    return new ClusterSettings(name, partitions, replaceAfter, movesPerNode, terms);
  }
}
