package io.steadytail.bench.watch;

import io.steadytail.bench.rig.Rig;
import io.steadytail.bench.rig.SteadytailNodes;
import java.io.IOException;
import java.io.Writer;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Asks all nodes for their figures, and keeps the raw answers in a file. */
public final class Poller implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMillis(800);
  private static final long TURN_MILLIS = 30;

  private final Rig rig;
  private final SteadytailNodes nodes;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT).build();
  private final Writer log;
  private final long[] pids;
  private final double[][] latest;
  private final double[][] carried;

  public Poller(Rig rig, SteadytailNodes nodes, Path answers) throws IOException {
    this.rig = rig;
    this.nodes = nodes;
    log = Files.newBufferedWriter(answers);
    pids = new long[rig.layout().slots()];
    latest = new double[pids.length][Stat.ALL.size()];
    carried = new double[pids.length][];
  }

  /** Asks all nodes at once. */
  public Sample poll(int second, Map<String, Long> client) throws IOException {
    return poll(second, client, 0);
  }

  /**
   * Asks one node after another, as a scraper does. An answer takes a node milliseconds of CPU, and
   * no hedge can hide what all replicas do at once.
   */
  public Sample pollInTurn(int second, Map<String, Long> client) throws IOException {
    return poll(second, client, TURN_MILLIS);
  }

  private synchronized Sample poll(int second, Map<String, Long> client, long apartMillis)
      throws IOException {
    List<CompletableFuture<Optional<ObjectNode>>> answers = new ArrayList<>();
    for (int node = 0; node < pids.length; node++) {
      LockSupport.parkNanos(node == 0 ? 0 : apartMillis * 1_000_000);
      answers.add(ask(node));
    }
    List<Boolean> answered = new ArrayList<>();
    for (int node = 0; node < pids.length; node++) {
      Optional<ObjectNode> stats = answers.get(node).join();
      answered.add(stats.isPresent());
      if (stats.isPresent()) {
        absorb(node, stats.get());
        log.write(stats.get().put("second", second).put("node", node) + "\n");
      }
    }
    log.flush();
    return new Sample(List.of(latest), answered, client);
  }

  /** Holds a node's compaction for so long. Zero releases it. */
  public void holdCompaction(int node, int seconds) throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(nodes.http(node, "/hold-compaction?seconds=" + seconds))
            .POST(HttpRequest.BodyPublishers.noBody())
            .build();
    HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() >= 300) {
      throw new IOException("could not hold compaction: " + response.body());
    }
  }

  @Override
  public synchronized void close() throws IOException {
    http.shutdownNow();
    log.close();
  }

  private void absorb(int node, ObjectNode stats) {
    long pid = stats.requiredAt("/kernel/pid").asLong();
    if (pid != pids[node]) {
      pids[node] = pid;
      carried[node] = latest[node];
    }
    latest[node] =
        Stat.ALL.stream()
            .mapToDouble(
                stat ->
                    stat.reader.applyAsDouble(stats)
                        + (stat.isCount ? carried[node][stat.ordinal()] : 0))
            .toArray();
  }

  private CompletableFuture<Optional<ObjectNode>> ask(int node) {
    Optional<ProcessHandle> process = rig.process(node);
    if (process.isEmpty()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    HttpRequest request =
        HttpRequest.newBuilder(nodes.http(node, "/stats")).timeout(TIMEOUT).build();
    return http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .handle(
            (response, error) ->
                error == null && response.statusCode() == 200
                    ? withKernelFigures(response.body(), process.get())
                    : Optional.empty());
  }

  private static Optional<ObjectNode> withKernelFigures(String body, ProcessHandle process) {
    ObjectNode stats = (ObjectNode) JsonMapper.shared().readTree(body);
    try {
      stats
          .putObject("kernel")
          .put("pid", process.pid())
          .put("residentBytes", Rig.residentBytes(process))
          .put("writtenBytes", Rig.writtenBytes(process));
      return Optional.of(stats);
    } catch (IOException _) {
      return Optional.empty(); // It has just been killed.
    }
  }
}
