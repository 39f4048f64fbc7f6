package io.steadytail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LostFolderIT {
  @Test
  void aNodeWhoseFolderIsDeletedStopsAndSaysWhy(@TempDir Path scratch) throws Exception {
    try (var cluster = new TestCluster(scratch.resolve("cluster"))) {
      cluster.up("--set", "partitions=8", "--set", "shards=1");
      Shell.run("rm", "-rf", cluster.folder(2));

      Shell.eventually(
          () ->
              assertThat(cluster.file(2, ".log"))
                  .content()
                  .contains("was deleted, moved or replaced while the node ran"));
      Shell.eventually(() -> cluster.run("status", "--check").failed());
    }
  }
}
