package io.steadytail.cluster.admin;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.steadytail.cluster.wire.IndexLimit;
import io.steadytail.cluster.wire.Outlook;
import io.steadytail.protocol.map.Member;
import io.steadytail.replica.ShardStatus.Behind;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * When {@code status} may name a command that can't be undone. That a node doesn't answer here is
 * weak evidence: this machine may be busy, or the one that is cut off.
 */
final class Advice {
  /** Longer than a restart takes. */
  private static final Duration GONE_AFTER = Duration.ofSeconds(20);

  private final Census census;
  private final Optional<Outlook> outlook;

  Advice(Census census) {
    this.census = census;
    outlook = census.outlook();
  }

  /** For nodes that don't answer here. A known cause goes before any guess. */
  String onSilence(List<Integer> nodes) {
    for (int node : nodes) {
      String refusal = census.refusals.get(node);
      if (refusal != null) {
        String cure = "mend what keeps %s out of reach: %s".formatted(census.name(node), refusal);
        return census.isHeardByLeader(node) ? cure : cure + ". Otherwise, " + guessAtSilence(nodes);
      }
    }
    return guessAtSilence(nodes);
  }

  private String guessAtSilence(List<Integer> nodes) {
    List<Integer> missed = nodes.stream().filter(node -> !census.isHeardByLeader(node)).toList();
    if (missed.isEmpty()) {
      return "ask again; if this lasts, check this machine's load and its way to "
          + census.names(nodes, ", ");
    }
    String names = census.names(missed, ", ");
    long millis = outlook.map(heard -> heard.silentMillis().get(missed.getFirst())).orElse(0L);
    // Several silent nodes look the same as a network split, and may share partitions.
    boolean gone =
        census.silent().size() == 1
            && outlook.filter(heard -> heard.silentMillis().size() == 1).isPresent()
            && millis >= GONE_AFTER.toMillis();
    return gone
        ? "start it again; or if it is gone for good: steadytail node remove " + names
        : "start " + names + " again, or mend the network";
  }

  /** What would let a node's index grow. The sentence calls the node {@code subject}. */
  String onFullIndex(int node, String subject) {
    IndexLimit limit = requireNonNull(census.reports.get(node)).indexLimit();
    return switch (requireNonNullElse(limit, IndexLimit.SETTING)) {
      case SETTING -> "restart " + subject + " with a larger `index`";
      case MEMORY -> "restart " + subject + " with more memory (its `index` doesn't fit)";
      case SHARDS -> "replace " + subject + " by a node with more `shards` and a larger `index`";
    };
  }

  /** For partitions whose replicas say that two of their disks are lost. */
  String onLoss(List<Behind> waiting, List<Integer> lost) {
    // A wrong map gives a partition to empty nodes, until its real holders are heard.
    boolean looksEmpty =
        waiting.stream()
            .map(Behind::partition)
            .distinct()
            .anyMatch(
                partition ->
                    census.map.placements().get(partition).members().stream()
                        .allMatch(node -> isEmpty(node, partition)));
    List<Integer> silent = census.silent().stream().map(Member::id).toList();
    if (looksEmpty && !silent.isEmpty()) {
      return onSilence(silent);
    } else if (looksEmpty && census.holdsMoreThanMapped()) {
      return ClusterStatus.Problem.BY_ITSELF;
    }
    String goOn = onGoingOn(waiting, lost);
    List<Integer> copies =
        waiting.stream()
            .filter(this::wouldEndByVouching)
            .flatMap(wait -> wait.nodes().stream().filter(n -> isOnlyCopied(n, wait.partition())))
            .distinct()
            .sorted()
            .toList();
    if (copies.isEmpty()) {
      return goOn;
    }
    return ("the folders of %s are copies, which may be old. If each was copied after its node had stopped,"
            + " and the original has not run since, stop those nodes, run `steadytail node adopt --force` on their"
            + " folders, and start them again, which loses nothing. Otherwise: %s")
        .formatted(census.names(copies, ", "), goOn);
  }

  /** The {@code accept-loss} to run, and what it costs. */
  private String onGoingOn(List<Behind> waiting, List<Integer> lost) {
    List<Integer> restarted = restarted(waiting);
    if (restarted.isEmpty()) {
      return "go on without the writes that only they held: steadytail accept-loss "
          + census.names(lost, " ");
    }
    List<Integer> gone = lost.stream().filter(node -> !restarted.contains(node)).toList();
    boolean areEnough = waiting.stream().allMatch(wait -> isCoveredBy(gone, wait));
    return ("%s restarted, and the only disk that could confirm the last writes there is lost."
            + " (With `snapshots = never`, this would not be asked.)"
            + " Unless %s was put back to a snapshot, this loses nothing: steadytail accept-loss %s")
        .formatted(
            census.names(restarted, ", "),
            census.names(restarted, " or "),
            census.names(areEnough ? gone : lost, " "));
  }

  /** The nodes that are doubted only as possible snapshots, if every wait is for such a one. */
  List<Integer> restarted(List<Behind> waiting) {
    List<List<Integer>> doubted = waiting.stream().map(this::soundDisksIn).toList();
    return doubted.stream().anyMatch(List::isEmpty)
        ? List.of()
        : doubted.stream().flatMap(List::stream).distinct().sorted().toList();
  }

  /** The command finds the restarts beside a lost disk by itself. */
  private boolean isCoveredBy(List<Integer> named, Behind wait) {
    List<Integer> lost =
        wait.nodes().stream().filter(node -> !soundDisksIn(wait).contains(node)).toList();
    return !lost.isEmpty() && named.containsAll(lost);
  }

  private List<Integer> soundDisksIn(Behind wait) {
    return census.onlyDoubted(wait.partition(), wait.nodes());
  }

  private boolean wouldEndByVouching(Behind wait) {
    List<Integer> rest =
        wait.nodes().stream().filter(node -> !isOnlyCopied(node, wait.partition())).toList();
    return rest.size() < 2 || rest.equals(soundDisksIn(wait));
  }

  private boolean isOnlyCopied(int node, int partition) {
    Behind copy = census.behind(node, partition);
    return copy != null && copy.onlyCopied();
  }

  private boolean isEmpty(int node, int partition) {
    Behind copy = census.behind(node, partition);
    return copy == null ? !census.isServing(node) : copy.knownBad() && copy.heldKeys() == 0;
  }
}
