package io.steadytail.cluster.admin;

import static io.steadytail.cluster.admin.ClusterStatus.Problem.BY_ITSELF;
import static java.util.Objects.requireNonNull;

import io.steadytail.cluster.admin.ClusterStatus.NodeStatus;
import io.steadytail.cluster.admin.ClusterStatus.Problem;
import io.steadytail.cluster.lease.Electorate;
import io.steadytail.cluster.raft.SeatCheck;
import io.steadytail.cluster.wire.Control.Report;
import io.steadytail.cluster.wire.Outlook;
import io.steadytail.cluster.wire.SeatState;
import io.steadytail.engine.Store;
import io.steadytail.engine.Trouble;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.map.Placement.Phase;
import io.steadytail.replica.ShardStatus.Behind;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.Shortage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Works out from a census what is wrong, and what would put it right. */
final class Diagnosis {
  /** Time enough to rebuild the map, and then to give a disk its number. */
  private static final long ADMISSION_MILLIS = 30_000;

  /** Puts node-9 before node-10. */
  private static final Comparator<Member> BY_NAME =
      Comparator.comparingInt((Member node) -> node.name().length()).thenComparing(Member::name);

  private static final long LONG_WAIT_MILLIS = 20_000;

  private static final String CHECK_NETWORK = "the nodes run, so check the network between them";
  private static final String ADD_A_NODE = "add a node, so that there are three";

  private static final String TOMBSTONES_GO =
      "they go within minutes wherever two copies serve; if this recurs, ";

  private static final Set<Stage> FETCHING = EnumSet.of(Stage.FETCHING_VALUES, Stage.SHORT_OF_ROOM);

  private final Census census;
  private final Advice advice;
  private final Optional<Outlook> outlook;
  private final List<Problem> problems = new ArrayList<>();
  private final List<Problem> warnings = new ArrayList<>();

  private Diagnosis(Census census) {
    this.census = census;
    advice = new Advice(census);
    outlook = census.outlook();
  }

  static ClusterStatus of(Census census) {
    return new Diagnosis(census).status();
  }

  private ClusterStatus status() {
    int whole = 0;
    int unavailable = 0;
    int moving = 0;
    int swapped = 0;
    List<Placement> placements = census.map.placements();
    for (int i = 0; i < placements.size(); i++) {
      int partition = i;
      Placement placement = placements.get(i);
      List<Integer> voters = placement.voters();
      whole += voters.stream().filter(n -> census.isWhole(n, partition)).count() == 3 ? 1 : 0;
      unavailable += voters.stream().filter(n -> census.votes(n, partition)).count() < 2 ? 1 : 0;
      moving += placement.phase() == Phase.STABLE ? 0 : 1;
      swapped += placement.phase() == Phase.SWAPPED ? 1 : 0;
    }
    examineLeases();
    examineLosses();
    census.map.members().values().forEach(this::examine);
    if (swapped > 0) {
      problems.add(
          new Problem("a move is handing over, with two voters", swapped, null, BY_ITSELF));
    }
    if (problems.isEmpty()) {
      examineSeats();
    }
    problems.sort(Comparator.comparing(problem -> !problem.needsOperator()));
    examineLeader();
    if (Stream.concat(problems.stream(), warnings.stream()).anyMatch(Problem::needsOperator)) {
      problems.replaceAll(Problem::besideLastingTrouble);
      warnings.replaceAll(Problem::besideLastingTrouble);
    }
    new Upgrade(census).notice().ifPresent(warnings::add);
    if (!hasSpareNode()
        && census.map.present().stream().anyMatch(m -> m.status() == Member.Status.LEAVING)) {
      warnings.add(new Problem("a leaving node has nowhere to move its data", 0, null, ADD_A_NODE));
    }
    boolean healthy = whole == placements.size() && problems.isEmpty();
    Integer movesLeft = outlook.map(Outlook::movesLeft).filter(left -> left >= 0).orElse(null);
    boolean planIsCurrent =
        outlook.filter(heard -> heard.mapVersion() == census.map.version()).isPresent();
    return new ClusterStatus(
        healthy,
        healthy
            && planIsCurrent
            && Integer.valueOf(0).equals(movesLeft)
            && census.map.present().stream().allMatch(m -> m.status() == Member.Status.ACTIVE),
        census.map.clusterId().toString(),
        census.map.name().isEmpty() ? null : census.map.name(),
        census.map.version(),
        census.map.clusterVersion(),
        placements.size(),
        whole,
        unavailable,
        moving,
        movesLeft,
        outlook.map(heard -> census.name(heard.leader())).orElse(null),
        problems,
        warnings,
        census.map.members().values().stream().sorted(BY_NAME).map(this::nodeStatus).toList());
  }

  /** Nodes lose their leases together and for one cause, so they are one problem. */
  private void examineLeases() {
    List<Integer> without =
        census.reports.keySet().stream()
            .filter(node -> census.isServing(node) && census.lacksLease(node))
            .toList();
    if (!without.isEmpty()) {
      String what =
          "no lease on %s: a node serves only while it hears from most of the cluster"
              .formatted(census.names(without, ", "));
      problems.add(new Problem(what, 0, null, remedyForNoLease()));
    }
  }

  private String remedyForNoLease() {
    IntPredicate runs = census.reports::containsKey;
    IntPredicate numbered =
        node -> requireNonNull(census.reports.get(node)).unnumberedMillis() == null;
    if (new Electorate(census.map).mayAdmitDisks(runs, numbered)) {
      return "most nodes run, so this ends within seconds unless the network between them is cut";
    }
    List<Integer> silent = census.silent().stream().map(Member::id).toList();
    return "start %s again, or mend the network".formatted(census.names(silent, ", "));
  }

  /** One command ends all these waits, so they are one problem. */
  private void examineLosses() {
    List<Behind> waiting =
        census.reports.values().stream()
            .flatMap(report -> report.behind().stream())
            .filter(behind -> behind.stage() == Stage.WAITING_FOR_OPERATOR)
            .toList();
    if (!waiting.isEmpty()) {
      List<Integer> lost =
          waiting.stream().flatMap(behind -> behind.nodes().stream()).distinct().sorted().toList();
      List<Integer> restarted = advice.restarted(waiting);
      List<Integer> gone = lost.stream().filter(node -> !restarted.contains(node)).toList();
      problems.add(
          new Problem(
              (restarted.isEmpty() ? "two copies are" : "a copy is")
                  + " bad or gone, on "
                  + census.names(gone.isEmpty() ? lost : gone, ", "),
              (int) waiting.stream().mapToInt(Behind::partition).distinct().count(),
              longest(waiting),
              advice.onLoss(waiting, lost)));
    }
  }

  private static long longest(List<Behind> waits) {
    return waits.stream().mapToLong(Behind::forMillis).max().orElse(0);
  }

  private void examine(Member node) {
    int held = census.partitionsOf(node.id());
    Report report = census.reports.get(node.id());
    if (node.status() == Member.Status.REMOVED) {
      if (held > 0) {
        String remedy = hasSpareNode() ? restoring(node.id()) : ADD_A_NODE;
        problems.add(new Problem("a copy was lost with " + node.name(), held, null, remedy));
      }
    } else if (report == null) {
      Long millis = outlook.map(heard -> heard.silentMillis().get(node.id())).orElse(null);
      String what =
          node.name()
              + (census.isHeardByLeader(node.id())
                  ? " doesn't answer here, though the map's leader heard it seconds ago"
                  : " doesn't answer");
      (held > 0 ? problems : warnings)
          .add(new Problem(what, held, millis, advice.onSilence(List.of(node.id()))));
    } else if (report.unnumberedMillis() != null) {
      String what = node.name() + " has a new or returned disk, which the map has yet to admit";
      String remedy =
          "remove any node that is dead for good; see that most nodes run, not counting new disks,"
              + " and that the map's leader reaches "
              + node.address();
      boolean late = report.unnumberedMillis() > ADMISSION_MILLIS;
      (held > 0 ? problems : warnings)
          .add(new Problem(what, held, report.unnumberedMillis(), late ? remedy : BY_ITSELF));
    } else if (!report.started() && report.sickness() != Trouble.DISK_HUNG) {
      (held > 0 ? problems : warnings)
          .add(new Problem(node.name() + " is opening its stores", held, null, BY_ITSELF));
    } else if (!report.started() || report.outOfService()) {
      Long millis = outlook.map(heard -> heard.silentMillis().get(node.id())).orElse(null);
      String what = node.name() + "'s " + report.sickness().describe() + ", so it can't store";
      (held > 0 ? problems : warnings).add(new Problem(what, held, millis, cure(node.id())));
    } else {
      examineReplicas(node, report);
    }
  }

  /** A newcomer needs both of the members that are left. */
  private String restoring(int removed) {
    List<Integer> awaited =
        census.partnersOf(removed).stream()
            .filter(node -> !census.map.isRemoved(node) && !census.isInService(node))
            .filter(node -> census.isServing(node) || !census.reports.containsKey(node))
            .toList();
    return awaited.isEmpty()
        ? BY_ITSELF
        : "some can't be restored until the trouble of %s is put right"
            .formatted(census.names(awaited, " and "));
  }

  private String cure(int sick) {
    String cure =
        switch (census.sickness(sick)) {
          case INDEX_FULL -> advice.onFullIndex(sick, "%s");
          case DISK_FULL, DISK_JAMMED -> "give %s more space, and it rejoins by itself";
          default -> "mend the disk of %s, and it rejoins by itself";
        };
    // With others in trouble too, its copies may be needed, and the cause is likely a shared one.
    boolean alone =
        census.map.present().stream()
            .map(Member::id)
            .allMatch(
                n ->
                    n == sick
                        || (census.isServing(n)
                            && census.sickness(n) == Trouble.NONE
                            && !census.isCutOff(n)));
    String name = census.name(sick);
    return cure.formatted(name)
        + (alone && !census.sharesWithRemoved(sick)
            ? "; or give it up for good: steadytail node remove " + name
            : "");
  }

  private void examineReplicas(Member node, Report report) {
    if (report.warming() && report.behind().isEmpty()) {
      problems.add(new Problem(node.name() + " is warming up", 0, null, BY_ITSELF));
    }
    int unaccounted = census.unaccounted(node.id());
    if (unaccounted > 0) {
      problems.add(new Problem(node.name() + " has an old map", unaccounted, null, BY_ITSELF));
    } else if (!census.followsMap(report)) {
      String what = node.name() + " and the map differ on who holds its partitions";
      problems.add(new Problem(what, 0, null, BY_ITSELF));
    }
    if (Boolean.TRUE.equals(report.lacksLua())) {
      String what = node.name() + " can't start Lua, so it refuses its Redis clients' scripts";
      warnings.add(new Problem(what, 0, null, "its log says why: mend that, or restart it"));
    }
    examineContact(node);
    examineSetAside(node);
    boolean starved = examineRoom(node, report);
    Map<List<Object>, List<Behind>> alike =
        report.behind().stream()
            .filter(each -> holdsUpPartition(node, each))
            .filter(each -> !starved || !FETCHING.contains(each.stage()))
            .collect(
                Collectors.groupingBy(Diagnosis::cause, LinkedHashMap::new, Collectors.toList()));
    alike.values().forEach(group -> problems.add(describe(node, group)));
  }

  /** Such copies harm nothing, unless the map gives the node one of those partitions. */
  private void examineSetAside(Member node) {
    List<Behind> kept = census.setAside(node.id());
    if (!kept.isEmpty()) {
      boolean inTheWay =
          kept.stream()
              .anyMatch(
                  copy ->
                      census.map.placements().get(copy.partition()).holders().contains(node.id()));
      String what =
          "%s keeps %d values unused, from before a loss that was accepted without it%s"
              .formatted(
                  node.name(),
                  kept.stream().mapToLong(Behind::heldKeys).sum(),
                  inTheWay ? ", and so can't serve those partitions" : "");
      String remedy =
          "some may be the last copies; to erase them: steadytail node discard " + node.name();
      (inTheWay ? problems : warnings).add(new Problem(what, kept.size(), null, remedy));
    }
  }

  /** What a node's peers know of it, and it may not. */
  private void examineContact(Member node) {
    List<Integer> cutOff =
        census.reports.keySet().stream()
            .filter(peer -> census.failsToReach(peer, node.id()))
            .toList();
    int leftOut =
        (int)
            IntStream.range(0, census.map.placements().size())
                .filter(p -> census.behind(node.id(), p) == null && census.isLeftOut(node.id(), p))
                .count();
    if (!cutOff.isEmpty()) {
      String what = census.names(cutOff, " and ") + " can't reach " + node.name();
      problems.add(new Problem(what, leftOut, null, "it runs, so check the network between them"));
    } else if (leftOut > 0 && census.sickness(node.id()) == Trouble.NONE) {
      problems.add(
          new Problem(node.name() + " is left out by its peers", leftOut, null, BY_ITSELF));
    }
  }

  /** Says whether the node can't take what its peers hold, which then explains its lag. */
  private boolean examineRoom(Member node, Report report) {
    Map<Store.Put, Integer> starved = new EnumMap<>(Store.Put.class);
    List<Shortage> shortages = Objects.requireNonNullElse(report.shortages(), List.of());
    long tombstones = shortages.stream().mapToLong(Shortage::tombstones).sum();
    long keys = tombstones + shortages.stream().mapToLong(Shortage::values).sum();
    for (Shortage shortage : shortages) {
      starved.merge(shortage.full(), shortage.starved(), Integer::sum);
    }
    starved.forEach(
        (full, partitions) -> {
          boolean index = full == Store.Put.INDEX_FULL;
          String effect =
              partitions > 0
                  ? "can't take what its peers hold"
                  : index ? "refuses new keys" : "refuses writes";
          String what =
              "%s's %s is full, so it %s".formatted(node.name(), index ? "index" : "disk", effect);
          String remedy =
              (index ? advice.onFullIndex(node.id(), "it") : "give it more space")
                  + (partitions > 0 ? "" : ", delete keys, or add nodes");
          if (index && partitions == 0 && tombstones > keys / 2) {
            // Deleting more would only add to them.
            what +=
                ", and %d%% of it is deleted or expired keys".formatted(100 * tombstones / keys);
            remedy = TOMBSTONES_GO + advice.onFullIndex(node.id(), "it");
          }
          problems.add(new Problem(what, partitions, null, remedy));
        });
    return starved.values().stream().anyMatch(partitions -> partitions > 0);
  }

  private boolean holdsUpPartition(Member node, Behind behind) {
    return behind.stage() != Stage.WAITING_FOR_OPERATOR
        && behind.stage() != Stage.SET_ASIDE
        && census.map.placements().get(behind.partition()).voters().contains(node.id());
  }

  private static List<Object> cause(Behind behind) {
    boolean waits =
        behind.stage() == Stage.WAITING_FOR_PEERS
            || behind.stage() == Stage.MENDING_DAMAGE
            || behind.stage() == Stage.PARTED;
    return List.of(behind.stage(), waits ? behind.nodes() : List.of());
  }

  private Problem describe(Member node, List<Behind> group) {
    Behind first = group.getFirst();

    long missing = group.stream().mapToLong(Behind::missingKeys).sum();
    String names = census.names(first.nodes(), " and ");
    List<Integer> down =
        first.nodes().stream().filter(n -> !census.reports.containsKey(n)).toList();
    String what =
        switch (first.stage()) {
          case WAITING_FOR_PEERS, WAITING_FOR_OPERATOR ->
              "can't vote until it hears from " + (names.isEmpty() ? "its peers" : names);

          case LISTING_VERSIONS -> "is finding out what it missed";
          case MENDING_DAMAGE ->
              missing > 0 ? "has " + missing + " damaged values" : "is mending damaged files";
          case FETCHING_VALUES, SHORT_OF_ROOM ->
              "is fetching " + (missing > 0 ? missing + " values" : "values");
          case MOVING, SET_ASIDE -> "is taking over from a move";
          case PARTED -> "holds another history than " + names + ", and can't tell which went on";
        };
    String remedy = BY_ITSELF;
    if (first.stage() == Stage.PARTED) {
      remedy =
          "a disk that was given up has come back: stop its node, move the folder away, and start"
              + " the node with an empty one";
    } else if (first.stage() == Stage.WAITING_FOR_PEERS && !down.isEmpty()) {
      remedy = advice.onSilence(down);
    } else if (first.stage() == Stage.WAITING_FOR_PEERS
        && longest(group) > LONG_WAIT_MILLIS
        && !names.isEmpty()
        && first.nodes().stream().allMatch(peer -> census.isWhole(peer, first.partition()))) {
      remedy = "they run, so check the network between them and " + node.name();
    } else if (first.stage() == Stage.MENDING_DAMAGE && !names.isEmpty()) {
      remedy =
          "some can't be read on %s either: mend a disk, or write or delete the keys that `status` names"
              .formatted(names);
    }
    for (int peer : first.nodes()) {
      remedy = down.isEmpty() && census.sickness(peer).stopsLog() ? cure(peer) : remedy;
    }
    return new Problem(node.name() + " " + what, group.size(), longest(group), remedy);
  }

  /** Seats heal after the data, and whatever holds up the data is the better explanation. */
  private void examineSeats() {
    List<SeatState> states =
        census.reports.values().stream().map(Report::seat).filter(Objects::nonNull).toList();
    for (String fault : SeatCheck.faults(census.map, census.reports.keySet(), states)) {
      problems.add(new Problem(fault, 0, null, remedyForSilence()));
    }
  }

  private String remedyForSilence() {
    List<Integer> silent = census.silent().stream().map(Member::id).toList();
    return silent.isEmpty() ? BY_ITSELF : advice.onSilence(silent);
  }

  private void examineLeader() {
    if (outlook.isEmpty()) {
      String what = "the map has no leader, so nodes can't join or be replaced";
      boolean late = census.silent().isEmpty() && census.unledMillis() > ADMISSION_MILLIS;
      String remedy =
          late ? CHECK_NETWORK + ", and that their disks have room" : remedyForSilence();
      warnings.add(new Problem(what, 0, census.unledMillis(), remedy));
      return;
    }
    List<Integer> unled =
        census.reports.values().stream()
            .filter(report -> report.unledMillis() > ADMISSION_MILLIS)
            .map(Report::node)
            .toList();
    if (!unled.isEmpty()) {
      String what = "the map's leader doesn't reach " + census.names(unled, ", ");
      warnings.add(new Problem(what, 0, null, CHECK_NETWORK));
    }
    if (!outlook.get().brake().isEmpty() && !census.silent().isEmpty()) {
      String what = "automatic replacement has stopped: " + outlook.get().brake();
      warnings.add(new Problem(what, 0, null, remedyForSilence()));
    }
  }

  private boolean hasSpareNode() {
    return census.map.present().stream().filter(m -> m.status() == Member.Status.ACTIVE).count()
        >= 3;
  }

  private NodeStatus nodeStatus(Member node) {
    Report report = census.reports.get(node.id());
    List<Behind> behind = report == null ? List.of() : report.behind();
    int whole = report == null ? 0 : report.whole();
    Map<String, JsonNode> figures = new LinkedHashMap<>();
    if (report != null) {
      report.figures().forEachEntry(figures::put);
    }
    return new NodeStatus(
        node.id(),
        node.name(),
        node.zone(),
        node.address(),
        node.status(),
        report == null ? null : report.version(),
        census.isServing(node.id()),
        report != null && report.draining(),
        outlook.stream().flatMap(o -> o.seats().stream()).anyMatch(s -> s.node() == node.id()),
        census.partitionsOf(node.id()),
        whole,
        whole + (int) behind.stream().filter(Behind::voting).count(),
        behind.size(),
        figures);
  }
}
