package io.steadytail.faults.load;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import redis.clients.jedis.HostAndPort;

/** The shards' ports of the nodes that clients are told to use. */
record ShardPorts(Supplier<List<String>> nodes, int step) {
  /** The port of some node's first shard. */
  String anySeed() {
    List<String> choices = nodes.get();
    var node = HostAndPort.from(choices.get(ThreadLocalRandom.current().nextInt(choices.size())));
    return node.getHost() + ":" + (node.getPort() + step);
  }

  boolean isPublished(String address) {
    var shard = HostAndPort.from(address);
    return nodes.get().stream()
        .map(HostAndPort::from)
        .anyMatch(
            node ->
                node.getHost().equals(shard.getHost())
                    && (shard.getPort() - node.getPort()) % step == 0);
  }
}
