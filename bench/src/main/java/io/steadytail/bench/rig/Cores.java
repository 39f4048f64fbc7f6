package io.steadytail.bench.rig;

import io.steadytail.bench.load.Proc;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Deals out cores: nodes from the front of the list, a gateway and the generator from its end. A
 * list that is too short is shared, which suits a check of answers and spoils a measurement.
 */
record Cores(List<Integer> all, int perNode, int forGateway, int forGenerator) {
  /** Parses a list such as {@code 0-3,8}. */
  static List<Integer> parse(String list) {
    return Arrays.stream(list.split(",", -1))
        .map(range -> range.split("-", 2))
        .flatMap(
            ends ->
                IntStream.rangeClosed(
                        Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                    .boxed())
        .toList();
  }

  static String format(List<Integer> cores) {
    return cores.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  static String allowed() throws IOException {
    return Proc.field(Path.of("/proc/self/status"), "Cpus_allowed_list");
  }

  String ofNode(int node) {
    return run(node * perNode, perNode);
  }

  String ofGenerator() {
    return run(-forGenerator, forGenerator);
  }

  /** The generator's last core, where nothing is timed. */
  String ofTools() {
    return run(-1, 1);
  }

  String ofGateway() {
    return forGateway == 0 ? ofGenerator() : run(-forGenerator - forGateway, forGateway);
  }

  boolean sufficeFor(int nodes) {
    return nodes * perNode + forGateway + forGenerator <= all.size();
  }

  private String run(int from, int count) {
    return format(
        IntStream.range(from, from + count)
            .mapToObj(i -> all.get(Math.floorMod(i, all.size())))
            .distinct()
            .toList());
  }
}
