package io.steadytail.cluster.wire;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Placement;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a node has seen of the map, which can show that a Raft log has forgotten something.
 *
 * @param ahead by partition, the placements that its replicas know and its map doesn't; null until
 *     its stores are open
 */
public record Testimony(
    ClusterMap map, @JsonSetter(nulls = Nulls.SET) @Nullable SortedMap<Integer, Placement> ahead) {

  /** Those of the replicas' placements that a map has not reached. */
  public static SortedMap<Integer, Placement> ahead(
      ClusterMap map, SortedMap<Integer, Placement> known) {
    SortedMap<Integer, Placement> ahead = new TreeMap<>(known);
    ahead.entrySet().removeIf(each -> isWithin(each, map));
    return ahead;
  }

  /**
   * Whether a log that ends at this map holds all of it. Only a log's last change can be
   * uncommitted, so whatever is older is in it.
   */
  public boolean isWithin(ClusterMap last) {
    return ahead != null
        && (map.version() < last.version() || map.equals(last))
        && ahead.entrySet().stream().allMatch(known -> isWithin(known, last));
  }

  private static boolean isWithin(Map.Entry<Integer, Placement> known, ClusterMap last) {
    Placement logged = last.placements().get(known.getKey());
    return known.getValue().epoch() < logged.epoch() || known.getValue().equals(logged);
  }
}
