package io.steadytail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Without Netty's native library, a server can't ask the kernel whether a client has closed. */
class NativeTransportIT {
  @TempDir private Path scratch;

  @Test
  void aReleaseLoadsItWithoutATemporaryFolderAndServesNothingWithoutIt() throws Exception {
    String archive = Shell.run(Shell.HOME.resolve("bin/release"), scratch).succeeded();
    Shell.run("tar", "-xzf", archive, "-C", scratch, "--strip-components=1").succeeded();
    Path launcher = scratch.resolve("bin/steadytail");
    String noTmp = "STEADYTAIL_JAVA_OPTS=-Dio.netty.native.workdir=/proc";
    try (var cluster = new TestCluster(scratch.resolve("data"), launcher)) {
      Shell.run("env", noTmp, launcher, "up", "--dir", cluster.dir, "--port", cluster.port)
          .succeeded();
      assertThat(
              Files.readAllLines(Path.of("/proc/" + cluster.pid(0) + "/maps")).stream()
                  .filter(line -> line.contains("libnetty_transport_native_epoll")))
          .isNotEmpty();

      cluster.kill(0);
      Shell.run("find", scratch.resolve("lib"), "-name", "*.so", "-delete").succeeded();
      Shell node =
          Shell.run("env", noTmp, launcher, "server", "--config", cluster.file(0, ".conf"));
      assertThat(node.failed()).contains("epoll library", "-Dio.netty.native.workdir=");
      Shell gateway =
          Shell.run(
              "env", noTmp, launcher, "gateway", "--dir", cluster.dir, "--port", cluster.sparePort);
      assertThat(gateway.failed()).contains("epoll library", "-Dio.netty.native.workdir=");
    }
  }
}
