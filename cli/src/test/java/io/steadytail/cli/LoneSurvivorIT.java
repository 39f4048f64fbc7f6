package io.steadytail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One good disk of three is left, and no command may suggest that keys are served. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LoneSurvivorIT {
  @TempDir Path dir;

  @Test
  void aRemovalBesideAnEmptiedDiskIsHeldUp() throws Exception {
    try (var cluster = new TestCluster(dir)) {
      cluster.up("--set", "partitions=16", "--set", "shards=1");
      // All at once, so that no survivor can vouch that it holds every write.
      cluster.kill(0, 1, 2);
      // Without its spare map it would wait for a new disk number instead.
      Path shard = cluster.folder(2).resolve("shard-0");
      Shell.run("find", shard, "-type", "f", "!", "-name", "members", "-delete").succeeded();
      cluster.start(0);
      cluster.start(2);
      Shell.eventually(
          () -> assertThat(cluster.run("status").output()).contains("node-2 can't vote"));

      assertThat(cluster.run("node", "remove", "node-1").failed()).contains("held up");
    }
  }
}
