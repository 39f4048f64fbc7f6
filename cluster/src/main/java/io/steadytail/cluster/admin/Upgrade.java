package io.steadytail.cluster.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toList;

import io.steadytail.cluster.admin.ClusterStatus.Problem;
import io.steadytail.cluster.wire.Control;
import io.steadytail.cluster.wire.Control.Report;
import io.steadytail.core.ClusterVersion;
import io.steadytail.protocol.map.Member;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Where a rolling upgrade stands, by a census, and the step that finishes it. */
public final class Upgrade {
  private static final String FINISH = "steadytail upgrade finish";
  private static final Duration POLL = Duration.ofMillis(300);
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final int NODES_NAMED = 6;

  /** The cluster version before and after. They are equal if there was nothing to finish. */
  public record Finished(int from, int to) {}

  private final Census census;
  private final int version;

  /** The newest that any node's release has. */
  private final int target;

  /** The nodes whose releases lack it. */
  private final List<Integer> older;

  private final List<Integer> silent;

  Upgrade(Census census) {
    this.census = census;
    Collection<Report> reports = census.reports.values();
    version = census.map.clusterVersion();
    target = reports.stream().mapToInt(Upgrade::newestOf).reduce(version, Math::max);
    older = reports.stream().filter(node -> newestOf(node) < target).map(Report::node).toList();
    silent = census.silent().stream().map(Member::id).toList();
  }

  /** What {@code status} says. Empty unless an upgrade is under way. */
  Optional<Problem> notice() {
    String releases = releases();
    if (target == version) {
      return census.reports.values().stream().map(Report::version).distinct().count() < 2
          ? Optional.empty()
          : notice("the nodes' releases differ: " + releases, "bring them all to one release");
    }
    String next =
        !older.isEmpty()
            ? "upgrade %s, and then run: %s".formatted(names(older), FINISH)
            : !silent.isEmpty()
                ? "start %s on the new release, and then run: %s".formatted(names(silent), FINISH)
                : "to turn on version %d, run: %s".formatted(target, FINISH);
    // A cluster below that version may have come here straight from any earlier release.
    String wayBack =
        version < ClusterVersion.OLDEST ? "0.5.0, but to no earlier release" : "the older release";
    boolean pledged =
        census.reports.values().stream().anyMatch(node -> node.versions().pledged() > version);
    return notice(
        "an upgrade is under way at cluster version %d: %s".formatted(version, releases),
        next
            + (pledged
                ? ". That command has begun already, so don't go back to the older release"
                : ". Until then, any node can go back to " + wayBack));
  }

  /** It changes nothing unless every node answers, with a release that has the target. */
  CompletableFuture<Finished> finish(Inquiry inquiry) {
    if (!silent.isEmpty()) {
      throw refusal("no answer from %s, so start or remove each".formatted(names(silent)));
    } else if (!older.isEmpty()) {
      throw refusal("upgrade %s first (%s)".formatted(names(older), releases()));
    } else if (target == version) {
      return completedFuture(new Finished(version, version));
    } else if (census.outlook().isEmpty()) {
      throw refusal("the map has no leader; see 'steadytail status'");
    }
    long deadlineNanos = inquiry.loop().nowNanos() + PATIENCE.toNanos();
    return inquiry
        .ask(census.map.present(), new Control.Pledge(target), Report.class)
        .thenCompose(answers -> raise(inquiry, census, pledgers(answers.values()), deadlineNanos));
  }

  private NavigableSet<Integer> pledgers(Collection<Report> answers) {
    return answers.stream()
        .filter(node -> node.versions().pledged() >= target)
        .map(Report::node)
        .collect(toCollection(TreeSet::new));
  }

  private CompletableFuture<Finished> raise(
      Inquiry inquiry, Census now, NavigableSet<Integer> pledgers, long deadlineNanos) {
    if (now.map.clusterVersion() >= target) {
      return completedFuture(new Finished(version, target));
    }
    List<Integer> missing =
        now.map.present().stream().map(Member::id).filter(id -> !pledgers.contains(id)).toList();
    if (!missing.isEmpty()) {
      throw interruption(now.names(missing, ", ") + " did not confirm the new release");
    } else if (inquiry.loop().nowNanos() - deadlineNanos > 0) {
      throw interruption("the map's leader has not raised the version");
    }
    List<Member> leader =
        now.outlook().map(heard -> now.map.member(heard.leader())).stream().toList();
    return inquiry
        .ask(leader, new Control.Raise(target, pledgers, false), Report.class)
        .thenCompose(_ -> inquiry.after(POLL))
        .thenCompose(_ -> inquiry.census(false))
        .thenCompose(later -> raise(inquiry, later, pledgers, deadlineNanos));
  }

  private static int newestOf(Report node) {
    return node.versions().range().newest();
  }

  /** As in "n1, n2 on 0.5.0; n3 on 0.6.0". */
  private String releases() {
    return census.reports.values().stream()
        .collect(groupingBy(Report::version, TreeMap::new, toList()))
        .entrySet()
        .stream()
        .map(on -> names(on.getValue().stream().map(Report::node).toList()) + " on " + on.getKey())
        .collect(joining("; "));
  }

  private String names(List<Integer> nodes) {
    return nodes.stream().map(census::name).sorted().limit(NODES_NAMED).collect(joining(", "))
        + (nodes.size() > NODES_NAMED ? " and " + (nodes.size() - NODES_NAMED) + " more" : "");
  }

  private static Optional<Problem> notice(String what, String remedy) {
    return Optional.of(new Problem(what, 0, null, remedy));
  }

  private static IllegalStateException refusal(String why) {
    return new IllegalStateException("nothing was changed: " + why);
  }

  private static IllegalStateException interruption(String why) {
    return new IllegalStateException(
        "the upgrade is not finished, since "
            + why
            + ". Some nodes can no longer go back: run all on the new release, and repeat this");
  }
}
