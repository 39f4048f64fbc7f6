package io.steadytail.cluster.admin;

import static java.util.Objects.requireNonNull;

import io.steadytail.cluster.plan.Seating;
import io.steadytail.cluster.wire.Control.Charter;
import io.steadytail.cluster.wire.Control.Description;
import io.steadytail.cluster.wire.Control.Freeze;
import io.steadytail.cluster.wire.Control.Frozen;
import io.steadytail.cluster.wire.Seat;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Generation;
import io.steadytail.protocol.map.MapDelta;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.Endpoint;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * The way back from losing the Raft group: a new generation of the map, made from what every
 * remaining node and replica has seen.
 *
 * <p>Every node that is not given up must answer, twice. The first answers stop them heeding the
 * old generation and the nodes that are gone. Replicas still pass placements among themselves, so
 * only the second answers are sure to include the highest epoch that anyone holds. The new map goes
 * on from those epochs, and so reuses none.
 */
final class MapRebuild {
  private final Inquiry inquiry;
  private final ClusterMap start;
  private final Freeze freeze;
  private final SortedMap<Integer, Member> members;
  private final SortedMap<Integer, Placement> placements = new TreeMap<>();

  private MapRebuild(Inquiry inquiry, ClusterMap start, NavigableSet<Integer> gone) {
    this.inquiry = inquiry;
    this.start = start;
    freeze =
        new Freeze(Generation.of(start.version()) + 1, inquiry.loop().random().nextLong(), gone);
    members = new TreeMap<>(start.members());
    gone.forEach(id -> learn(requireNonNull(start.member(id)).withStatus(Member.Status.REMOVED)));
  }

  static CompletableFuture<ClusterMap> run(
      Inquiry inquiry, Census census, NavigableSet<Integer> givenUp) {
    NavigableSet<Integer> gone = new TreeSet<>(givenUp);
    census.silent().stream()
        .filter(node -> hasLeft(census.map, node))
        .forEach(node -> gone.add(node.id()));
    List<Integer> missing =
        census.map.present().stream()
            .map(Member::id)
            .filter(node -> !gone.contains(node) && !census.isServing(node))
            .toList();
    if (!missing.isEmpty()) {
      throw new IllegalStateException(
          "the map has no leader, and rebuilding it needs every remaining node: start "
              + census.names(missing, ", ")
              + ", or name all that are gone for good in one 'steadytail node remove'");
    }
    return new MapRebuild(inquiry, census.map, gone).freezeAll(List.of());
  }

  /** Such a node ends once it hears of its removal, which the others may since have forgotten. */
  private static boolean hasLeft(ClusterMap map, Member node) {
    return node.status() == Member.Status.LEAVING
        && map.placements().stream()
            .noneMatch(placement -> placement.holders().contains(node.id()));
  }

  private CompletableFuture<ClusterMap> freezeAll(List<Member> frozenBefore) {
    List<Member> asked = remaining();
    return inquiry
        .ask(asked, freeze, Frozen.class)
        .thenCompose(
            answers -> {
              if (answers.size() < asked.size()) {
                throw new IllegalStateException("a node dropped out while the map was rebuilt");
              }
              answers.values().forEach(this::learn);
              return frozenBefore.containsAll(remaining()) ? install(answers) : freezeAll(asked);
            });
  }

  private void learn(Frozen node) {
    node.map().members().values().forEach(this::learn);
    for (int partition = 0; partition < start.placements().size(); partition++) {
      learn(partition, node.map().placements().get(partition));
    }
    node.placements().forEach(this::learn);
  }

  /** A member's status only advances. */
  private void learn(Member member) {
    members.merge(
        member.id(),
        member,
        (known, other) ->
            other.status().compareTo(known.status()) > 0
                ? known.withStatus(other.status())
                : known);
  }

  private void learn(int partition, Placement placement) {
    placements.merge(partition, placement, (a, b) -> a.epoch() >= b.epoch() ? a : b);
  }

  private CompletableFuture<ClusterMap> install(Map<Endpoint, Frozen> answers) {
    // A replica may have heard of a newcomer that no remaining map names.
    placements.values().stream()
        .flatMap(placement -> placement.holders().stream())
        .forEach(
            id ->
                members.putIfAbsent(
                    id, new Member(id, "unknown-" + id, "", "", 0, 1, Member.Status.REMOVED)));
    long version = Generation.provisionalVersion(freeze.generation()) + 1;
    ClusterMap map =
        new MapDelta(
                start.clusterId(),
                MapDelta.NOTHING,
                version,
                List.copyOf(members.values()),
                placements)
            .applyTo(null);
    List<Seat> seats =
        Seating.first(remaining()).stream()
            .map(node -> new Seat(node.id(), requireNonNull(answers.get(node.control())).token()))
            .toList();
    return inquiry
        .ask(remaining(), new Charter(map, new TreeSet<>(), seats), Description.class)
        .thenApply(_ -> map);
  }

  private List<Member> remaining() {
    return members.values().stream().filter(m -> m.status() != Member.Status.REMOVED).toList();
  }
}
