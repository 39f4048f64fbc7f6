package io.steadytail.cluster.plan;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.steadytail.protocol.map.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Which nodes should sit in the map's Raft group. */
public final class Seating {
  /** What sharing a zone adds to {@link #crowding}. */
  public static final int SAME_ZONE = 10;

  private Seating() {}

  /** Five if that many can be seated, of whom no one zone of three or more has most. */
  public static int seatsFor(Collection<Member> nodes) {
    Collection<Long> zones = nodes.stream().collect(groupingBy(Member::zone, counting())).values();
    long mostInZone = canSpareAZone(nodes) ? 2 : 5;
    long eligible = zones.stream().mapToLong(size -> Math.min(size, mostInZone)).sum();
    return eligible >= 5 ? 5 : Math.min(nodes.size(), 3);
  }

  /** Whether the group can be seated so that it outlasts the loss of any one zone. */
  public static boolean canSpareAZone(Collection<Member> nodes) {
    return nodes.stream().map(Member::zone).distinct().count() >= 3;
  }

  public static List<Member> first(Collection<Member> nodes) {
    List<Member> seated = new ArrayList<>();
    while (seated.size() < seatsFor(nodes)) {
      seated.add(next(nodes, seated).orElseThrow());
    }
    return seated;
  }

  /** The candidate whose failure is least tied to that of the seated. */
  public static Optional<Member> next(Collection<Member> candidates, List<Member> seated) {
    return candidates.stream()
        .filter(node -> !seated.contains(node))
        .min(Comparator.comparingInt(node -> crowding(node, seated)));
  }

  /** Counts the seats in a node's zone, and then those on its host. */
  public static int crowding(Member node, List<Member> seated) {
    int crowding = 0;
    for (Member other : seated) {
      if (other.id() != node.id()) {
        crowding += other.zone().equals(node.zone()) ? SAME_ZONE : 0;
        crowding += other.host().equals(node.host()) ? 1 : 0;
      }
    }
    return crowding;
  }
}
