package io.steadytail.bench.rig;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import io.steadytail.bench.load.Sweep;
import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Three Cassandra nodes on a rig. The script {@code bench/cassandra/node} holds their tuning. */
public final class CassandraNodes {
  private final Rig rig;
  private final String script = Shell.HOME.resolve("bench/cassandra/node").toString();

  public CassandraNodes(Rig rig) throws IOException, InterruptedException {
    this.rig = rig;
    Shell.call(List.of(script, "fetch"));
    for (int node = 0; node < rig.layout().nodes(); node++) {
      start(node);
    }
    for (int node = 0; node < rig.layout().nodes(); node++) {
      while (!isUp(node)) {
        rig.requireAlive();
        Thread.sleep(500);
      }
    }
  }

  public List<InetSocketAddress> addresses() {
    return IntStream.range(0, rig.layout().nodes())
        .mapToObj(node -> new InetSocketAddress("127.0.0." + (node + 1), rig.options().port))
        .toList();
  }

  public void start(int node) throws IOException, InterruptedException {
    Map<String, String> environment = new HashMap<>(Map.of("EXTRA_JVM", rig.options().jvm));
    rig.options().settings.forEach((k, v) -> environment.put(k.toUpperCase(Locale.ROOT), v));
    Files.deleteIfExists(rig.log(node));
    rig.start(node, command("run", node), environment);
  }

  /**
   * Writes every key, and leaves each node with one data file and no compaction owed. Filling is
   * not measured, so it skips the commit log, which would make it several times slower.
   */
  public void fill(Sweep sweep) throws IOException, InterruptedException {
    nodetoolOnAll("setcompactionthroughput", "0");
    setDurable(false);
    sweep.preload();
    setDurable(true);
    nodetoolOnAll("flush", "bench");
    nodetoolOnAll("compact", "bench");
    nodetoolOnAll(
        "setcompactionthroughput", rig.options().settings.getOrDefault("compaction_mib", "32"));
  }

  /** Runs a command on every node at once, and waits for them all. */
  public void nodetoolOnAll(String... arguments) throws IOException, InterruptedException {
    List<Callable<String>> calls =
        IntStream.range(0, rig.layout().nodes())
            .<Callable<String>>mapToObj(node -> () -> nodetool(node, arguments))
            .toList();
    try (var threads = Executors.newCachedThreadPool()) {
      for (Future<String> call : threads.invokeAll(calls)) {
        call.get();
      }
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    }
  }

  private void setDurable(boolean durable) {
    try (CqlSession session =
        CqlSession.builder().addContactPoints(addresses()).withLocalDatacenter("main").build()) {
      session.execute(
          SimpleStatement.newInstance("ALTER KEYSPACE bench WITH durable_writes = " + durable)
              .setTimeout(Duration.ofMinutes(1)));
    }
  }

  public String nodetool(int node, String... arguments) throws IOException, InterruptedException {
    List<String> command = command("tool", node);
    command.addAll(List.of(arguments));
    return rig.runTool(command);
  }

  public boolean isUp(int node) throws IOException {
    return Files.readString(rig.log(node)).contains("Startup complete");
  }

  private List<String> command(String verb, int node) {
    return new ArrayList<>(
        List.of(script, verb, rig.folder(node).toString(), "" + node, "" + rig.options().port));
  }
}
