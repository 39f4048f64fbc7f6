package io.steadytail.replica;

import io.steadytail.engine.Pulse;
import io.steadytail.engine.Replication;
import io.steadytail.replica.partition.ShardContext;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Lets peers tell an old snapshot of an idle disk from the disk itself (R4).
 *
 * <p>Every few seconds a shard saves a higher {@link Pulse}, which its pongs then show. The same
 * write saves the pulses that it has heard. A disk that lacks a pulse which a peer has heard is an
 * old copy, like one that is behind a peer's cursor.
 */
final class Pulses {
  private final ShardContext shard;
  private final Replication store;
  private long dueNanos;
  private boolean saving;

  Pulses(ShardContext shard) {
    this.shard = shard;
    this.store = shard.store().replication();
    this.dueNanos = shard.now();
  }

  void tick(List<Replica> replicas) {
    hearPeers(replicas);
    if (!saving && shard.now() - dueNanos >= 0) {
      saving = true;
      dueNanos = shard.now() + shard.settings().pulseInterval().toNanos();
      if (!replicas.isEmpty() && replicas.stream().allMatch(Pulses::hasSavedItsCatchUp)) {
        store.forgetOldOpenings();
      }
      store.pulse(
          saved -> {
            saving = false;
            shard.peers().setOwnPulse(saved);
          });
    }
  }

  /** From then on, a cursor from an earlier life proves no rollback. */
  private static boolean hasSavedItsCatchUp(Replica replica) {
    return replica.partition.isWhole() && !replica.partition.isSaving();
  }

  /** A pulse is shown only beside a cursor into its opening, so no others need be kept. */
  private void hearPeers(List<Replica> replicas) {
    List<Pulse> heard = shard.peers().pulses();
    boolean anyNew = false;
    for (Pulse pulse : heard) {
      anyNew |= store.pulsesHeard(pulse.opening()) == 0;
      store.hear(pulse);
    }
    if (anyNew) {
      Stream<Long> named =
          replicas.stream()
              .flatMap(replica -> replica.partition.state.cursors().values().stream())
              .map(cursor -> cursor.position().opening());
      store.keepPulsesOf(
          Stream.concat(named, heard.stream().map(Pulse::opening)).collect(Collectors.toSet()));
    }
  }
}
