package io.steadytail.cluster.admin;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import io.steadytail.cluster.join.Doorman;
import io.steadytail.cluster.lease.Electorate;
import io.steadytail.cluster.plan.Seating;
import io.steadytail.cluster.wire.Control.Charter;
import io.steadytail.cluster.wire.Control.Description;
import io.steadytail.cluster.wire.Control.Recall;
import io.steadytail.cluster.wire.Control.Recalled;
import io.steadytail.cluster.wire.Seat;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Generation;
import io.steadytail.protocol.map.MapHeader;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Network;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The way back for a map whose Raft group is lost, has forked or has moved: a new group, which
 * starts from the newest map that most of the nodes hold, with every member that any of them knows.
 *
 * <p>It may miss the last changes, or race with another rebuild. That costs only time (R11):
 * replicas correct the placements, and forgotten nodes claim their places.
 */
public final class MapRebuild {
  private final Inquiry inquiry;
  private final ClusterMap start;
  private final List<Member> moved;
  private final SortedMap<Integer, Member> members;
  private final Set<Endpoint> asked = new HashSet<>();
  private final SortedMap<Integer, Recalled> answers = new TreeMap<>();
  private final boolean newLineage;
  private ClusterMap newest;

  /** The highest of any map's, since the newest may be a fork that missed a rise. */
  private int clusterVersion;

  /** A rebuild was called off, and changed nothing. */
  static final class Needless extends IllegalStateException {
    private static final long serialVersionUID = 1;

    Needless(String node) {
      super("it is not rebuilt, since " + node + " knows of a leader or of an election");
    }
  }

  private MapRebuild(
      Inquiry inquiry,
      ClusterMap start,
      List<Member> moved,
      Set<Integer> gone,
      boolean newLineage) {
    this.newLineage = newLineage;
    this.inquiry = inquiry;
    this.start = start;
    this.moved = moved;
    newest = start;
    clusterVersion = start.clusterVersion();
    members = new TreeMap<>(start.members());
    gone.forEach(id -> learn(requireNonNull(start.member(id)).withStatus(Member.Status.REMOVED)));
  }

  /**
   * Call it on the loop.
   *
   * @param moved nodes that may be found at other addresses than the map's
   * @param gone the nodes to give up for good
   */
  public static CompletableFuture<ClusterMap> run(
      Loop loop, Network network, ClusterMap start, List<Member> moved, Set<Integer> gone) {
    return new MapRebuild(new Inquiry(loop, network, List.of()), start, moved, gone, false)
        .recall();
  }

  /**
   * Starts a settled map in the next lineage, even if the old one has a leader. It outranks
   * whatever the nodes that were given up have made of theirs (R13).
   */
  static CompletableFuture<ClusterMap> inNewLineage(Loop loop, Network network, ClusterMap start) {
    return new MapRebuild(new Inquiry(loop, network, List.of()), start, List.of(), Set.of(), true)
        .recall();
  }

  private CompletableFuture<ClusterMap> recall() {
    List<Member> unasked =
        Stream.concat(remaining().stream(), moved.stream())
            .filter(node -> asked.add(node.control()))
            .toList();
    if (unasked.isEmpty()) {
      return install();
    }
    return inquiry
        .ask(unasked, new Recall(start.digest()), Recalled.class)
        .thenCompose(
            heard -> {
              heard.values().forEach(this::hear);
              return recall();
            });
  }

  private void hear(Recalled answer) {
    ClusterMap map = Objects.requireNonNullElse(answer.map(), start);
    if (!map.clusterId().equals(start.clusterId())) {
      return;
    }
    int lineage = Generation.lineageOf(map.version());
    if (lineage > Generation.lineageOf(start.version())) {
      throw new IllegalStateException(answer.self().name() + " has a map of a later lineage");
    }
    if (answer.led()) {
      callOffUnlessForced(answer);
    }
    clusterVersion = Math.max(clusterVersion, map.clusterVersion());
    newest = map.version() > newest.version() ? map : newest;
    if (lineage == Generation.lineageOf(start.version())) {
      map.members().values().forEach(this::learn);
    }
    // Of two processes under one name, the one at the map's address is the member.
    answers.merge(answer.self().id(), answer, (first, second) -> isListed(first) ? first : second);
  }

  private void callOffUnlessForced(Recalled led) {
    if (!newLineage) {
      throw new Needless(led.self().name());
    }
  }

  private boolean isListed(Recalled answer) {
    Member listed = newest.member(answer.self().id());
    return listed != null && listed.isPlacedLike(answer.self());
  }

  /** A member's status and disk only advance, and only a leader lifts its bar. */
  private void learn(Member other) {
    Member known = members.get(other.id());
    if (known == null || known.isStandIn()) {
      boolean nameIsFree =
          members.values().stream()
              .noneMatch(each -> each.id() != other.id() && each.name().equals(other.name()));
      members.put(other.id(), nameIsFree ? other : Member.standIn(other.id()));
    } else if (known.name().equals(other.name())) {
      Member.Status status = Collections.max(List.of(known.status(), other.status()));
      boolean isBarred = status != Member.Status.REMOVED && (known.isBarred() || other.isBarred());
      members.put(
          known.id(),
          known
              .withStatus(status)
              .withDisk(Math.max(known.disk(), other.disk()))
              .withBar(isBarred));
    }
  }

  private CompletableFuture<ClusterMap> install() {
    if (!inquiry.network().versions().canRun(clusterVersion)) {
      throw new IllegalStateException(
          "this release can't rebuild a map of cluster version %d: use the nodes' release"
              .formatted(clusterVersion));
    }
    members.replaceAll((_, member) -> whereItIs(member));
    List<Member> running = remaining().stream().filter(this::hasAnswered).toList();
    if (2 * running.size() <= remaining().size()) {
      throw tooFew("");
    }
    ClusterMap rebuilt =
        new ClusterMap(
            start.clusterId(),
            newLineage
                ? Generation.afterLineage(newest.version())
                : Generation.after(newest.version()),
            Collections.unmodifiableSortedMap(members),
            newest.placements(),
            newest.header().withClusterVersion(clusterVersion));
    if (!newLineage && !mayAdmitDisks(rebuilt, running)) {
      throw tooFew(", not counting new disks");
    }
    int margin =
        newLineage
            ? MapHeader.SETTLED
            : Electorate.marginAfter(newest.header().margin(), newest, rebuilt);
    ClusterMap map = rebuilt.withHeader(rebuilt.header().withMargin(margin));
    List<Seat> seats =
        Seating.first(running).stream()
            .map(node -> new Seat(node.id(), answerOf(node).token()))
            .toList();
    return inquiry
        .ask(running, new Charter(map, new TreeSet<>(), seats), Description.class)
        .thenApply(_ -> map);
  }

  /** A new generation outranks the maps of the silent nodes, which may have given these up. */
  private boolean mayAdmitDisks(ClusterMap map, List<Member> running) {
    Set<Integer> heard = running.stream().map(Member::id).collect(toSet());
    Set<Integer> listed =
        running.stream()
            .filter(node -> answerOf(node).self().disk() >= node.disk())
            .map(Member::id)
            .collect(toSet());

    return new Electorate(map).mayAdmitDisks(heard::contains, listed::contains);
  }

  private IllegalStateException tooFew(String proviso) {
    return new IllegalStateException(
        "the map has no leader, and rebuilding it needs most of the remaining nodes%s: no answer from %s"
            .formatted(
                proviso,
                remaining().stream()
                    .filter(node -> !hasAnswered(node))
                    .map(Member::name)
                    .collect(joining(", "))));
  }

  private Recalled answerOf(Member node) {
    return requireNonNull(answers.get(node.id()));
  }

  private Member whereItIs(Member member) {
    Member listed = newest.named(member.name());
    return hasAnswered(member)
        ? member.placedLike(answerOf(member).self())
        : listed == null ? member : member.placedLike(listed);
  }

  private boolean hasAnswered(Member member) {
    Recalled answer = answers.get(member.id());
    Member listed = Objects.requireNonNullElse(newest.named(member.name()), member);
    return answer != null
        && answer.self().name().equals(member.name())
        && !Doorman.isReplaced(answer.self(), listed);
  }

  private List<Member> remaining() {
    return members.values().stream()
        .filter(member -> member.status() != Member.Status.REMOVED && !member.isStandIn())
        .toList();
  }
}
