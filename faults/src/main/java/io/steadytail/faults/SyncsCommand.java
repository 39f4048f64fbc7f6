package io.steadytail.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.SteadytailClient;
import io.steadytail.faults.check.SyncTrace;
import io.steadytail.faults.history.Recorder;
import io.steadytail.faults.local.LocalCluster;
import io.steadytail.faults.local.Operator;
import io.steadytail.faults.local.Server;
import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "syncs",
    description = "Shows with strace that two nodes sync each write before it is acknowledged.")
final class SyncsCommand implements Callable<Integer> {
  private static final int WRITES = 2_000;

  /** A large value is saved apart from its key, and in slices. So the key and both ends count. */
  private static final int PARTS = 3;

  private static final int[] LARGE_BYTES = {40_000, 300_000, 40_000, 1_100_000};

  @Mixin ClusterOptions where = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (LocalCluster cluster = where.create(Shell.HOME, Set.of());
        var recorder = new Recorder(where.record())) {
      cluster.found(3);
      new Operator(cluster, recorder).awaitHealthy();
      List<Process> tracers = new ArrayList<>();
      for (Server node : cluster.members()) {
        tracers.add(trace(node, 20_000 * (1 + tracers.size())));
      }
      Thread.sleep(3_000);
      Map<Integer, Long> acknowledged = write(cluster);
      Thread.sleep(1_000);
      for (Process tracer : tracers) {
        tracer.destroy();
        tracer.waitFor();
      }
      List<SyncTrace> traces = new ArrayList<>();
      for (Server node : cluster.members()) {
        traces.add(read(node));
      }
      List<Map.Entry<Integer, Long>> early =
          acknowledged.entrySet().stream()
              .filter(
                  ack ->
                      traces.stream()
                              .filter(
                                  trace ->
                                      IntStream.range(0, PARTS)
                                          .allMatch(
                                              part ->
                                                  trace.syncedBy(
                                                      probe(ack.getKey(), part), ack.getValue())))
                              .count()
                          < 2)
              .toList();
      early.forEach(
          ack ->
              System.out.println(
                  probe(ack.getKey(), 0) + " was acknowledged at " + ack.getValue() + " us"));
      System.out.printf(
          "%,d writes acknowledged, %,d of them before two nodes had synced%n",
          acknowledged.size(), early.size());
      return early.isEmpty() ? 0 : 1;
    }
  }

  /** Delays each node's syncs by a different time, so that an answer that doesn't wait is plain. */
  private static Process trace(Server node, int delayMicros) throws IOException {
    return new ProcessBuilder(
            "strace",
            "-q",
            "-ff",
            "-ttt",
            "-T",
            "-y",
            "-s",
            "8000000",
            "-e",
            "trace=pwrite64,pwritev,fdatasync,fsync",
            "-e",
            "inject=fdatasync,fsync:delay_enter=" + delayMicros,
            "-o",
            node.file("trace").toString(),
            "-p",
            "" + node.pid())
        .inheritIO()
        .start();
  }

  /** Writes overlap, so that some arrive while a sync is under way. */
  private static Map<Integer, Long> write(LocalCluster cluster)
      throws IOException, InterruptedException {
    Map<Integer, Long> acknowledged = new ConcurrentHashMap<>();
    var settings =
        ClientSettings.of(cluster.addresses().toArray(String[]::new))
            .withSecurity(cluster.signIn().access())
            .withTimeout(Duration.ofSeconds(30));
    try (var client = SteadytailClient.connect(settings)) {
      List<CompletableFuture<Void>> writes = new ArrayList<>();
      for (int i = 0; i < WRITES; i++) {
        int number = i;
        String middle = i % 25 == 0 ? "x".repeat(LARGE_BYTES[i / 25 % LARGE_BYTES.length]) : "";
        // The log stamps each sector, which can split one copy of a probe but not both.
        String value = probe(i, 1).repeat(2) + middle + probe(i, 2).repeat(2);
        writes.add(
            client
                .putAsync(probe(i, 0).repeat(2).getBytes(UTF_8), value.getBytes(UTF_8))
                .thenRun(
                    () ->
                        acknowledged.put(
                            number, ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()))));
        Thread.sleep(10);
      }
      writes.forEach(CompletableFuture::join);
    }
    return acknowledged;
  }

  private static String probe(int write, int part) {
    return SyncTrace.probe(PARTS * write + part);
  }

  private SyncTrace read(Server node) throws IOException {
    var trace = new SyncTrace();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(where.dir, node + ".trace.*")) {
      for (Path thread : threads) {
        try (Stream<String> lines = Files.lines(thread)) {
          trace.read(lines);
        }
      }
    }
    return trace;
  }
}
