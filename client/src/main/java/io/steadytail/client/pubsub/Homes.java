package io.steadytail.client.pubsub;

import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.pubsub.Topic;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Which brokers serve a channel: those of the nodes that would hold a key of its name. Subscribers
 * tell all of them, so a publisher may use any, and nobody has to agree on one.
 *
 * <p>Processes hear of a move at different times. So subscribers stay with a node for a while after
 * it has left, and publishers wait as long before they prefer one that has come.
 *
 * @param previous the map at the last {@link #aged}
 * @param oldest the map at the one before
 */
record Homes(ClusterMap current, ClusterMap previous, ClusterMap oldest) {
  /** Stands for the partition of patterns, which every broker must know. */
  static final int EVERYWHERE = -1;

  Homes with(ClusterMap newer) {
    return new Homes(newer, previous, oldest);
  }

  Homes aged() {
    return new Homes(current, current, previous);
  }

  boolean isSettled() {
    return oldest.version() == current.version();
  }

  int partitionOf(Topic topic) {
    return topic.kind() == Topic.Kind.PATTERN ? EVERYWHERE : current.partitionOf(topic.name());
  }

  List<Endpoint> forSubscribers(int partition) {
    return endpoints(
        Stream.of(current, previous, oldest)
            .flatMap(
                map ->
                    partition == EVERYWHERE
                        ? map.members().keySet().stream()
                        : map.placements().get(partition).holders().stream()));
  }

  /** The members that are not leaving, in an order that spreads the partitions over them. */
  List<Endpoint> forPublishers(int partition) {
    Placement placement = current.placements().get(partition);
    List<Integer> members = new ArrayList<>(placement.members());
    Collections.rotate(members, partition);
    return endpoints(members.stream().filter(id -> id != placement.leaver()));
  }

  /** Whether subscribers have had time to learn that the node serves the partition. */
  boolean isKnown(int partition, Endpoint broker) {
    return endpoints(oldest.placements().get(partition).holders().stream()).contains(broker);
  }

  private List<Endpoint> endpoints(Stream<Integer> nodes) {
    return nodes
        .distinct()
        .map(current::member)
        .filter(Objects::nonNull)
        .filter(node -> node.status() != Member.Status.REMOVED && !node.isStandIn())
        .map(node -> new Endpoint(node.host(), node.port(), Endpoint.BROKER, node.name()))
        .toList();
  }
}
