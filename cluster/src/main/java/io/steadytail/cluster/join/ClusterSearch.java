package io.steadytail.cluster.join;

import io.steadytail.cluster.wire.Control;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.SeedPoll;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cluster that a node with an empty folder should ask to join, by the rule that clients
 * use. Merely asking another would make the node a member there. A name rules out the clusters that
 * lack it. The rule still chooses among those that have none, or that were given the same one.
 *
 * <p>Most of the seeds may be stale, and the node's own cluster silent. So a cluster that doesn't
 * list the node yet must leave no seed that could be in another.
 */
final class ClusterSearch implements SeedPoll.Verdict {
  private final Loop loop;
  private final Network network;
  private final Member self;
  private final List<Endpoint> seeds;
  private final ClusterName name;
  private final Consumer<ClusterMap> whenFound;

  /** What the seeds that gave no map have said of themselves. */
  private final Map<Endpoint, Control.Description> described = new HashMap<>();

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
    described.clear();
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

  /**
   * The cluster that it has found. Or else the only one that its seeds are in or lead to, unless a
   * silent seed could be in another.
   */
  @Nullable UUID leadsTo() {
    SeedPoll asked = poll;
    if (found != null || asked == null) {
      return found;
    }
    List<ClusterMap> maps = asked.candidates();
    Set<UUID> heardOf = new HashSet<>();
    maps.forEach(map -> heardOf.add(map.clusterId()));
    for (Endpoint seed : seeds) {
      if (asked.hasMapFrom(seed) || isSelf(seed)) {
        continue;
      }
      Control.Description said = described.get(seed);
      if (said != null) {
        Optional.ofNullable(clusterOf(said)).ifPresent(heardOf::add);
      } else if (maps.stream().noneMatch(map -> lists(map, seed))) {
        return null;
      }
    }
    return heardOf.size() == 1 ? heardOf.iterator().next() : null;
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
    return listsSelf(map) || (poll != null && poll.seedsIn(map.clusterId()).size() >= 2);
  }

  /** A dead member's address may have passed to the node's own cluster. */
  @Override
  public boolean awaitsEverySeed(ClusterMap map) {
    return !listsSelf(map);
  }

  @Override
  public @Nullable String objectionTo(ClusterMap map, List<Endpoint> others) {
    List<String> unsure =
        others.stream().filter(seed -> mayBeInAnother(seed, map)).map(Endpoint::address).toList();
    return unsure.isEmpty() || listsSelf(map) || !name.allows(map, self)
        ? null
        : ("the seeds lead to the cluster %s, but the node at %s is in another, has yet to find this one, or is silent and not listed."
                + " Start what should run there, or leave only this node's cluster in its 'seeds'")
            .formatted(map.clusterId(), String.join(", ", unsure));
  }

  @Override
  public void ask(Link seed) {
    seed.send(new Control.Describe());
  }

  @Override
  public void hear(Endpoint seed, Message answer) {
    if (answer instanceof Control.Description description) {
      described.put(seed, description);
    }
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

  private boolean listsSelf(ClusterMap map) {
    Member listed = map.named(self.name());
    return listed != null && listed.isPlacedLike(self);
  }

  /** The map's word counts only for a seed that has not given its own. */
  private boolean mayBeInAnother(Endpoint seed, ClusterMap map) {
    if (poll != null && poll.hasMapFrom(seed)) {
      return true;
    }
    Control.Description said = described.get(seed);
    return !isSelf(seed)
        && (said == null ? !lists(map, seed) : !map.clusterId().equals(clusterOf(said)));
  }

  /** One that is in no cluster may be a member of any, on a new disk. */
  private static @Nullable UUID clusterOf(Control.Description said) {
    return said.clusterId() == null ? said.leadsTo() : said.clusterId();
  }

  private boolean isSelf(Endpoint seed) {
    Control.Description said = described.get(seed);
    return self.address().equals(said == null ? seed.address() : said.self().address());
  }

  private static boolean lists(ClusterMap map, Endpoint seed) {
    return map.members().values().stream().map(Member::address).anyMatch(seed.address()::equals);
  }
}
