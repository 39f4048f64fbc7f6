package io.steadytail.bench.watch;

import io.steadytail.client.Count;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The figures at the start of one second. A node that did not answer keeps its last ones.
 *
 * @param nodes for each node, a figure for each {@link Stat}
 * @param answered for each node, whether its figures are new
 */
public record Sample(List<double[]> nodes, List<Boolean> answered, Map<String, Long> client) {
  public double of(int node, Stat stat) {
    return nodes.get(node)[stat.ordinal()];
  }

  public double sum(Stat stat) {
    return IntStream.range(0, nodes.size()).mapToDouble(node -> of(node, stat)).sum();
  }

  public double max(Stat stat) {
    return IntStream.range(0, nodes.size()).mapToDouble(node -> of(node, stat)).max().orElse(0);
  }

  public double client(Count count) {
    return client.getOrDefault(count.name(), 0L);
  }
}
