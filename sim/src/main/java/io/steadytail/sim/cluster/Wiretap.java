package io.steadytail.sim.cluster;

import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.steadytail.cluster.wire.Control;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.Eras;
import io.steadytail.replica.peer.Fence;
import io.steadytail.replica.peer.Level;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import io.steadytail.replica.peer.Standing;
import io.steadytail.sim.history.History;
import io.steadytail.sim.history.Violation;
import io.steadytail.testkit.SimNetwork;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Counts the protocol's rarer states from what passes on the wire, so the product needn't. */
final class Wiretap implements SimNetwork.Filter {
  private final Coverage coverage;
  private final Set<List<?>> seen = new HashSet<>();
  private final Map<List<Integer>, Integer> firstExcluded = new HashMap<>();
  private final Map<Integer, Integer> lastPurges = new HashMap<>();
  private final Set<Integer> purgedByPairs = new HashSet<>();
  private final Map<List<?>, Long> ranksOfFloors = new HashMap<>();

  /** By partition, receiving host and sender: the era of the last listing. */
  private final Map<List<?>, Integer> erasListed = new HashMap<>();

  private final Map<Integer, Placement> placements = new HashMap<>();

  private final Map<Integer, Map<Integer, Standing>> standings = new TreeMap<>();

  private final Map<List<?>, RaftEndpoint> leaders = new HashMap<>();

  /** By group and index, the term of the entry there and that of the first leader to commit it. */
  private final Map<List<?>, Commit> commits = new HashMap<>();

  private boolean mayFork;

  private record Commit(int entryTerm, int leaderTerm) {}

  Wiretap(Coverage coverage) {
    this.coverage = coverage;
  }

  @Override
  public boolean passes(Endpoint from, Endpoint to, Message message, Runnable release) {
    if (message instanceof Exchange exchange) {
      Standing before =
          standings
              .computeIfAbsent(exchange.partition(), _ -> new TreeMap<>())
              .put(exchange.from(), exchange.standing());
      notePurge(exchange.partition(), before, exchange.standing());
      noteFence(exchange.partition(), exchange.standing());
      if (exchange.body() instanceof Body.Listing) {
        erasListed.put(
            List.of(exchange.partition(), to.host(), exchange.from()),
            exchange.standing().eras().clean());
      }
      if (exchange.body() instanceof Body.Shipment sent && !sent.values().isEmpty()) {
        boolean moves = exchange.standing().placement().phase() == Placement.Phase.COPYING;
        coverage.count(moves ? "replica: shipments during a move" : "replica: shipments");
      }
      noteProof(from.host(), exchange, before);
      noteMove(exchange.partition(), exchange.standing().placement());
    } else if (message instanceof Control.Envelope(_, AppendEntriesRequest append) && !mayFork) {
      checkOneLeader(append);
      checkNothingCommittedIsReplaced(append);
    } else if (message instanceof Reply.Held held && held.role() == Reply.Held.Role.SECONDER) {
      coverage.count("replica: votes by proxy seconded");
    } else if (message instanceof Reply.Declined declined) {
      coverage.count("declined: " + declined.reason());
    }
    return true;
  }

  /** Whether some purge was first told of under a seal's fence. The seal may just have ended. */
  boolean hasPairPurged(int partition) {
    return purgedByPairs.contains(partition);
  }

  Map<Integer, Standing> lastStandings(int partition) {
    return standings.getOrDefault(partition, Map.of());
  }

  /** What each replica last said of itself, which shows why a partition is stuck. */
  void noteLastStandings(History history) {
    standings.forEach(
        (partition, byNode) ->
            byNode.forEach(
                (node, standing) ->
                    history.note("partition " + partition + " on node " + node + ": " + standing)));
  }

  /** Old copies of seats break Raft's own promises, on which no data rests (R11). */
  void allowForks() {
    mayFork = true;
  }

  /** Two leaders seldom do visible harm, so waiting for that misses them. */
  private void checkOneLeader(AppendEntriesRequest append) {
    RaftEndpoint first =
        leaders.putIfAbsent(List.of(append.getGroupId(), append.getTerm()), append.getSender());
    if (first == null) {
      coverage.count("map: leaders elected");
    } else if (!first.equals(append.getSender())) {
      throw new Violation("two Raft leaders in term " + append.getTerm());
    }
  }

  /** Nodes ignore a second map of a version that they hold, so a fork may show nowhere else. */
  private void checkNothingCommittedIsReplaced(AppendEntriesRequest append) {
    checkEntry(append, append.getPreviousLogIndex(), append.getPreviousLogTerm());
    for (LogEntry entry : append.getLogEntries()) {
      checkEntry(append, entry.getIndex(), entry.getTerm());
    }
  }

  private void checkEntry(AppendEntriesRequest append, long index, int term) {
    List<?> place = List.of(append.getGroupId(), index);
    Commit first = commits.get(place);
    if (first == null && index <= append.getCommitIndex()) {
      commits.put(place, new Commit(term, append.getTerm()));
    } else if (first != null
        && first.entryTerm() != term
        && append.getTerm() >= first.leaderTerm()) {
      throw new Violation(
          "the committed Raft entry " + index + " is replaced in term " + append.getTerm());
    }
  }

  private void notePurge(int partition, @Nullable Standing before, Standing standing) {
    if (standing.eras().purged() > lastPurges.getOrDefault(partition, 0)) {
      lastPurges.put(partition, standing.eras().purged());
      // A replica whose disk fails may show its purge only once the third is back.
      boolean unshown =
          before != null && before.sealed() && before.eras().clean() >= standing.eras().purged();
      if ((standing.fence().excludesSomeone() || unshown) && purgedByPairs.add(partition)) {
        coverage.count("replica: partitions purged by a pair");
      }
    }
  }

  /** Counts the purges that went on through a fault or a move. */
  private void noteProof(String host, Exchange exchange, @Nullable Standing before) {
    int partition = exchange.partition();
    int node = exchange.from();
    Standing standing = exchange.standing();
    Eras eras = standing.eras();
    if (before == null) {
      return;
    }
    if (eras.floor() > before.eras().floor()) {
      ranksOfFloors.putIfAbsent(List.of(partition, eras.floor()), standing.fence().rank());
    }
    Level pulled = standing.stability().pulled();
    if (eras.forgotten() <= before.eras().forgotten() || eras.missedPurge()) {
      return;
    }
    boolean isNewcomer = standing.placement().newcomer() == node;
    if (!standing.whole() && pulled.era() >= eras.purged()) {
      coverage.count(isNewcomer ? "purge: a newcomer kept up" : "purge: a replica behind kept up");
    } else if (standing.whole() && standing.placement().phase() == Placement.Phase.COPYING) {
      coverage.count("purge: during a move");
    }
    long began = ranksOfFloors.getOrDefault(List.of(partition, eras.forgotten()), Long.MAX_VALUE);
    if (standing.fence().rank() > began) {
      once("purge: across a fence", List.of(partition, eras.forgotten()));
    }
    if (standing.whole()
        && !standing.fence().excludesSomeone()
        && standing.stability().stable().era() >= eras.purged()
        && standing.placement().members().stream()
            .filter(other -> other != node)
            .anyMatch(
                other ->
                    erasListed.getOrDefault(List.of(partition, host, other), 0) < eras.purged())) {
      coverage.count("purge: through a peer");
    }
  }

  private void noteFence(int partition, Standing standing) {
    Fence fence = standing.fence();
    if (!fence.excludesSomeone()) {
      return;
    }
    List<Integer> term = List.of(partition, fence.term());
    if (firstExcluded.computeIfAbsent(term, _ -> fence.out()) != fence.out()) {
      once("replica: competing seals", term);
    }
    if (standing.sealed()) {
      once("replica: seals", term);
    }
    if (fence.restarts() > 0) {
      once("replica: restarts through a seal", List.of(term, fence.restarts()));
    }
  }

  private void noteMove(int partition, Placement next) {
    Placement last = placements.get(partition);
    if (last != null && last.epoch() >= next.epoch()) {
      return;
    }
    placements.put(partition, next);
    if (last != null
        && last.phase() != Placement.Phase.STABLE
        && next.newcomer() != last.newcomer()) {
      coverage.count(
          next.members().contains(last.newcomer())
              ? "map: moves finished"
              : "map: moves aborted while " + last.phase());
    }
  }

  private void once(String what, Object which) {
    if (seen.add(List.of(what, which))) {
      coverage.count(what);
    }
  }
}
