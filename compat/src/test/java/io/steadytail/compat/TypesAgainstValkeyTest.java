package io.steadytail.compat;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sends the same seeded commands to a cluster and to a real Valkey, and expects the same bytes
 * back.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TypesAgainstValkeyTest {
  private static final int STEPS = Integer.getInteger("steps", 4000);
  private static final long SEED = Long.getLong("seed", 0);

  /** Valkey promises no order for these. */
  private static final Pattern UNORDERED =
      Pattern.compile("SMEMBERS|SPOP|SSCAN|RAND|SINTER|SUNION|SDIFF");

  private static final Pattern LONG_DOUBLE =
      Pattern.compile("(\\$\\d+\r\n|,)(-?[\\d.]{17,}(e[+-]\\d+)?)\r\n");

  private TestCluster cluster;
  private RealServer valkey;

  @BeforeAll
  void start(@TempDir Path dir) throws Exception {
    assumeTrue(Shell.run("sh", "-c", "command -v valkey-server").status() == 0, "needs Valkey 9");
    cluster = TestCluster.started(dir.resolve("cluster"), 3);
    valkey = RealServer.start("valkey-server", cluster.sparePort, dir);
    try (var theirs = new RawConnection(valkey.port())) {
      // So that long names don't make it forget a hash's order.
      for (String type : List.of("hash", "set", "zset")) {
        assertThat(theirs.call("CONFIG SET " + type + "-max-listpack-value 1000"))
            .startsWith("+OK");
        assertThat(theirs.call("CONFIG SET " + type + "-max-listpack-entries 1000"))
            .startsWith("+OK");
      }
    }
  }

  @AfterAll
  void stop() {
    if (cluster != null) {
      cluster.close();
      valkey.close();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void seededCommandsGetTheSameReplies(int protocol) throws IOException {
    var commands = new RandomCommands(SEED + protocol);
    compare(protocol, Stream.generate(commands::next).limit(STEPS).toList());
  }

  /** Commands that empty a key are common, so each is filled again every few steps. */
  @Test
  void collectionsInPagesGetTheSameReplies() throws IOException {
    var commands = new RandomCommands(SEED + 4);
    List<List<String>> steps = new ArrayList<>();
    for (int step = 0; step < STEPS / 2; step++) {
      steps.add(step % 10 == 0 ? commands.padding() : commands.next());
    }
    steps.add(List.of("FLUSHDB"));
    compare(3, steps);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void soDoSeededCommandsOnSeveralKeys(int protocol) throws IOException {
    var commands = new RandomCommands(SEED + protocol);
    compare(protocol, Stream.generate(commands::nextOnSeveralKeys).limit(STEPS / 4).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void soDoCasesThatSeedsDoNotReach(int protocol) throws IOException {
    compare(
        protocol,
        RealServer.script("typed-as-valkey.txt").stream()
            .map(line -> List.of(line.split("; ")))
            .toList());
  }

  /** Each line of the file is a script, which finds a string under its one key. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void soDoScripts(int protocol) throws IOException {
    List<List<String>> steps = new ArrayList<>();
    for (String script : RealServer.script("scripts-as-valkey.txt")) {
      String quoted = '"' + script.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
      steps.add(List.of("SET k v", "EVAL " + quoted + " 1 k a 2", "GET k"));
    }
    for (String line : RealServer.script("script-commands-as-valkey.txt")) {
      steps.add(List.of(line.split("; ")));
    }
    compare(protocol, steps);
  }

  private void compare(int protocol, List<List<String>> steps) throws IOException {
    List<String> differences = new ArrayList<>();
    int needlessAborts = 0;
    // A slow round may be repeated, which a watch takes for a write. Its client then tries again.
    int mostNeedlessAborts = 2 + steps.size() / 2000;
    try (var ours = new RawConnection(cluster.port);
        var theirs = new RawConnection(valkey.port())) {
      ours.call("HELLO " + protocol);
      theirs.call("HELLO " + protocol);
      for (List<List<String>> pipeline : pipelinesOf(steps)) {
        String bytes =
            pipeline.stream()
                .flatMap(List::stream)
                .map(line -> line + "\r\n")
                .collect(Collectors.joining());
        ours.send(bytes);
        theirs.send(bytes);
        for (List<String> step : pipeline) {
          for (String line : step) {
            String got = ours.reply();
            String expected = theirs.reply();
            while (line.equals("EXEC") && isNil(got) && !isNil(expected)) {
              assertThat(++needlessAborts)
                  .as("needless aborts")
                  .isLessThanOrEqualTo(mostNeedlessAborts);
              for (String again : step) {
                got = ours.call(again);
              }
            }
            String asked = line.equals("EXEC") ? step.toString() : line;
            if (!essence(asked, got).equals(essence(asked, expected)) && differences.size() < 20) {
              differences.add(
                  "\n" + (asked + ": " + got + " instead of " + expected).replace("\r\n", " "));
            }
          }
        }
      }
    }
    assertThat(differences).isEmpty();
  }

  /** Each ends at a watched transaction, so that this can be sent again. */
  private static List<List<List<String>>> pipelinesOf(List<List<String>> steps) {
    List<List<List<String>>> pipelines = new ArrayList<>();
    int from = 0;
    for (int to = 1; to <= steps.size(); to++) {
      if (to == steps.size()
          || to - from == 40
          || steps.get(to - 1).getFirst().startsWith("WATCH")) {
        pipelines.add(steps.subList(from, to));
        from = to;
      }
    }
    return pipelines;
  }

  private static boolean isNil(String reply) {
    return reply.equals("*-1\r\n") || reply.equals("_\r\n");
  }

  /** Two ways to print a double may differ in the last digit, and still mean the same one. */
  private static List<String> essence(String asked, String reply) {
    String text =
        asked.contains("Z")
            ? LONG_DOUBLE
                .matcher(reply)
                .replaceAll(
                    found ->
                        (found.group(1).equals(",") ? "," : "text ")
                            + Double.parseDouble(found.group(2))
                            + "\r\n")
            : reply;
    Stream<String> lines = Stream.of(text.split("\r\n", -1));
    return (UNORDERED.matcher(asked).find() ? lines.sorted() : lines).toList();
  }
}
