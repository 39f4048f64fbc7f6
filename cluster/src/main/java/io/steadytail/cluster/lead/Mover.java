package io.steadytail.cluster.lead;

import static java.util.Objects.requireNonNull;

import io.steadytail.cluster.plan.Zones;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.map.Placement.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Takes partitions toward their planned holders, one member at a time (R6). */
final class Mover {
  /** A copy outlasts a restart of any of its nodes, and then resumes. */
  private static final Duration COPY_PATIENCE = Duration.ofSeconds(30);

  /** While swapped only two members vote, so it must not last. */
  private static final Duration SWAP_PATIENCE = Duration.ofSeconds(30);

  private static final int MAX_CHANGES = 512;

  private final Loop loop;
  private final Attendance attendance;
  private final SeatKeeper seats;
  private final int movesPerNode;
  private final Map<Integer, Long> swappedAtNanos = new HashMap<>();
  private final MovePace starts = new MovePace();
  private final MovePace swaps = new MovePace();

  Mover(Loop loop, Attendance attendance, SeatKeeper seats, int movesPerNode) {
    this.loop = loop;
    this.attendance = attendance;
    this.seats = seats;
    this.movesPerNode = movesPerNode;
  }

  /** The placements that should change now. Without a plan, no new move begins. */
  SortedMap<Integer, Placement> decide(ClusterMap map, @Nullable List<List<Integer>> plan) {
    starts.refill(loop.nowNanos(), map.placements().size(), attendance::strain);
    swaps.refill(loop.nowNanos(), map.placements().size(), attendance::strain);
    SortedMap<Integer, Placement> changes = new TreeMap<>();
    Slots rebuilding = new Slots();
    Slots balancing = new Slots();
    List<Integer> waiting = new ArrayList<>();
    for (int partition = 0; partition < map.placements().size(); partition++) {
      Placement placement = map.placements().get(partition);
      if (placement.phase() != Phase.SWAPPED) {
        swappedAtNanos.remove(partition);
      }
      if (placement.phase() != Phase.STABLE) {
        Placement next = advance(map, partition, placement);
        if (next != null) {
          changes.put(partition, next);
        }
        if (next == null || next.phase() != Phase.STABLE) {
          (map.isRemoved(placement.leaver()) ? rebuilding : balancing).take(placement);
        }
      } else if (plan != null && !placement.members().containsAll(plan.get(partition))) {
        waiting.add(partition);
      }
    }
    waiting.sort(
        Comparator.comparingInt(p -> running(map, map.placements().get(p).members()).size()));
    for (int partition : waiting) {
      Placement move = begin(map, partition, requireNonNull(plan).get(partition));
      if (move == null || changes.size() >= MAX_CHANGES) {
        continue;
      }
      boolean rebuilds = map.isRemoved(move.leaver());
      Slots slots = rebuilds ? rebuilding : balancing;
      // Balancing yields on every node that has a lost copy to restore.
      if (slots.hasRoomFor(map, move)
          && (rebuilds || !rebuilding.involve(move))
          && tryTake(starts, map, move)) {
        slots.take(move);
        changes.put(partition, move);
      }
    }
    return changes;
  }

  private @Nullable Placement advance(ClusterMap map, int partition, Placement move) {
    List<Integer> holders = running(map, move.holders());
    boolean done = attendance.hasDone(move.newcomer(), partition, move.epoch());
    if (status(map, move.newcomer()) != Member.Status.ACTIVE || Zones.crowdsNeedlessly(map, move)) {
      return move.aborted();
    }
    if (move.phase() == Phase.SWAPPED) {
      if (done) {
        return move.promoted();
      }
      return mustUndoSwap(map, partition, move) ? move.aborted() : null;
    }
    if (hasGreaterNeed(map, move)
        || holders.stream().anyMatch(node -> isSilentFor(move, node, COPY_PATIENCE))) {
      return move.aborted();
    }
    return done
            && !seats.holdsSwapsBack()
            && isSound(map, partition, move)
            && tryTake(swaps, map, move)
        ? move.swapped()
        : null;
  }

  private static boolean tryTake(MovePace pace, ClusterMap map, Placement move) {
    return pace.tryTake(running(map, move.holders()), map.isRemoved(move.leaver()));
  }

  private boolean mustUndoSwap(ClusterMap map, int partition, Placement move) {
    long sinceNanos = swappedAtNanos.computeIfAbsent(partition, _ -> loop.nowNanos());
    if (map.isRemoved(move.leaver())) {
      // There is no third voter to go back to.
      return attendance.isSilentFor(move.newcomer(), Attendance.DOWN_AFTER);
    }
    return loop.nowNanos() - sinceNanos > SWAP_PATIENCE.toNanos()
        || hasGreaterNeed(map, move)
        || move.voters().stream().anyMatch(node -> attendance.isBehind(node, partition))
        || move.holders().stream()
            .anyMatch(
                node ->
                    isSilentFor(move, node, Attendance.DOWN_AFTER) || attendance.saysUnfit(node));
  }

  /** Whether a removed member should be replaced before this move's leaver. */
  private static boolean hasGreaterNeed(ClusterMap map, Placement move) {
    return !map.isRemoved(move.leaver()) && move.members().stream().anyMatch(map::isRemoved);
  }

  /** A full leaver may be behind: it can't catch up until moves have made room. */
  private boolean isSound(ClusterMap map, int partition, Placement move) {
    List<Integer> needed =
        running(map, move.members()).stream()
            .filter(node -> node != move.leaver() || !attendance.isOnlyFull(node))
            .toList();
    return running(map, move.holders()).stream()
            .allMatch(node -> attendance.isFit(node) || isFullMember(move, node))
        && !attendance.isAnyBehind(needed, partition);
  }

  private boolean isSilentFor(Placement move, int node, Duration duration) {
    return attendance.isSilentFor(node, duration) && !isFullMember(move, node);
  }

  private boolean isFullMember(Placement move, int node) {
    return node != move.newcomer() && attendance.isOnlyFull(node);
  }

  private @Nullable Placement begin(ClusterMap map, int partition, List<Integer> planned) {
    return Zones.movesToward(map, map.placements().get(partition), planned).stream()
        .filter(move -> status(map, move.newcomer()) == Member.Status.ACTIVE)
        .max(
            Comparator.comparing((Placement move) -> status(map, move.leaver()))
                .thenComparing(move -> attendance.isBehind(move.leaver(), partition)))
        .filter(move -> !hasGreaterNeed(map, move) && isSound(map, partition, move))
        .filter(move -> !waitsForCatchUp(map, move))
        .orElse(null);
  }

  /**
   * A newcomer's last pull would queue behind its catch-up, and the swap be undone for taking too
   * long. Only a move that merely evens out the load can wait for that.
   */
  private boolean waitsForCatchUp(ClusterMap map, Placement move) {
    return status(map, move.leaver()) == Member.Status.ACTIVE
        && attendance.isBehindOnAny(move.newcomer());
  }

  private static List<Integer> running(ClusterMap map, List<Integer> nodes) {
    return nodes.stream().filter(node -> !map.isRemoved(node)).toList();
  }

  private static Member.Status status(ClusterMap map, int node) {
    return requireNonNull(map.member(node)).status();
  }

  /** Counts moves of one kind by node. Limiting the sources too spreads a rebuild over many. */
  private final class Slots {
    private final Map<Integer, Integer> incoming = new HashMap<>();
    private final Map<Integer, Integer> outgoing = new HashMap<>();

    void take(Placement move) {
      incoming.merge(move.newcomer(), 1, Integer::sum);
      move.members().forEach(node -> outgoing.merge(node, 1, Integer::sum));
    }

    boolean hasRoomFor(ClusterMap map, Placement move) {
      return incoming.getOrDefault(move.newcomer(), 0) < movesPerNode
          && running(map, move.members()).stream()
              .allMatch(node -> outgoing.getOrDefault(node, 0) < 3 * movesPerNode);
    }

    boolean involve(Placement move) {
      return move.holders().stream()
          .anyMatch(node -> incoming.containsKey(node) || outgoing.containsKey(node));
    }
  }
}
