package io.steadytail.cluster.raft;

import io.steadytail.cluster.plan.Seating;
import io.steadytail.cluster.wire.Seat;
import io.steadytail.cluster.wire.SeatState;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Whether the map's Raft group has healed, so that it can lose another disk. */
public final class SeatCheck {
  private SeatCheck() {}

  /**
   * What has not healed, which is nothing if all has. It needs no leader.
   *
   * @param running the nodes that answer
   * @param states those of the seats that they hold
   */
  public static List<String> faults(
      ClusterMap map, Set<Integer> running, Collection<SeatState> states) {
    String group = ImageStore.groupOf(map);
    List<SeatState> held = states.stream().filter(state -> state.group().equals(group)).toList();
    if (held.isEmpty()) {
      return List.of("no running node has a seat in the map's Raft group");
    }
    List<Seat> listed =
        held.stream()
            .max(
                Comparator.comparingInt(SeatState::lastTerm)
                    .thenComparingLong(SeatState::lastIndex))
            .orElseThrow()
            .listed();
    List<String> faults = new ArrayList<>();
    for (Seat seat : listed) {
      Optional<SeatState> state = held.stream().filter(s -> s.seat().equals(seat)).findFirst();
      if (state.isEmpty()) {
        boolean lost = running.contains(seat.node()) || map.isRemoved(seat.node());
        faults.add(name(map, seat) + (lost ? " is empty, and not replaced yet" : " is silent"));
      } else if (!state.get().listed().equals(listed)) {
        faults.add(name(map, seat) + " is catching up");
      }
    }
    if (hasVacancy(map, running, listed)) {
      faults.add("the map's Raft group is short of a seat");
    }
    return faults;
  }

  /** An empty seat is removed before its successor is added. */
  private static boolean hasVacancy(ClusterMap map, Set<Integer> running, List<Seat> listed) {
    List<Member> active =
        map.present().stream().filter(member -> member.status() == Member.Status.ACTIVE).toList();
    List<Integer> seated = listed.stream().map(Seat::node).toList();
    return listed.size() < Seating.seatsFor(active)
        && active.stream()
            .map(Member::id)
            .anyMatch(node -> running.contains(node) && !seated.contains(node));
  }

  private static String name(ClusterMap map, Seat seat) {
    Member member = map.member(seat.node());
    return (member == null ? "a new node" : member.name()) + "'s seat in the map's Raft group";
  }
}
