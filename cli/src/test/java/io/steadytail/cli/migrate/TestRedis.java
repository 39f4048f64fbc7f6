package io.steadytail.cli.migrate;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import redis.clients.jedis.Jedis;

/** Starts real Redis servers, and kills them when it is closed. */
final class TestRedis implements AutoCloseable {
  private final Path dir;
  private final Map<Integer, Process> servers = new HashMap<>();

  TestRedis(Path dir) {
    this.dir = dir;
  }

  Jedis redis(int port, String options) throws Exception {
    return start("redis-server", port, options);
  }

  Jedis valkey(int port, String options) throws Exception {
    assumeTrue(Shell.run("sh", "-c", "command -v valkey-server").status() == 0, "needs Valkey 9");
    return start("valkey-server", port, options);
  }

  void kill(int port) {
    Objects.requireNonNull(servers.remove(port)).destroyForcibly().onExit().join();
  }

  @Override
  public void close() {
    List.copyOf(servers.keySet()).forEach(this::kill);
  }

  private Jedis start(String program, int port, String options) throws Exception {
    String line = "%s --bind %s --port %d %s".formatted(program, TestCluster.HOST, port, options);
    Path home = Files.createTempDirectory(dir, "redis");
    servers.put(
        port,
        Shell.builder((Object[]) line.split(" "))
            .directory(home.toFile())
            .redirectOutput(home.resolve("log").toFile())
            .start());
    TestCluster.awaitPort(port);
    return new Jedis(TestCluster.HOST, port, 20_000);
  }
}
