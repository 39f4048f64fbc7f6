package io.steadytail.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** See journal/bugs/heap-passes-its-allowance.md. */
class HeapLimitIT {
  /** What docs/reference/resources.md gives one shard, and lets Redis clients add in all. */
  private static final long ALLOWANCE_MIB = 480 + 160;

  private static final Pattern SIZE = Pattern.compile("M\\((\\d+)M\\)");

  private static final byte[] BATCH =
      ("MULTI\r\nSET key " + "v".repeat(30) + "\r\nEXEC\r\n")
          .repeat(1000)
          .concat("QUIT\r\n")
          .getBytes(US_ASCII);

  @Test
  void aSmallNodesHeapHasAHardLimit() {
    String options = "STEADYTAIL_JAVA_OPTS=-XX:+PrintFlagsFinal -XX:-AlwaysPreTouch";
    String flags = Shell.run("env", options, Shell.STEADYTAIL, "server", "--help").succeeded();

    assertThat(Pattern.compile(" MaxHeapSize += (\\d+)").matcher(flags).results())
        .singleElement()
        .matches(flag -> Long.parseLong(flag.group(1)) <= 4L << 30);
  }

  /** Unlike {@code FloodTest}, it leaves the heap free to grow. */
  @Test
  @Timeout(300)
  void aFloodThatMakesMuchGarbageKeepsTheHeapWithinItsAllowance(@TempDir Path dir)
      throws Exception {
    try (var clients = Executors.newVirtualThreadPerTaskExecutor();
        var cluster = new TestCluster(dir)) {
      Shell.run(
              "env",
              "STEADYTAIL_JAVA_OPTS=-Xlog:gc:file=" + dir + "/gc-%p",
              Shell.STEADYTAIL,
              "up",
              "--dir=" + dir,
              "--port=" + cluster.port,
              "--set=shards=1",
              "--set=partitions=16",
              "--set=cache=32MiB")
          .succeeded();

      List<Future<Long>> heard = new ArrayList<>();
      for (int i = 0; i < 1000; i++) {
        heard.add(clients.submit(() -> sendAndListen(cluster.port)));
      }
      for (Future<Long> bytes : heard) {
        assertThat(bytes.get()).isPositive();
      }

      String log = Files.readString(dir.resolve("gc-" + cluster.pid(0)));
      assertThat(SIZE.matcher(log).results().map(size -> Long.parseLong(size.group(1))))
          .isNotEmpty()
          .allMatch(mib -> mib <= ALLOWANCE_MIB);
    }
  }

  private static long sendAndListen(int port) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write(BATCH);
      return socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    }
  }
}
