package io.steadytail.compat;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.SteadytailClient;
import io.steadytail.client.SteadytailException;
import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer.OrderAnnotation;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Floods nodes and a gateway whose JVMs end if they need more than their documented memory. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(OrderAnnotation.class)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FloodTest {
  /** The heap and what a flood may add to it; the buffers of two loops, and the engine's memory. */
  private static final String LIMITS = "-Xmx612m -XX:MaxDirectMemorySize=512m";

  private static final long MOST_RESIDENT_MIB = 1200;

  /** Far more than the caches hold, so that most of these values come from a disk. */
  private static final int LARGE_KEYS = 150;

  private static final String LARGE = "L".repeat(1 << 20);
  private static final String SMALL = "s".repeat(1000);

  private TestCluster cluster;
  private Process gateway;

  @BeforeAll
  void start(@TempDir Path dir) throws Exception {
    String script =
        "#!/bin/sh\nSTEADYTAIL_JAVA_OPTS='%s' exec '%s' \"$@\"\n"
            .formatted(LIMITS, Shell.STEADYTAIL);
    Path launcher = Files.writeString(dir.resolve("limited"), script);
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    cluster = new TestCluster(dir.resolve("cluster"), launcher);
    cluster.up("--set", "shards=2", "--set", "cache=32MiB");
    gateway = cluster.spawn("gateway", "--port", cluster.sparePort, "--threads", 2);
    TestCluster.awaitPort(cluster.sparePort);
    try (var redis = new RawConnection(cluster.port)) {
      insist(redis, set("small", SMALL));
      for (int i = 0; i < LARGE_KEYS; i++) {
        insist(redis, set("large:" + i, LARGE));
      }
    }
  }

  @AfterAll
  void stop() {
    try (var _ = cluster) {
      gateway.destroy();
      gateway.onExit().join();
    }
  }

  @AfterEach
  void allServeWithinTheirMemory() throws Exception {
    for (int node = 0; node <= 3; node++) {
      long pid = node < 3 ? cluster.pid(node) : gateway.pid();
      Path status = Path.of("/proc/" + pid + "/status");
      assertThat(status).as("process %d of 4 is alive", node).exists();
      String peak = Files.readString(status).replaceAll("(?s).*VmHWM:\\s*(\\d+).*", "$1");
      assertThat(Long.parseLong(peak) >> 10).as("peak MiB").isLessThan(MOST_RESIDENT_MIB);
      try (var redis = new RawConnection(node < 3 ? cluster.port + node : cluster.sparePort)) {
        assertThat(insist(redis, "GET small\r\n")).isEqualTo(bulk(SMALL));
      }
    }
  }

  /** A value that a conditional write returns can't be dropped and read again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void manyFailToReplaceTheLargestValuesAndNoneReads(boolean viaGateway) throws Exception {
    try (var redis = new RawConnection(cluster.port)) {
      for (int i = 0; i < 20; i++) {
        insist(redis, set("largest:" + i, LARGE.repeat(4)));
      }
    }
    floodUnread(
        viaGateway,
        100,
        first ->
            IntStream.range(first, first + 100)
                .mapToObj(i -> "SET largest:" + i % 20 + " v NX GET\r\n")
                .collect(joining()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void manyRenewManyLargeValuesAndNoneReads(boolean viaGateway) throws Exception {
    floodUnread(
        viaGateway,
        100,
        first ->
            IntStream.range(first, first + 100)
                .mapToObj(
                    i ->
                        "GETEX large:"
                            + i % LARGE_KEYS
                            + (i % 2 == 0 ? " EX 9000" : " PERSIST")
                            + "\r\n")
                .collect(joining()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void manyAskForOneLargeValueAndNoneReads(boolean viaGateway) throws Exception {
    floodUnread(viaGateway, 100, _ -> "GET large:0\r\n".repeat(100));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void manyAskForManyLargeValuesAndNoneReads(boolean viaGateway) throws Exception {
    floodUnread(
        viaGateway,
        100,
        first ->
            IntStream.range(first, first + 100)
                .mapToObj(i -> "GET large:" + i % LARGE_KEYS + "\r\n")
                .collect(joining()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thousandsAskForSmallValuesAndEachGetsThemOrARefusal(boolean viaGateway) throws Exception {
    List<RawConnection> crowd = send(viaGateway, 2000, _ -> "GET small\r\n".repeat(500));
    for (RawConnection each : crowd) {
      try (each) {
        for (int i = 0; i < 500; i++) {
          String reply = each.reply();
          if (!reply.startsWith("-REFUSED")) {
            assertThat(reply).isEqualTo(bulk(SMALL));
          }
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void manyUploadTheLargestValuesAtOnce(boolean viaGateway) throws Exception {
    String largest = LARGE.repeat(4);
    atOnce(
        40,
        i ->
            () -> {
              try (var redis = new RawConnection(portOf(viaGateway))) {
                redis.send(set("upload:" + i, largest));
                return assertThat(redis.reply()).matches("(?s)(\\+OK|-REFUSED|-UNCERTAIN).*");
              }
            });
  }

  @Test
  void javaClientsAskForMoreLargeValuesThanFit() throws Exception {
    byte[] value = LARGE.getBytes(US_ASCII);
    atOnce(
        8,
        client ->
            () -> {
              try (var store = SteadytailClient.connect(ClientSettings.of(cluster.seed()))) {
                List<CompletableFuture<?>> calls = new ArrayList<>();
                for (int i = 0; i < 2 * LARGE_KEYS; i++) {
                  byte[] key = ("large:" + (i + 19 * client) % LARGE_KEYS).getBytes(US_ASCII);
                  var call =
                      i % 10 == 0
                          ? store.putAsync(key, value)
                          : store.getAsync(key).thenAccept(v -> assertThat(v).isEqualTo(value));
                  calls.add(call.exceptionally(FloodTest::mustBeARefusal));
                }
                return CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new)).join();
              }
            });
  }

  /** Its connections live on its client's loops, which an {@code Error} ends. */
  @Test
  void aGatewayThatRunsOutOfDirectMemoryStopsWithStatus70(@TempDir Path dir) throws Exception {
    int port = cluster.sparePort - 1;
    Path log = dir.resolve("gateway.log");
    var builder =
        Shell.builder(Shell.STEADYTAIL, "gateway", "--seeds", cluster.seed(), "--port", port);
    builder.environment().put("STEADYTAIL_JAVA_OPTS", "-XX:MaxDirectMemorySize=16m");
    Process starved = builder.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    List<RawConnection> crowd = new ArrayList<>();
    try {
      TestCluster.awaitPort(port);
      for (int i = 0; i < 30; i++) {
        crowd.add(new RawConnection(port));
        assertThat(insist(crowd.getLast(), "GET small\r\n")).isEqualTo(bulk(SMALL));
      }
      for (RawConnection each : crowd) {
        try {
          each.send("GET large:0\r\n".repeat(100));
        } catch (IOException _) {
          // It has stopped already.
        }
      }
      assertThat(starved.waitFor(60, TimeUnit.SECONDS)).as("it has stopped").isTrue();
      assertThat(starved.exitValue()).isEqualTo(70);
      assertThat(log).content().contains("stopping after an unexpected failure", "OutOf");
    } finally {
      starved.destroyForcibly();
      for (RawConnection each : crowd) {
        each.close();
      }
    }
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void clusterInfoSaysWhetherKeysCanBeRead() throws Exception {
    awaitState(cluster.port, "ok", 0);
    cluster.kill(1);
    awaitState(cluster.port, "ok", 0);
    cluster.kill(2);
    awaitState(cluster.port, "fail", 16_384);
    cluster.kill(0);
    awaitState(cluster.sparePort, "fail", 16_384);
    cluster.up();
    awaitState(cluster.sparePort, "ok", 0);
  }

  private static void awaitState(int port, String state, int failedSlots) throws Exception {
    try (var redis = new RawConnection(port)) {
      String wanted =
          "(?s).*cluster_state:%s\r.*cluster_slots_fail:%d\r.*".formatted(state, failedSlots);
      while (!redis.call("CLUSTER INFO").matches(wanted)) {
        Thread.sleep(200);
      }
    }
  }

  private static Void mustBeARefusal(Throwable failure) {
    assertThat(failure.getCause() == null ? failure : failure.getCause())
        .isInstanceOf(SteadytailException.class);
    return null;
  }

  private void floodUnread(boolean viaGateway, int connections, IntFunction<String> commands)
      throws Exception {
    List<RawConnection> crowd = send(viaGateway, connections, commands);
    Thread.sleep(3000);
    for (RawConnection each : crowd) {
      each.close();
    }
  }

  private List<RawConnection> send(
      boolean viaGateway, int connections, IntFunction<String> commands) throws IOException {
    List<RawConnection> crowd = new ArrayList<>();
    for (int i = 0; i < connections; i++) {
      crowd.add(new RawConnection(portOf(viaGateway)));
    }
    for (int i = 0; i < connections; i++) {
      crowd.get(i).send(commands.apply(i));
    }
    return crowd;
  }

  private int portOf(boolean viaGateway) {
    return viaGateway ? cluster.sparePort : cluster.port;
  }

  private static void atOnce(int count, IntFunction<Callable<Object>> task) throws Exception {
    try (var threads = Executors.newCachedThreadPool()) {
      for (var run : threads.invokeAll(IntStream.range(0, count).mapToObj(task).toList())) {
        run.get();
      }
    }
  }

  private static String insist(RawConnection redis, String command) throws Exception {
    while (true) {
      redis.send(command);
      String reply = redis.reply();
      if (!reply.startsWith("-")) {
        return reply;
      }
      assertThat(reply).matches("(?s)-(REFUSED|UNCERTAIN).*");
      Thread.sleep(50);
    }
  }

  private static String set(String key, String value) {
    return "*3\r\n" + bulk("SET") + bulk(key) + bulk(value);
  }

  private static String bulk(String text) {
    return "$" + text.length() + "\r\n" + text + "\r\n";
  }
}
