package io.steadytail.replica.catchup;

import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.PartitionState;
import io.steadytail.replica.peer.Fence;
import io.steadytail.replica.peer.Fitness;
import io.steadytail.replica.peer.Participation;
import io.steadytail.replica.peer.Peer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * All that {@link Recovery} may know of a replica at one moment, apart from its peers' answers.
 *
 * @param reserved the highest term that a holder may be about to open
 * @param purged the era of the last purge that it knows of
 * @param bad its disk is known bad
 * @param unconfirmed as in a standing
 * @param forcedMark as in a standing
 * @param participation as in a standing
 * @param proxyHolder the life of the process that it has left a proxy, until it has caught up
 * @param well it has room, and can store
 * @param links to everyone whom a new term must reach. Removed nodes are not among them
 * @param accepted the nodes whose loss an operator has accepted
 */
record Situation(
    int self,
    Placement placement,
    Fence fence,
    int reserved,
    int purged,
    boolean bad,
    @Nullable Fence unconfirmed,
    long forcedMark,
    Participation participation,
    @Nullable Long proxyHolder,
    Age age,
    boolean well,
    Members members,
    Map<Integer, Link> links,
    Set<Integer> accepted) {

  /** How much of a past this process has in the partition. */
  enum Age {
    /** It made the copy, so no earlier process can have voted. */
    FOUNDER,
    /** It has yet to choose its first fence. */
    NEW,
    ESTABLISHED
  }

  /**
   * How sure it is that no other nodes hold the partition (R11).
   *
   * @param known holders have handed it to these members, and the map names no later ones
   * @param canvassed every node has been asked, which an accepted loss needs
   * @param unheard those whose answers it waits for
   */
  record Members(boolean known, boolean canvassed, List<Integer> unheard) {}

  /** What pings say of a peer. It only steers: no peer's disk is judged by it. */
  record Link(boolean reachable, boolean well, boolean stepsAside, boolean longSilent) {
    static final Link DOWN = new Link(false, false, false, false);
  }

  static Situation of(Partition partition, Set<Integer> accepted) {
    PartitionState state = partition.state;
    Map<Integer, Link> links = new TreeMap<>();
    partition.othersToFence().forEach(node -> links.put(node, linkTo(node, partition)));
    return new Situation(
        partition.shard.self(),
        state.placement(),
        state.fence(),
        state.reserved(),
        state.eras().purged(),
        state.isBad(),
        state.votes().unconfirmed(),
        state.forcedMark(),
        state.votes().participation(),
        state.votes().proxyHolder(),
        ageOf(partition),
        partition.shard.peers().ownFitness() == Fitness.WELL,
        new Members(
            state.tenure().isRatified() && !state.doubt().ofMembers,
            state.doubt().hasNoRivals(),
            state.doubt().unheard),
        links,
        accepted);
  }

  /** As it would be if that node were removed. */
  Situation without(int node) {
    Map<Integer, Link> others = new TreeMap<>(links);
    others.remove(node);
    return new Situation(
        self,
        placement,
        fence,
        reserved,
        purged,
        bad,
        unconfirmed,
        forcedMark,
        participation,
        proxyHolder,
        age,
        well,
        members,
        others,
        accepted);
  }

  boolean isNewcomer() {
    return placement.newcomer() == self;
  }

  /** Whether a node is one of the other members. Newcomers are never pulled from. */
  boolean isSource(int node) {
    return node != self && placement.members().contains(node);
  }

  boolean isRemoved(int holder) {
    return holder != self && !links.containsKey(holder);
  }

  Link link(int node) {
    return links.getOrDefault(node, Link.DOWN);
  }

  private static Age ageOf(Partition partition) {
    if (partition.incarnation.isFounder()) {
      return Age.FOUNDER;
    }
    return partition.incarnation.isEstablished() ? Age.ESTABLISHED : Age.NEW;
  }

  private static Link linkTo(int node, Partition partition) {
    Peer peer = partition.peer(node);
    return peer == null
        ? Link.DOWN
        : new Link(
            peer.isReachable(),
            peer.isWell(),
            peer.stepsAside(),
            partition.incarnation.isLongSilent(node));
  }
}
