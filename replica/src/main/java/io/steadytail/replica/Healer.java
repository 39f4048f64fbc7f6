package io.steadytail.replica;

import io.steadytail.replica.ShardStatus.Behind;
import io.steadytail.replica.partition.ShardContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Healing} for each replica that has damaged values, again and again until it has
 * none. The store's own marks say which those are, so none is ever overlooked (R9).
 */
final class Healer {
  private final ShardContext shard;
  private final Map<Replica, Patient> patients = new LinkedHashMap<>();

  private static final class Patient {
    boolean busy;
    long notBeforeNanos;

    /** What the last pass could not get past, if only an operator can. */
    Healing.@Nullable Obstacle obstacle;

    /** It ends with the damage, so it covers no later loss. */
    Healing.Permission permission = Healing.Permission.NONE;

    Patient(long nowNanos) {
      notBeforeNanos = nowNanos;
    }
  }

  Healer(ShardContext shard) {
    this.shard = shard;
  }

  /** Call it at each tick, and when damage is found. */
  void tend(Replica replica) {
    if (!isDamaged(replica)) {
      return;
    }
    Patient patient = patients.computeIfAbsent(replica, _ -> new Patient(shard.now()));
    if (!patient.busy && shard.now() - patient.notBeforeNanos >= 0) {
      patient.busy = true;
      shard.catchUpTurns().take(release -> heal(replica, patient, release));
    }
  }

  /**
   * Only the partitions whose keepers the order lists were in the cost that the operator saw, and
   * only of those is it known who else has a copy.
   */
  void acceptLoss(LossOrder order) {
    Set<Integer> nodes = order.nodes();
    List<Integer> removed = nodes.stream().filter(shard.peers()::isRemoved).toList();
    patients.forEach(
        (replica, patient) -> {
          List<Integer> listed = order.keepers().get(replica.partition.id);
          if (listed != null && nodes.contains(shard.self())) {
            patient.permission = new Healing.Permission(removed, listed);
          }
        });
  }

  void tick() {
    patients.entrySet().removeIf(each -> !each.getValue().busy && !isDamaged(each.getKey()));
  }

  /** The waits that don't end by themselves. */
  List<Behind> waits() {
    return patients.entrySet().stream()
        .filter(each -> isDamaged(each.getKey()))
        .flatMap(
            each ->
                Stream.ofNullable(each.getValue().obstacle)
                    .filter(obstacle -> obstacle.outranks(each.getKey()))
                    .map(obstacle -> describe(each.getKey(), obstacle)))
        .toList();
  }

  /** Some of the keys whose values no member could read at the last try. */
  List<byte[]> unreadableKeys() {
    return patients.entrySet().stream()
        .filter(each -> isDamaged(each.getKey()))
        .flatMap(each -> Stream.ofNullable(each.getValue().obstacle))
        .flatMap(obstacle -> obstacle.unreadable().stream())
        .limit(Healing.MOST_KEYS_NAMED)
        .toList();
  }

  private void heal(Replica replica, Patient patient, Runnable release) {
    new Healing(
            replica,
            patient.permission,
            obstacle -> {
              patient.busy = false;
              patient.obstacle = obstacle;
              patient.notBeforeNanos = shard.now() + shard.settings().retryInterval().toNanos();
              release.run();
            })
        .start();
  }

  private static boolean isDamaged(Replica replica) {
    return !replica.partition.isClosed() && replica.partition.damagedValues() > 0;
  }

  private static Behind describe(Replica replica, Healing.Obstacle obstacle) {
    Behind lag = replica.catchUp.describe();
    return new Behind(
        lag.partition(),
        obstacle.stage(),
        obstacle.nodes(),
        lag.voting(),
        lag.missingKeys(),
        lag.forMillis(),
        lag.knownBad(),
        lag.onlyCopied(),
        lag.heldKeys());
  }
}
