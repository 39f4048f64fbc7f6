package io.steadytail.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.cli.local.LocalCluster;
import io.steadytail.client.ClientSettings;
import io.steadytail.client.SteadytailClient;
import io.steadytail.transport.Access;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Real node processes, driven as a user would through {@code bin/steadytail}. */
final class TestCluster implements AutoCloseable {
  private static final int PORT_BLOCKS = 28;

  /** No block is dealt twice, since a stopped cluster's ports look free. */
  private static final AtomicInteger NEXT_BLOCK = new AtomicInteger();

  final Path dir;
  final int port = freePort();
  private final Path launcher;

  TestCluster(Path dir) {
    this(dir, Shell.STEADYTAIL);
  }

  TestCluster(Path dir, Path launcher) {
    this.dir = dir;
    this.launcher = launcher;
  }

  static byte[] bytes(Object text) {
    return text.toString().getBytes(UTF_8);
  }

  /** Runs a subcommand with this cluster's {@code --dir}. */
  Shell run(Object... words) {
    return Shell.run(join(join(new Object[] {launcher}, words), "--dir", dir));
  }

  String up(Object... options) {
    return run(join(new Object[] {"up", "--port", port}, options)).succeeded();
  }

  void awaitHealthy() throws InterruptedException {
    while (!run("status", "--json").output().matches("(?s).*\"healthy\" ?: true.*")) {
      Thread.sleep(200);
    }
  }

  String redis(int node, Object... words) {
    return Shell.run(join(new Object[] {"redis-cli", "-p", port + node}, words)).output();
  }

  SteadytailClient client() {
    return client(LocalCluster.at(dir).access());
  }

  SteadytailClient client(Access access) {
    return SteadytailClient.connect(
        ClientSettings.of(LocalCluster.at(dir).seeds())
            .withSecurity(access)
            .withTimeout(Duration.ofSeconds(20)));
  }

  Path folder(int node) {
    return dir.resolve("node-" + node);
  }

  Path file(int node, String suffix) {
    return dir.resolve("node-" + node + suffix);
  }

  long pid(int node) throws IOException {
    return Long.parseLong(Files.readString(file(node, ".pid")).strip());
  }

  /** {@code kill -9}, to all of them before waiting for any. */
  void kill(int... nodes) throws IOException, InterruptedException {
    for (int node : nodes) {
      ProcessHandle.of(pid(node)).ifPresent(ProcessHandle::destroyForcibly);
    }
    for (int node : nodes) {
      while (!isFree(port + node)) {
        Thread.sleep(10);
      }
    }
  }

  /** Starts one node without the others that are stopped. */
  void start(int node) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder("" + launcher, "server", "--config", "" + file(node, ".conf"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(file(node, ".log").toFile()))
            .start();
    Files.writeString(file(node, ".pid"), "" + process.pid());
    while (process.isAlive() && !redis(node, "ping").equals("PONG")) {
      Thread.sleep(100);
    }
  }

  @Override
  public void close() {
    run("down").succeeded();
  }

  private static Object[] join(Object[] first, Object... rest) {
    return Stream.concat(Arrays.stream(first), Arrays.stream(rest)).toArray();
  }

  /** Below the ephemeral range, where no outgoing connection takes a stopped node's port. */
  private static int freePort() {
    return IntStream.generate(NEXT_BLOCK::getAndIncrement)
        .takeWhile(block -> block < PORT_BLOCKS)
        .map(block -> 10_000 + 10 * block)
        .filter(base -> IntStream.range(base, base + 10).allMatch(TestCluster::isFree))
        .findFirst()
        .orElseThrow();
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
