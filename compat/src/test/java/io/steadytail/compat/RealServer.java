package io.steadytail.compat;

import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.SoftAssertions;

/** A redis-server or a valkey-server, whose replies a cluster's are compared with. */
record RealServer(Process process, int port) implements AutoCloseable {
  static RealServer start(String program, int port, Path dir) throws Exception {
    Process process =
        Shell.builder(
                program,
                "--bind",
                TestCluster.HOST,
                "--port",
                port,
                "--dir",
                dir,
                "--save",
                "",
                "--databases",
                1)
            .redirectOutput(Redirect.DISCARD)
            .start();
    TestCluster.awaitPort(port);
    return new RealServer(process, port);
  }

  static List<String> script(String name) throws IOException {
    List<String> lines = Files.readAllLines(Path.of("src/test/resources", name));
    return lines.stream().filter(line -> !line.isEmpty()).toList();
  }

  /** Sends both the commands as one pipeline, and expects the same bytes back. */
  void compare(int ourPort, int protocol, List<String> commands) throws IOException {
    try (var ours = new RawConnection(ourPort);
        var theirs = new RawConnection(port)) {
      for (RawConnection server : List.of(ours, theirs)) {
        server.call("HELLO " + protocol);
        server.send(String.join("\r\n", commands) + "\r\n");
      }
      var all = new SoftAssertions();
      for (String command : commands) {
        all.assertThat(ours.reply()).as(command).isEqualTo(theirs.reply());
      }
      all.assertAll();
    }
  }

  @Override
  public void close() {
    process.destroy();
    process.onExit().join();
  }
}
