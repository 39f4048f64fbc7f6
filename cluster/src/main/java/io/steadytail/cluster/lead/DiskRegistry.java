package io.steadytail.cluster.lead;

import static java.util.Objects.requireNonNull;

import io.steadytail.cluster.lease.Electorate;
import io.steadytail.cluster.wire.Control.AskNumber;
import io.steadytail.cluster.wire.Occupant;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Gives disks their numbers (R10). Askers repeat their requests.
 *
 * <p>A higher number ends the process that has the node's id. So it goes only to a process that
 * itself answers at the node's address: the silence of the other is no permission. A number also
 * lets the disk grant leases, so the {@link Electorate} must allow it (R13).
 */
final class DiskRegistry {
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private final Loop loop;
  private final Network network;
  private final long leadersLife;
  private final Attendance attendance;

  private final Set<Long> livesBeingChecked = new HashSet<>();

  /** By id, each member as it was listed when it answered, but with its new number. */
  private final SortedMap<Integer, Member> checked = new TreeMap<>();

  /** By id, the last request, and the last roll before it was first made. */
  private final Map<Integer, Asked> firstAsked = new HashMap<>();

  private record Asked(long life, long disk, long round) {}

  DiskRegistry(Loop loop, Network network, long leadersLife, Attendance attendance) {
    this.loop = loop;
    this.network = network;
    this.leadersLife = leadersLife;
    this.attendance = attendance;
  }

  void onRequest(AskNumber request, ClusterMap map) {
    Member listed = map.member(request.node());
    if (listed == null || listed.isStandIn() || listed.disk() >= request.disk()) {
      return;
    }
    firstAsked.merge(
        listed.id(),
        new Asked(request.life(), request.disk(), attendance.round()),
        (first, again) ->
            first.life() == again.life() && first.disk() >= again.disk() ? first : again);
    if (request.life() == leadersLife) {
      // The seats reach it, though it may be unable to call its own address.
      checked.put(listed.id(), listed.withDisk(request.disk()));
    } else if (livesBeingChecked.add(request.life())) {
      Occupant.find(
          loop,
          network,
          listed,
          map.clusterId(),
          request.life(),
          PATIENCE,
          found -> {
            livesBeingChecked.remove(request.life());
            if (found == Occupant.EXPECTED) {
              checked.put(listed.id(), listed.withDisk(request.disk()));
            }
          });
    }
  }

  /** The members that should change now. */
  List<Member> decide(ClusterMap map) {
    List<Member> changes = new ArrayList<>();
    for (Member asker : checked.values()) {
      Member listed = map.member(asker.id());
      if (listed != null
          && !map.isRemoved(listed.id())
          && listed.isPlacedLike(asker)
          && listed.disk() < asker.disk()
          && isConfirmed(asker, map)) {
        changes.add(listed.withDisk(asker.disk()));
      }
    }
    checked.clear();
    return changes;
  }

  /** Whether a disk waits for the answers to a roll. */
  boolean needsRoll() {
    return !checked.isEmpty();
  }

  /** An answer from before the request may be from before a split, or from the disk before. */
  private boolean isConfirmed(Member asker, ClusterMap map) {
    long round = requireNonNull(firstAsked.get(asker.id())).round();
    return new Electorate(map)
        .mayAdmitDisks(
            node -> attendance.confirmsAfter(node, round),
            node -> !attendance.saysUnnumbered(node));
  }
}
