package io.steadytail.testkit.process;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Real node processes, driven as a user would through {@code bin/steadytail}. */
public final class TestCluster implements AutoCloseable {
  public static final String HOST = "127.0.0.1";

  /** The {@code shard-port-step} that keeps the ports of two shards within a cluster's block. */
  public static final int SHARD_PORT_STEP = PortBlocks.SERVERS;

  /** Twice the longest that a sound cluster waits, which is for leases to end. */
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(5);

  private static final int LOG_CHARACTERS = 8_000;

  public final Path dir;
  public final int port = PortBlocks.next();

  /** For a gateway or another server, beside up to nine nodes. */
  public final int sparePort = port + PortBlocks.SERVERS - 1;

  private final Path launcher;

  public TestCluster(Path dir) {
    this(dir, Shell.STEADYTAIL);
  }

  public TestCluster(Path dir, Path launcher) {
    this.dir = dir;
    this.launcher = launcher;
  }

  /** A running cluster. If it fails to come up, no node is left behind. */
  public static TestCluster started(Path dir, int nodes) {
    var cluster = new TestCluster(dir);
    try {
      cluster.up("--nodes", nodes);
      return cluster;
    } catch (AssertionError failure) {
      cluster.close();
      throw failure;
    }
  }

  public static void awaitPort(int port) throws Exception {
    Shell.eventually(() -> new Socket(InetAddress.getLoopbackAddress(), port)).close();
  }

  /** Runs a subcommand with this cluster's {@code --dir}. */
  public Shell run(Object... words) {
    return Shell.run(commandLine(words));
  }

  /** The same in the background, with its output in {@code commands.log}. */
  public Process spawn(Object... words) throws IOException {
    return spawnTo(dir.resolve("commands.log"), commandLine(words));
  }

  public String up(Object... options) {
    return run(join(new Object[] {"up", "--port", port}, options)).succeeded();
  }

  /** Beside a lost disk, a node that has restarted could be a snapshot. */
  public void startAllAndVouchForRestarts() throws Exception {
    String said = run("up").failed();
    if (!said.contains("restarted, and the only disk") || !said.contains("this loses nothing")) {
      throw new AssertionError(said);
    }
    // A command covers only the partitions that have come to ask for it.
    Shell.eventually(
        () -> {
          run("accept-loss", "--yes", "node-0", "node-1", "node-2");
          return run("status").succeeded();
        });
    awaitHealthy();
    run("standby", "open").succeeded();
  }

  public void awaitHealthy() throws InterruptedException {
    await(
        "a healthy cluster",
        200,
        () -> run("status", "--json").output().matches("(?s).*\"healthy\" ?: true.*"));
  }

  public String redis(int node, Object... words) {
    return Shell.run(join(new Object[] {"redis-cli", "-p", port + node}, words)).output();
  }

  public String seed() {
    return HOST + ":" + port;
  }

  public Path folder(int node) {
    return dir.resolve("node-" + node);
  }

  public Path file(int node, String suffix) {
    return dir.resolve("node-" + node + suffix);
  }

  public long pid(int node) throws IOException {
    return Long.parseLong(Files.readString(file(node, ".pid")).strip());
  }

  /** {@code kill -9}, to all of them before waiting for any. */
  public void kill(int... nodes) throws IOException, InterruptedException {
    for (int node : nodes) {
      ProcessHandle.of(pid(node)).orElseThrow().destroyForcibly();
    }
    for (int node : nodes) {
      await("the end of node-" + node, 10, () -> PortBlocks.isFree(port + node));
    }
  }

  /** Starts one node without the others that are stopped. */
  public void start(int node) throws IOException, InterruptedException {
    Process process =
        spawnTo(file(node, ".log"), launcher, "server", "--config", file(node, ".conf"));
    Files.writeString(file(node, ".pid"), "" + process.pid());
    await(
        "the start of node-" + node,
        100,
        () -> !process.isAlive() || redis(node, "ping").equals("PONG"));
  }

  @Override
  public void close() {
    if (Files.exists(dir.resolve("cluster.properties"))) {
      run("down").succeeded();
    }
  }

  private void await(String what, int pauseMillis, BooleanSupplier isReached)
      throws InterruptedException {
    long deadline = System.nanoTime() + LONGEST_WAIT.toNanos();
    while (!isReached.getAsBoolean()) {
      if (System.nanoTime() - deadline > 0) {
        throw new AssertionError(
            "Waited in vain for %s.\n%s\n%s".formatted(what, run("status").output(), logs()));
      }
      Thread.sleep(pauseMillis);
    }
  }

  private String logs() {
    return Shell.run("sh", "-c", "tail -vc $1 \"$2\"/*.log", "-", LOG_CHARACTERS, dir).output();
  }

  private Object[] commandLine(Object... words) {
    return join(join(new Object[] {launcher}, words), "--dir", dir);
  }

  private static Process spawnTo(Path log, Object... command) throws IOException {
    return Shell.builder(command)
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(log.toFile()))
        .start();
  }

  private static Object[] join(Object[] first, Object... rest) {
    return Stream.concat(Arrays.stream(first), Arrays.stream(rest)).toArray();
  }
}
