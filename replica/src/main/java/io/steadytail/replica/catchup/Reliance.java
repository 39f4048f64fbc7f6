package io.steadytail.replica.catchup;

import io.steadytail.replica.catchup.Fencing.Fenced;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Standing;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Whom a catch-up pulls from and waits for, given its {@link Trustees} (R4).
 *
 * <p>It goes by what peers last showed, which may be old. So it only steers: whether the sources
 * were enough is judged by their answers.
 */
final class Reliance {
  private final Partition partition;
  private final Round round;
  private final Map<Integer, Standing> lastShown;

  Reliance(Partition partition, Round round, Map<Integer, Standing> lastShown) {
    this.partition = partition;
    this.round = round;
    this.lastShown = lastShown;
  }

  /** With a trustee at hand, a source that is out of reach is not waited for. */
  List<Integer> needed(Fenced plan) {
    if (isTrusteeAtHand(plan)) {
      return plan.sources().stream().filter(partition::reaches).toList();
    }
    return awaitsTrustee(plan)
        ? plan.sources().stream().filter(this::mayReturn).toList()
        : plan.sources();
  }

  /** Starting over would throw a trustee away, since the seal that made it one has ended. */
  boolean hasTrustee(Fenced plan) {
    return isTrusteeAtHand(plan) || awaitsTrustee(plan);
  }

  /** Whether its trustees are only silent. A new fence would have to wait for them as well. */
  boolean awaitsTrustee(Fenced plan) {
    return !isTrusteeAtHand(plan) && yetToPull(plan).anyMatch(this::mayReturn);
  }

  List<Integer> outOfReach(Fenced plan) {
    return needed(plan).stream().filter(node -> !partition.reaches(node)).toList();
  }

  private boolean isTrusteeAtHand(Fenced plan) {
    return plan.trustees().areAmong(round.pulled()) || yetToPull(plan).anyMatch(partition::reaches);
  }

  private Stream<Integer> yetToPull(Fenced plan) {
    return lastShown.entrySet().stream()
        .filter(peer -> plan.trustees().includes(peer.getKey(), peer.getValue()))
        .map(Map.Entry::getKey)
        .filter(node -> !round.pulled().containsKey(node));
  }

  private boolean mayReturn(int node) {
    return !partition.shard.peers().isRemoved(node);
  }
}
