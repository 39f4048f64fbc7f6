package io.steadytail.redis.topology;

import io.steadytail.client.Operations;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * The rule of release 0.4.0, which a node follows while some may run that: a node that was down
 * gets no slots until it has warmed up. Any difference from that release would shift a client's
 * slots to and fro, so it must not be improved.
 *
 * <p>A node that turns cold while it is up keeps its slots, and so do nodes that start together.
 * One that has just started missed the outages, so it suspects all that it shares a partition with.
 */
final class WaitForWarmth {
  /** A node that gets few reads may never warm up. */
  private static final long LONGEST_WARMING_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** A node that was away for less has only been slow. */
  private static final long OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A node that does not hear from the others soon must still give a topology. */
  private static final long LONGEST_UNSURE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private enum Evidence {
    /** This node was not watching. */
    SUSPECTED,
    WAS_DOWN,
    /** It has said that it is cold, and the others that they are warm. */
    COLDER
  }

  private record Return(long sinceNanos, Evidence evidence) {}

  private final Loop loop;
  private final Operations operations;
  private final IntSupplier selfId;
  private final Map<Integer, Long> downSinceNanos = new HashMap<>();
  private final Map<Integer, Return> returns = new HashMap<>();
  private long lookedNanos;

  WaitForWarmth(Loop loop, Operations operations, IntSupplier selfId) {
    this.loop = loop;
    this.operations = operations;
    this.selfId = selfId;
    lookedNanos = loop.nowNanos() - OUTAGE_NANOS;
  }

  /** Those that were down or warming up at the last look. */
  Set<Integer> absent() {
    Set<Integer> nodes = new HashSet<>(downSinceNanos.keySet());
    returns.forEach(
        (id, back) -> {
          if (back.evidence != Evidence.SUSPECTED) {
            nodes.add(id);
          }
        });
    return nodes;
  }

  /** False while it has yet to learn whom the other nodes leave out. */
  boolean isSure() {
    return downSinceNanos.containsKey(selfId.getAsInt())
        || returns.entrySet().stream()
            .filter(entry -> entry.getValue().evidence == Evidence.SUSPECTED)
            .filter(entry -> !downSinceNanos.containsKey(entry.getKey()))
            .allMatch(entry -> lookedNanos - entry.getValue().sinceNanos > LONGEST_UNSURE_NANOS);
  }

  long sinceLookNanos() {
    return loop.nowNanos() - lookedNanos;
  }

  void look(ClusterMap map, Set<Integer> down) {
    long now = loop.nowNanos();
    // This node has just started, or stood still. Unless it is new, the others have missed it.
    if (now - lookedNanos >= OUTAGE_NANOS) {
      var suspicion = new Return(now, Evidence.SUSPECTED);
      map.placements().stream()
          .filter(placement -> placement.members().contains(selfId.getAsInt()))
          .flatMap(placement -> placement.members().stream())
          .forEach(id -> returns.putIfAbsent(id, suspicion));
    }
    lookedNanos = now;
    downSinceNanos.keySet().retainAll(down);
    for (int id : down) {
      downSinceNanos.putIfAbsent(id, now);
      if (isInAnOutage(id)) {
        returns.put(id, new Return(now, Evidence.WAS_DOWN));
      }
    }
    for (var entry : new HashMap<>(returns).entrySet()) {
      if (!down.contains(entry.getKey())) {
        follow(map, entry.getKey(), entry.getValue(), now);
      }
    }
  }

  private void follow(ClusterMap map, int id, Return back, long now) {
    Optional<Boolean> warm = operations.probe(id);
    if (warm.orElse(false) || now - back.sinceNanos > LONGEST_WARMING_NANOS) {
      returns.remove(id);
    } else {
      List<Optional<Boolean>> others = warmthOfOthers(map, id);
      if (others.contains(Optional.of(false))) {
        returns.remove(id);
      } else if (warm.isPresent() && !others.contains(Optional.<Boolean>empty())) {
        returns.put(id, new Return(back.sinceNanos, Evidence.COLDER));
      }
    }
  }

  private boolean isInAnOutage(int id) {
    Long since = downSinceNanos.get(id);
    return since != null && loop.nowNanos() - since >= OUTAGE_NANOS;
  }

  /** Every node asks the same two, so that all tell their clients the same. */
  private List<Optional<Boolean>> warmthOfOthers(ClusterMap map, int id) {
    return map.present().stream()
        .filter(other -> other.id() != id && other.status() == Member.Status.ACTIVE)
        .limit(2)
        .map(other -> isInAnOutage(other.id()) ? Optional.of(false) : operations.probe(other.id()))
        .toList();
  }
}
