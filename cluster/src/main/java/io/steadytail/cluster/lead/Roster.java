package io.steadytail.cluster.lead;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.steadytail.cluster.join.Doorman;
import io.steadytail.cluster.lease.Bar;
import io.steadytail.cluster.lease.Electorate;
import io.steadytail.cluster.wire.Control.Remove;
import io.steadytail.cluster.wire.Seat;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.DiskNumber;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Member.Status;
import io.steadytail.protocol.map.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/** Turns requests to join, move and leave into changes of members. Askers repeat them. */
final class Roster {
  private static final int MAX_WAITING = 1024;

  /** The ids that Redis clients see keep the high byte for a shard. */
  private static final int MAX_ID = (1 << 24) - 1;

  /** Long enough for a restart. */
  private static final Duration LEAVER_PATIENCE = Duration.ofSeconds(20);

  private final Attendance attendance;
  private final Settlement settlement;
  private final SortedMap<String, Member> arriving = new TreeMap<>();
  private final SortedMap<Integer, Remove> leaving = new TreeMap<>();

  Roster(Attendance attendance, Settlement settlement) {
    this.settlement = settlement;
    this.attendance = attendance;
  }

  void onHello(Member node) {
    if (arriving.size() < MAX_WAITING) {
      arriving.put(node.name(), node);
    }
  }

  void onRemove(Remove request) {
    if (leaving.size() < MAX_WAITING) {
      request.nodes().forEach(node -> leaving.put(node, request));
    }
  }

  /** The members that should change now. */
  List<Member> decide(ClusterMap map, List<Seat> seats) {
    List<Member> changes = new ArrayList<>();
    if (!arriving.isEmpty()) {
      admit(map, changes);
    }
    long active = map.present().stream().filter(m -> m.status() == Status.ACTIVE).count();
    // Were many to go at once, the map could not show that they had stopped granting leases.
    int mayLeave = settlement.isUnderWay(map) ? 0 : Math.max(1, map.present().size() / 4);
    List<Member> givenUp =
        map.present().stream()
            .filter(member -> leaving.containsKey(member.id()) && !attendance.isUp(member.id()))
            .filter(member -> changes.stream().noneMatch(changed -> changed.id() == member.id()))
            .filter(member -> requireNonNull(leaving.get(member.id())).giveUp())
            .toList();
    boolean areOff = givenUp.stream().allMatch(m -> requireNonNull(leaving.get(m.id())).areOff());
    changes.addAll(areOff ? removed(givenUp) : giveUp(map, givenUp));
    for (Member member : map.present()) {
      if (givenUp.contains(member)
          || changes.stream().anyMatch(changed -> changed.id() == member.id())) {
        continue;
      }
      if (member.isBarred() && mayLiftBar(map, member.id())) {
        changes.add(member.withBar(false));
      } else if (leaving.containsKey(member.id())
          && member.status() == Status.ACTIVE
          && active > 3) {
        active--;
        changes.add(member.withStatus(Status.LEAVING));
      } else if (member.status() == Status.LEAVING
          && mayLeave > 0
          && isFree(map, seats, member.id())
          && keepsNothing(member.id())) {
        mayLeave--;
        changes.add(member.withStatus(Status.REMOVED));
      }
    }
    leaving.clear();
    List<Member> rezoned = map.present().stream().filter(Member::hasNewZone).toList();
    if (changes.isEmpty() && !rezoned.isEmpty() && settlement.isSavedByMost(map)) {
      rezoned.forEach(member -> changes.add(member.withNewZone(false)));
    }
    return changes;
  }

  /** The next step in removing these silent nodes, if one may be taken now. */
  List<Member> giveUp(ClusterMap map, List<Member> silent) {
    Bar bar = new Bar(map, silent.stream().map(Member::id).collect(toSet()));
    // A stand-in has no entry of its own to bar.
    List<Member> unbarred =
        silent.stream().filter(member -> !member.isBarred() && !member.isStandIn()).toList();
    return !bar.isOfUse() || (unbarred.isEmpty() && settlement.hasSpread(bar))
        ? removed(silent)
        : unbarred.stream().map(member -> member.withBar(true)).toList();
  }

  /**
   * This map may be a fork that missed the removal. Whoever went on without the node shares a
   * partition with it, and would show a newer map in its answer.
   */
  private boolean mayLiftBar(ClusterMap map, int node) {
    return attendance.isUp(node)
        && map.placements().stream()
            .filter(placement -> placement.holders().contains(node))
            .flatMap(placement -> placement.holders().stream())
            .allMatch(holder -> map.isRemoved(holder) || attendance.answers(holder));
  }

  private static List<Member> removed(List<Member> nodes) {
    return nodes.stream().map(node -> node.withBar(false).withStatus(Status.REMOVED)).toList();
  }

  /** Members for the holders that the map has forgotten, until those nodes say who they are. */
  static List<Member> standIns(ClusterMap map, Collection<Placement> placements) {
    return placements.stream()
        .flatMap(placement -> placement.members().stream())
        .filter(id -> map.member(id) == null)
        .distinct()
        .map(Member::standIn)
        .toList();
  }

  private void admit(ClusterMap map, List<Member> changes) {
    Map<String, Member> byName = new HashMap<>();
    map.members().values().forEach(member -> byName.put(member.name(), member));
    // Newcomers, or new zones, could make a majority of a minority that others have given up.
    Electorate electorate = new Electorate(map);
    boolean mayGrow = electorate.isMajority(attendance::answers);
    boolean mayRezone = electorate.areMost(attendance::answers);
    for (Member node : arriving.values()) {
      Member known = byName.get(node.name());
      if (known == null) {
        int id = idFor(map, node, changes);
        // A node that was forgotten has its address already. For a new one a clash is a mistake.
        if (node.id() == id
            || (node.id() == Member.NONE && mayGrow && !isListedAt(map, node, changes))) {
          boolean isNew = node.id() == Member.NONE || node.disk() == DiskNumber.NONE;
          long disk = isNew ? DiskNumber.AWAITED : node.disk();
          changes.add(node.withId(id).withDisk(disk).withStatus(Status.ACTIVE));
        }
      } else if (known.status() != Status.REMOVED
          && !known.isPlacedLike(node)
          && !Doorman.isReplaced(node, known)
          && (mayRezone || known.zone().equals(node.zone()))
          && (known.address().equals(node.address()) || mayMove(map, known, node))) {
        changes.add(known.placedLike(node));
      }
    }
    arriving.clear();
  }

  /**
   * It follows from the name. So a node that the map forgets gets the id back that its replicas go
   * by, and no other node gets it meanwhile.
   */
  private static int idFor(ClusterMap map, Member node, List<Member> changes) {
    int id =
        node.id() != Member.NONE
            ? node.id()
            : UUID.nameUUIDFromBytes((map.clusterId() + node.name()).getBytes(UTF_8)).hashCode()
                & MAX_ID;
    Set<Integer> taken = new HashSet<>(Set.of(Member.NONE));
    Stream.concat(map.members().values().stream(), changes.stream())
        .filter(member -> !member.isStandIn())
        .forEach(member -> taken.add(member.id()));
    while (taken.contains(id)) {
      id = (id + 1) & MAX_ID;
    }
    return id;
  }

  private static boolean isListedAt(ClusterMap map, Member node, List<Member> changes) {
    return Stream.concat(map.present().stream(), changes.stream())
        .anyMatch(other -> other.address().equals(node.address()));
  }

  /**
   * A node that still answers at its old address is another process with the same name. Silent
   * nodes don't hold on to theirs, since addresses may have been dealt out anew.
   */
  private boolean mayMove(ClusterMap map, Member known, Member node) {
    return map.present().stream()
        .filter(other -> other.equals(known) || other.address().equals(node.address()))
        .allMatch(other -> attendance.isSilentFor(other.id(), Attendance.DOWN_AFTER));
  }

  /** One that has stopped can't say so. It may have heard of a removal that was then forgotten. */
  private boolean keepsNothing(int node) {
    return attendance.isEmptied(node)
        || (attendance.isSilentFor(node, LEAVER_PATIENCE) && attendance.isAllWellBut(node));
  }

  private static boolean isFree(ClusterMap map, List<Seat> seats, int node) {
    return seats.stream().noneMatch(seat -> seat.node() == node)
        && map.placements().stream().noneMatch(placement -> placement.holders().contains(node));
  }
}
