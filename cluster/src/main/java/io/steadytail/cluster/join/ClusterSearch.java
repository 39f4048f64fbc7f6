package io.steadytail.cluster.join;

import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.SeedPoll;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Network;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cluster that a node with an empty folder should ask to join, by the rule that clients
 * use. Merely asking another would make the node a member there. A name rules out the clusters that
 * lack it. The rule still chooses among those that have none, or that were given the same one.
 */
final class ClusterSearch implements SeedPoll.Verdict {
  private final Loop loop;
  private final Network network;
  private final Member self;
  private final List<Endpoint> seeds;
  private final ClusterName name;
  private final Consumer<ClusterMap> whenFound;
  private @Nullable SeedPoll poll;
  private @Nullable UUID found;
  private @Nullable String doubt;

  ClusterSearch(
      Loop loop,
      Network network,
      Member self,
      List<Endpoint> seeds,
      ClusterName name,
      Consumer<ClusterMap> whenFound) {
    this.loop = loop;
    this.network = network;
    this.self = self;
    this.seeds = seeds;
    this.name = name;
    this.whenFound = whenFound;
  }

  /** Forgets the answers so far, since seeds come, go and change hands. */
  void restart() {
    end();
    found = null;
    poll = new SeedPoll(loop, network.anonymous(), seeds, this);
  }

  void end() {
    if (poll != null) {
      poll.close();
    }
  }

  boolean hasFound(UUID cluster) {
    return cluster.equals(found);
  }

  /** Those that have answered for the cluster. None until it is found. */
  List<Endpoint> seedsToAsk() {
    return poll == null || found == null ? List.of() : poll.seedsIn(found);
  }

  /** Why the answers last didn't do, if there were any. */
  @Nullable String doubt() {
    return doubt;
  }

  @Override
  public boolean rulesOut(ClusterMap map) {
    return name.isGiven() && !name.allows(map, self);
  }

  /** Clients can ask for more, but a node's other seeds may all be waiting to join, as it is. */
  @Override
  public boolean recognises(ClusterMap map) {
    Member listed = map.named(self.name());
    return (listed != null && listed.isPlacedLike(self))
        || (poll != null && poll.seedsIn(map.clusterId()).size() >= 2);
  }

  @Override
  public void settled(ClusterMap map) {
    found = map.clusterId();
    doubt = null;
    whenFound.accept(map);
  }

  @Override
  public void unsettled(@Nullable String why) {
    doubt = why;
  }
}
