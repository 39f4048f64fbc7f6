package io.steadytail.redis.topology;

import io.steadytail.client.Operations;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapSource;
import io.steadytail.protocol.map.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * The nodes that get no slots: those that are down, and those that were, until they have warmed up.
 *
 * <p>Invariant: this only prolongs an absence, so it adds no shift of slots, at which a client's
 * commands could overtake each other. A node that turns cold while it is up keeps its slots. So do
 * nodes that start together, or the first to be warm would get them all.
 *
 * <p>A client asks any node, so nodes that disagree would shift its slots to and fro. One that has
 * just started missed the outages, so it suspects every node that it shares a partition with.
 */
public final class Absences {
  private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A node that gets few reads may never warm up. */
  private static final long LONGEST_WARMING_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** A node that was away for less has only been slow. */
  private static final long OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A node that does not hear from the others soon must still give a topology. */
  private static final long LONGEST_UNSURE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long UNSURE_LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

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
  private final MapSource maps;
  private final IntSupplier selfId;
  private final Map<Integer, Long> downSinceNanos = new HashMap<>();
  private final Map<Integer, Return> returns = new HashMap<>();
  private long lookedNanos;

  public Absences(Loop loop, Operations operations, MapSource maps, IntSupplier selfId) {
    this.loop = loop;
    this.operations = operations;
    this.maps = maps;
    this.selfId = selfId;
    lookedNanos = loop.nowNanos() - OUTAGE_NANOS;
  }

  /** Call it once, on the loop. */
  public void watch() {
    ClusterMap map = maps.current();
    if (map != null && selfId.getAsInt() != Member.NONE) {
      look(map);
    }
    loop.schedule(LOOK_NANOS, this::watch);
  }

  Set<Integer> current(ClusterMap map) {
    look(map);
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
    ClusterMap map = maps.current();
    if (map == null || selfId.getAsInt() == Member.NONE) {
      return true;
    }
    if (loop.nowNanos() - lookedNanos >= UNSURE_LOOK_NANOS) {
      look(map);
    }
    return downSinceNanos.containsKey(selfId.getAsInt())
        || returns.entrySet().stream()
            .filter(entry -> entry.getValue().evidence == Evidence.SUSPECTED)
            .filter(entry -> !downSinceNanos.containsKey(entry.getKey()))
            .allMatch(entry -> lookedNanos - entry.getValue().sinceNanos > LONGEST_UNSURE_NANOS);
  }

  void whenSure(Runnable task) {
    if (isSure()) {
      task.run();
    } else {
      loop.schedule(UNSURE_LOOK_NANOS, () -> whenSure(task));
    }
  }

  private void look(ClusterMap map) {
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
    List<Integer> down = down(map);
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

  /**
   * The nodes that are silent. If those are the majority, it is this side that can serve next to
   * nothing, so clients are sent to the other.
   */
  private List<Integer> down(ClusterMap map) {
    List<Integer> silent = new ArrayList<>();
    List<Integer> reached = new ArrayList<>();
    for (Member member : map.present()) {
      (isSilent(member.id()) ? silent : reached).add(member.id());
    }
    return silent.size() > reached.size() ? reached : silent;
  }

  private boolean isSilent(int id) {
    return id != selfId.getAsInt() && operations.seemsDown(id);
  }

  private void follow(ClusterMap map, int id, Return back, long now) {
    Optional<Boolean> warm = operations.isWarm(id);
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
        .map(other -> isInAnOutage(other.id()) ? Optional.of(false) : operations.isWarm(other.id()))
        .toList();
  }
}
