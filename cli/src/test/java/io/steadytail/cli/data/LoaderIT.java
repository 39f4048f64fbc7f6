package io.steadytail.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.Count;
import io.steadytail.client.Expiry;
import io.steadytail.client.SteadytailClient;
import io.steadytail.testkit.process.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LoaderIT {
  private static final int GROUPS = 100;
  private static final int KEYS_IN_GROUP = 128;

  @Test
  void deletedKeysAddNoPagesToTheCheckThatAClusterIsEmpty(@TempDir Path dir) {
    try (var cluster = TestCluster.started(dir.resolve("cluster"), 3);
        var client =
            SteadytailClient.connect(
                ClientSettings.of(cluster.seed()).withTimeout(Duration.ofSeconds(20)))) {
      // A named backup keeps the tombstones.
      cluster.run("backup", "--name=nightly", dir.resolve("backup")).succeeded();
      var loader = new Loader(client);
      loader.requireEmpty("");
      long pagesWhenNew = client.stats().get(Count.SCANS);
      for (int group = 0; group < GROUPS; group++) {
        String prefix = group + "/";
        List<byte[]> keys =
            IntStream.range(0, KEYS_IN_GROUP).mapToObj(i -> (prefix + i).getBytes(UTF_8)).toList();
        keys.stream()
            .map(key -> client.putAsync(key, key, Expiry.NEVER))
            .toList()
            .forEach(CompletableFuture::join);
        keys.stream().map(client::deleteAsync).toList().forEach(CompletableFuture::join);
      }
      loader.requireEmpty("");
      assertThat(client.stats().get(Count.SCANS) - pagesWhenNew).isLessThan(pagesWhenNew + 20);
    }
  }
}
