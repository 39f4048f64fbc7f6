package io.steadytail.bench;

import io.steadytail.bench.rig.Rig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "compare",
    description =
        "Searches for Steadytail's and Cassandra's capacity in turn. Run again, it resumes.")
final class CompareCommand implements Callable<Integer> {
  @Option(names = "--runs", description = "Runs of each store (default: 3).")
  int runs = 3;

  @Option(names = "--form", description = "full (default) or short.")
  String form = "full";

  @Option(names = "--out", description = "Where results go (default: target/bench).")
  Path out = Path.of("target", "bench");

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<String> rows = new ArrayList<>();
    for (int run = 1; run <= runs; run++) {
      JsonNode ours = capacity("java", 200_000, run);
      JsonNode theirs = capacity("cassandra", 20_000, run);
      rows.add(
          "run %d: %,.0f against %,.0f ops/s (%.1fx); %.0f against %.0f CPU us/op, clients included"
              .formatted(
                  run,
                  rate(ours),
                  rate(theirs),
                  rate(ours) / rate(theirs),
                  cpu(ours),
                  cpu(theirs)));
    }
    rows.forEach(System.out::println);
    return 0;
  }

  private JsonNode capacity(String via, int startRate, int run)
      throws IOException, InterruptedException {
    String name = "capacity-" + via + "-" + form + "-" + run;
    Path result = out.resolve(name + ".json");
    if (!Files.exists(result)) {
      new ProcessBuilder(
              Rig.launcher(),
              "bench",
              "capacity",
              "--via=" + via,
              "--rate=" + startRate,
              "--form=" + form,
              "--name=" + name,
              "--out=" + out)
          .inheritIO()
          .start()
          .waitFor();
    }
    return JsonMapper.shared().readTree(result);
  }

  /** Zero if no rate held. */
  private static double rate(JsonNode result) {
    JsonNode total = result.requiredAt("/summary/total");
    return result.required("held").asBoolean()
        ? total.required("goodOperations").asDouble() / total.required("seconds").asDouble()
        : 0;
  }

  private static double cpu(JsonNode result) {
    JsonNode total = result.requiredAt("/summary/total");
    double seconds =
        total.required("clientCpuSeconds").asDouble()
            + total.required("serverCpuSeconds").asDouble();
    return seconds * 1e6 / total.required("goodOperations").asDouble();
  }
}
