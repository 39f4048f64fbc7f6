package io.steadytail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Without the mark of its stop, a node can't survive a reboot and a change of owner. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlowStopIT {
  @Test
  void anOrderlyStopIsMarkedThoughItsLastBeatTakesSeconds(@TempDir Path scratch) throws Exception {
    try (var cluster = new TestCluster(scratch.resolve("cluster"))) {
      cluster.up("--set", "partitions=16", "--set", "shards=1");
      Path shard = cluster.folder(0).resolve("shard-0").toRealPath();
      Path calls = scratch.resolve("calls");
      ProcessHandle node = ProcessHandle.of(cluster.pid(0)).orElseThrow();
      Process tracer =
          Shell.builder(
                  "strace",
                  "-qf",
                  "--trace=fsync",
                  "--inject=fsync:delay_enter=2500ms",
                  "--trace-path=" + shard.resolve("beat.new"),
                  "--output=" + calls,
                  "--attach=" + node.pid())
              .start();
      try {
        Shell.eventually(() -> assertThat(calls).content().contains("DELAYED"));

        node.destroy();
        tracer.waitFor();

        assertThat(shard).isDirectoryContaining("glob:**/stopped-*");
      } finally {
        tracer.destroy();
      }
    }
  }
}
