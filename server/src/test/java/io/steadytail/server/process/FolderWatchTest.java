package io.steadytail.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderWatchTest {
  @TempDir Path root;
  private Path data;
  private Path identity;
  private DataFolder folder;
  private FolderWatch watch;

  @BeforeEach
  void lock() throws IOException {
    data = root.resolve("data");
    folder = DataFolder.lock(data);
    identity = folder.subfolder(DataFolder.CONTROL).resolve("node");
    folder.subfolder("shard-0");
    watch = folder.watch();
    assertThat(watch.firstLost()).isEmpty();
  }

  @AfterEach
  void unlock() throws IOException {
    folder.close();
  }

  @Test
  void aFolderThatWasMovedIsLostThoughAnotherHasItsNames() throws IOException {
    Files.move(data, root.resolve("moved"));
    Files.createDirectories(data.resolve("shard-0"));
    Files.createDirectories(data.resolve(DataFolder.CONTROL));
    Files.createFile(data.resolve("lock"));

    assertThat(watch.firstLost()).contains(data.resolve("lock"));
  }

  @Test
  void soIsOneShardsFolder() throws IOException {
    Files.delete(data.resolve("shard-0"));

    assertThat(watch.firstLost()).contains(data.resolve("shard-0"));
  }

  @Test
  void theNodesIdentityMayBeSavedAgainButNotDeleted() throws IOException {
    Files.createFile(identity);
    assertThat(watch.firstLost()).isEmpty();
    Files.move(Files.createFile(root.resolve("draft")), identity, StandardCopyOption.ATOMIC_MOVE);
    assertThat(watch.firstLost()).isEmpty();
    Files.delete(identity);

    assertThat(watch.firstLost()).contains(identity);
  }
}
