package io.steadytail.redis.topology;

import io.steadytail.client.Operations;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapSource;
import io.steadytail.protocol.map.Member;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * The nodes that get no slots.
 *
 * <p>Invariant: that depends only on who answers now. A client asks any node, so nodes that
 * disagree would shift its slots to and fro, and they have not all seen the same past.
 */
public final class Absences {
  private static final long PROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Loop loop;
  private final Operations operations;
  private final MapSource maps;
  private final IntSupplier selfId;
  private boolean probing;

  public Absences(Loop loop, Operations operations, MapSource maps, IntSupplier selfId) {
    this.loop = loop;
    this.operations = operations;
    this.maps = maps;
    this.selfId = selfId;
  }

  Set<Integer> current(ClusterMap map) {
    if (!probing) {
      probing = true;
      keepProbing(); // Only from now on, since many clusters have no cluster client.
    }
    return down(map);
  }

  /**
   * The nodes that are silent. If those are the majority, it is this side that can serve next to
   * nothing, so clients are sent to the other.
   */
  private Set<Integer> down(ClusterMap map) {
    Set<Integer> silent = new HashSet<>();
    Set<Integer> reached = new HashSet<>();
    for (Member member : map.present()) {
      (isSilent(member.id()) ? silent : reached).add(member.id());
    }
    return silent.size() > reached.size() ? reached : silent;
  }

  private boolean isSilent(int id) {
    return id != selfId.getAsInt() && operations.seemsDown(id);
  }

  /** Clients' requests would never reach a node that shares no partition with this one. */
  private void keepProbing() {
    ClusterMap map = maps.current();
    if (map != null) {
      map.present().forEach(member -> operations.probe(member.id()));
    }
    loop.schedule(PROBE_NANOS, this::keepProbing);
  }
}
