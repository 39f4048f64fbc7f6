package io.steadytail.cluster.wire;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.microraft.model.message.RaftMessage;
import io.steadytail.cluster.join.ClusterName;
import io.steadytail.cluster.lease.LeaseReport;
import io.steadytail.engine.Trouble;
import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Rights;
import io.steadytail.replica.Contact;
import io.steadytail.replica.Inventory;
import io.steadytail.replica.ShardStatus;
import io.steadytail.replica.Shortage;
import io.steadytail.replica.peer.AcceptedLoss;
import java.util.List;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** What nodes and operators say on the control lane. Every request may be repeated. */
public sealed interface Control extends Message {
  /** What the sender must be allowed. */
  default Rights needs() {
    return switch (this) {
      case AskReport _ -> Rights.READ;
      case Describe _,
          Charter _,
          Remove _,
          Drain _,
          CountLoss _,
          AcceptLoss _,
          Discard _,
          AskCopies _,
          Recall _ ->
          Rights.ADMIN;
      case Pledge _ -> Rights.ADMIN;
      case Raise raise when !raise.restores() -> Rights.ADMIN;
      default -> Rights.NODE;
    };
  }

  /** Answered by {@link Description}, even before the node is in a cluster. */
  record Describe() implements Control {}

  /**
   * Who a node is.
   *
   * @param cluster its folder's name for it, or else that of its settings
   * @param token random, new at each start, and spent when the node takes a seat
   * @param seat the one that it holds now
   * @param admitted whether it has passed its own checks, and runs as a member
   * @param led whether it has lately heard from a leader
   * @param partitions how many its settings give a new cluster
   * @param leadsTo while it is in no cluster, the only one that its seeds can be in. Release 0.4.0
   *     gives none
   */
  record Description(
      Member self,
      @JsonSetter(nulls = Nulls.SET) @Nullable UUID clusterId,
      ClusterName cluster,
      long token,
      @JsonSetter(nulls = Nulls.SET) @Nullable Seat seat,
      boolean admitted,
      boolean led,
      int partitions,
      @JsonSetter(nulls = Nulls.SET) @Nullable UUID leadsTo)
      implements Control {}

  /** Answered by {@link Life}, if the folder is in a cluster. */
  record AskLife(@JsonSetter(nulls = Nulls.SET) @Nullable String aboutClient) implements Control {}

  /**
   * Which process this is.
   *
   * @param life random, and the same for as long as it runs
   * @param client null unless one was asked about, and from release 0.4.0
   */
  record Life(
      UUID clusterId, long life, @JsonSetter(nulls = Nulls.SET) @Nullable ClientPorts client)
      implements Control {}

  /**
   * The ports of a process that a Redis client is connected to, as the Redis front numbers them.
   */
  record ClientPorts(String client, List<Integer> ports) {}

  /** Asks to be let in, or to change address. Answered by {@link Charter} or {@link Refusal}. */
  record Hello(Member self, ClusterName cluster, long token, boolean relayed) implements Control {}

  /**
   * Asks the leader to list a node with a higher disk number. The map shows whether it did.
   *
   * @param life as in the asker's {@link Life}
   */
  record AskNumber(int node, long disk, long life, boolean relayed) implements Control {
    public AskNumber forLeader() {
      return new AskNumber(node, disk, life, true);
    }
  }

  /** Tells the leader of a cluster without a name what a node's settings call it. */
  record ProposeName(int node, String name) implements Control {}

  /**
   * A map for a node to start from. Answered by {@link Description}.
   *
   * @param founders the tokens of the processes whose empty disks count as good
   * @param seats the first seats, if this is the first map of a generation
   */
  record Charter(ClusterMap map, NavigableSet<Long> founders, List<Seat> seats) implements Control {
    public boolean isFirstOfGeneration() {
      return !seats.isEmpty();
    }
  }

  /** Why a request is refused. */
  record Refusal(String reason, Kind kind) implements Control {
    /** Whether asking again can help. */
    public enum Kind {
      PASSING,
      FORBIDDEN,
      REMOVED,
      REPLACED
    }
  }

  /** Asks a node to answer for itself and to call the nodes below it. */
  record Roll(UUID clusterId, long round, List<Integer> below, Outlook outlook)
      implements Control {}

  /**
   * Some of those who answered a roll.
   *
   * @param last whether the sender expects no more
   */
  record Present(long round, int sender, List<Integer> nodes, List<Note> notes, boolean last)
      implements Control {}

  /** A Raft message. */
  record Envelope(Seat to, RaftMessage message) implements Control {}

  /**
   * From a node that no leader calls, in case the map has forgotten it or its address. It follows
   * the position of the sender's map, on the same link. Not answered.
   */
  record Claim(Member self) implements Control {}

  /**
   * From whoever rebuilds the map. Answered by {@link Recalled}.
   *
   * @param digest that of the asker's map
   */
  record Recall(long digest) implements Control {}

  /**
   * What a node adds to a rebuilt map.
   *
   * @param self with the address and zone that it has now
   * @param map null if it is the asker's
   * @param led whether it has a leader, or should have one any moment
   */
  record Recalled(
      Member self, @JsonSetter(nulls = Nulls.SET) @Nullable ClusterMap map, long token, boolean led)
      implements Control {}

  /** Offers a seat, with the log to start from. */
  record Invite(Seat seat, RaftImage image) implements Control {}

  /** Answered by {@link Report}. */
  record AskReport(boolean withFigures) implements Control {}

  /**
   * How a node is doing.
   *
   * @param started whether its stores are open
   * @param unnumberedMillis how long they have waited for its disk to get a number, if they do
   * @param outlook null if no leader has been heard lately
   * @param unledMillis how long ago one was heard, or else the node started
   * @param membersDigest the sum of its shards'
   * @param seat null if it holds none
   * @param shortages those of its shards; null from earlier releases
   * @param sickness why it steps aside, if it does (R12)
   * @param outOfService whether it can't catch up for that, and so is as good as dead
   * @param warming whether a cache is still being filled after its start
   * @param indexLimit null from release 0.4.0
   * @param drainWaits whether no command claims that it may stop; null from release 0.5.0
   * @param lacksLua whether it can start no process for scripts; null from release 0.4.0
   * @param figures counters for people and benchmarks
   */
  record Report(
      int node,
      String version,
      long mapVersion,
      boolean started,
      @JsonSetter(nulls = Nulls.SET) @Nullable Long unnumberedMillis,
      boolean draining,
      @JsonSetter(nulls = Nulls.SET) @Nullable Boolean drainWaits,
      int whole,
      long membersDigest,
      List<ShardStatus.Behind> behind,
      Contact contact,
      @JsonSetter(nulls = Nulls.SET) @Nullable Outlook outlook,
      long unledMillis,
      @JsonSetter(nulls = Nulls.SET) @Nullable SeatState seat,
      @JsonSetter(nulls = Nulls.SET) @Nullable List<Shortage> shortages,
      Trouble sickness,
      boolean outOfService,
      boolean warming,
      LeaseReport lease,
      VersionState versions,
      @JsonSetter(nulls = Nulls.SET) @Nullable IndexLimit indexLimit,
      @JsonSetter(nulls = Nulls.SET) @Nullable Boolean lacksLua,
      JsonNode figures)
      implements Control {}

  /**
   * Relayed to the leader, and answered by {@link Report}. The map shows whether it took effect.
   *
   * @param giveUp whether to go on without the nodes at once, rather than drain them
   * @param off the operator's word that they will never run again, so that they need no bar
   */
  record Remove(
      NavigableSet<Integer> nodes,
      boolean giveUp,
      boolean relayed,
      @JsonSetter(nulls = Nulls.SET) @Nullable Boolean off)
      implements Control {
    public Remove(NavigableSet<Integer> nodes, boolean giveUp, boolean relayed) {
      this(nodes, giveUp, relayed, null);
    }

    public boolean areOff() {
      return Boolean.TRUE.equals(off);
    }
  }

  /**
   * Says that the node is about to be stopped, or no longer is. Answered by {@link Report}.
   *
   * @param renewal whether it counts only if a drain is still on
   * @param claim tells one command's claim that the node may stop from another's
   * @param waits whether that claim is withdrawn, rather than made
   */
  record Drain(
      boolean on,
      boolean renewal,
      @JsonSetter(nulls = Nulls.SET) @Nullable Long claim,
      @JsonSetter(nulls = Nulls.SET) @Nullable Boolean waits)
      implements Control {}

  /** Asks the leader to raise the map's count of accepted losses. Answered by {@link Report}. */
  record CountLoss(long token) implements Control {}

  /**
   * Answered by {@link Report}.
   *
   * @param number the map's count, this one included
   * @param keepers for each partition that is to go on, the nodes whose copies it must use
   * @param earlier the last loss of each of those partitions that has had one
   * @param gate for those partitions to go on with; null from release 0.5.0
   */
  record AcceptLoss(
      int number,
      NavigableSet<Integer> nodes,
      SortedMap<Integer, List<Integer>> keepers,
      @JsonSetter(nulls = Nulls.AS_EMPTY) SortedMap<Integer, AcceptedLoss> earlier,
      @JsonSetter(nulls = Nulls.SET) @Nullable WriteGate gate)
      implements Control {}

  /** Erases the copies that a node has set aside. Answered by {@link Report}. */
  record Discard() implements Control {}

  /**
   * Answered by {@link Copies}, even by a removed node.
   *
   * @param losses by partition, those that may have gone on without its copy
   */
  record AskCopies(@JsonSetter(nulls = Nulls.AS_EMPTY) SortedMap<Integer, AcceptedLoss> losses)
      implements Control {}

  /**
   * A node's {@link Inventory}.
   *
   * @param givenUp null from release 0.4.0, which offers those copies too
   * @param gate the highest that it has; null from release 0.5.0
   */
  record Copies(
      int node,
      SortedMap<Integer, Long> values,
      @JsonSetter(nulls = Nulls.SET) @Nullable NavigableSet<Integer> givenUp,
      @JsonSetter(nulls = Nulls.AS_EMPTY) SortedMap<Integer, AcceptedLoss> losses,
      @JsonSetter(nulls = Nulls.SET) @Nullable WriteGate gate)
      implements Control {
    public static Copies of(int node, Inventory held) {
      WriteGate gate = held.gates().stream().reduce(WriteGate.FIRST, WriteGate::orLater);
      return new Copies(node, held.values(), held.givenUp(), held.losses(), gate);
    }
  }

  /**
   * The first step of finishing an upgrade: the node's folder is to refuse any release that lacks
   * this cluster version. Answered by {@link Report}, which shows whether it does.
   */
  record Pledge(int version) implements Control {}

  /**
   * The second step, for the leader. Answered by {@link Report}, unless it restores.
   *
   * @param pledgers the version rises only if these are all the members
   * @param restores whether it is instead from a node that runs at a version which a fork has lost
   */
  record Raise(int version, NavigableSet<Integer> pledgers, boolean restores) implements Control {}
}
