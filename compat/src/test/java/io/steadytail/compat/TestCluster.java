package io.steadytail.compat;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.SteadytailClient;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;

/** Node processes, started and stopped as a user would. */
record TestCluster(Path dir, int port) implements AutoCloseable {
  static final String HOST = "127.0.0.1";
  static final int FIRST_PORT = Integer.getInteger("compat.port", 14000);
  static final int SECOND_PORT = FIRST_PORT + 1000;
  static final int SPARE_PORT = FIRST_PORT + 950;

  private static final Path LAUNCHER = Path.of("../bin/steadytail").toAbsolutePath();

  static TestCluster start(Path dir, int port, int nodes) {
    var cluster = new TestCluster(dir, port);
    try {
      cluster.up(nodes);
      return cluster;
    } catch (AssertionError failure) {
      cluster.close();
      throw failure;
    }
  }

  void up(int nodes) {
    run("up", "--nodes", nodes, "--port", port).succeeded();
  }

  Run run(Object... words) {
    return Run.of(commandLine(words));
  }

  Process spawn(Object... words) throws IOException {
    return Run.builder(commandLine(words))
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(dir.resolve("commands.log").toFile()))
        .start();
  }

  void kill(int node) throws IOException {
    long pid = Long.parseLong(Files.readString(dir.resolve("node-" + node + ".pid")).strip());
    ProcessHandle process = ProcessHandle.of(pid).orElseThrow();
    process.destroyForcibly();
    process.onExit().join();
  }

  SteadytailClient client() {
    return SteadytailClient.connect(
        ClientSettings.of(HOST + ":" + port).withTimeout(Duration.ofSeconds(20)));
  }

  static void awaitPort(int port) throws Exception {
    Run.eventually(() -> new Socket(InetAddress.getLoopbackAddress(), port)).close();
  }

  @Override
  public void close() {
    run("down").succeeded();
  }

  private Object[] commandLine(Object... words) {
    return Stream.of(Stream.of(LAUNCHER), Stream.of(words), Stream.of("--dir", dir))
        .flatMap(part -> part)
        .toArray();
  }
}
