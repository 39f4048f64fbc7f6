package io.steadytail.cluster.admin;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import io.steadytail.cluster.wire.Json;
import io.steadytail.protocol.map.Member;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What {@code status} shows.
 *
 * @param healthy whether every partition has three running voters that hold every value and have
 *     room for more, and the map's Raft group has healed
 * @param balanced whether it is healthy, and no copy is still to be moved
 * @param clusterVersion which messages, rules and formats are on
 * @param clusterName null if it has none
 * @param unavailablePartitions those with fewer than two voters
 * @param movesLeft null while the leader is planning, or there is none
 * @param problems why it is not healthy, worst first
 * @param warnings what is amiss besides
 */
public record ClusterStatus(
    boolean healthy,
    boolean balanced,
    String clusterId,
    @Nullable String clusterName,
    long mapVersion,
    int clusterVersion,
    int partitions,
    int wholePartitions,
    int unavailablePartitions,
    int movingPartitions,
    @Nullable Integer movesLeft,
    @Nullable String leader,
    List<Problem> problems,
    List<Problem> warnings,
    List<NodeStatus> nodes) {

  /**
   * Something that is wrong.
   *
   * @param partitions how many it affects
   * @param forMillis how long it has lasted, if that is known
   * @param remedy what ends it
   */
  public record Problem(String what, int partitions, @Nullable Long forMillis, String remedy) {
    static final String BY_ITSELF = "it ends by itself";
    private static final String AFTER_THE_REST = "it may last until the other trouble is put right";

    public boolean needsOperator() {
      return !remedy.equals(BY_ITSELF) && !remedy.equals(AFTER_THE_REST);
    }

    /** Beside one that needs an operator. Every wait is for other nodes, so none is sure to end. */
    Problem besideLastingTrouble() {
      return needsOperator() ? this : new Problem(what, partitions, forMillis, AFTER_THE_REST);
    }
  }

  /**
   * One node, removed or not.
   *
   * @param version the release that it runs, or null if it doesn't answer
   * @param serving whether it answered, and has its stores open
   * @param seat whether it is in the map's Raft group
   * @param partitions how many the map gives it
   * @param voting how many it votes on, whole or not
   * @param figures its counters, which appear beside the other fields in JSON
   */
  public record NodeStatus(
      int id,
      String name,
      String zone,
      String address,
      Member.Status state,
      @Nullable String version,
      boolean serving,
      boolean draining,
      boolean seat,
      int partitions,
      int whole,
      int voting,
      int behind,
      @JsonAnyGetter Map<String, JsonNode> figures) {}

  public NodeStatus node(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst().orElseThrow();
  }

  /** The verdict in a line. */
  public String headline() {
    return (healthy ? "Healthy: " : "NOT HEALTHY: ")
        + wholePartitions
        + " of "
        + partitions
        + " partitions have three whole copies"
        + (unavailablePartitions > 0 ? ", and " + unavailablePartitions + " are unavailable." : ".")
        + (movesLeft != null && movesLeft > 0
            ? " " + movesLeft + " copies are still to move."
            : "");
  }

  public String toJson() {
    return Json.pretty(this);
  }
}
