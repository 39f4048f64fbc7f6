package io.steadytail.sim.cluster;

import io.steadytail.sim.history.Operation;
import io.steadytail.testkit.SimWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Every error that the nodes' wall clocks have had, to work out when a value may expire.
 *
 * <p>A node that is cut off goes on counting from a peer's last reading. So a clock counts as being
 * as far ahead, or behind, as it has ever been.
 */
final class Clocks {
  private record Jump(long atNanos, long errorMillis) {}

  private final Map<String, List<Jump>> jumps = new TreeMap<>();

  void jumped(String node, long atNanos, long errorMillis) {
    jumps.computeIfAbsent(node, _ -> new ArrayList<>()).add(new Jump(atNanos, errorMillis));
  }

  /** The first moment at which two nodes' clocks can have reached a Unix time. */
  long twoReachNanos(long unixMillis) {
    return jumps.values().stream()
        .mapToLong(node -> reachesNanos(node, unixMillis))
        .sorted()
        .skip(1)
        .findFirst()
        .orElse(Operation.NEVER);
  }

  /** The furthest behind that two clocks have been up to some moment, as zero or less. */
  long twoLaggedMillis(long untilNanos) {
    return jumps.values().stream()
        .mapToLong(
            node ->
                node.stream()
                    .filter(jump -> jump.atNanos <= untilNanos)
                    .mapToLong(Jump::errorMillis)
                    .reduce(0, Math::min))
        .sorted()
        .skip(1)
        .findFirst()
        .orElse(0);
  }

  private static long reachesNanos(List<Jump> node, long unixMillis) {
    long earliest = Operation.NEVER;
    for (Jump jump : node) {
      long dueNanos = (unixMillis - jump.errorMillis - SimWorld.START_WALL_MILLIS) * 1_000_000;
      earliest = Math.min(earliest, Math.max(jump.atNanos, dueNanos));
    }
    return earliest;
  }
}
