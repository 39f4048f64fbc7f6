package io.steadytail.server.process;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.steadytail.replica.Provenance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderMoveTest {
  @TempDir private Path dir;
  private Path original;

  @BeforeEach
  void runANode() throws IOException {
    original = dir.resolve("original");
    try (DataFolder folder = DataFolder.lock(original)) {
      Files.createFile(folder.subfolder(DataFolder.CONTROL).resolve("node"));
      Path shard = folder.subfolder("shard-0");
      Files.createFile(shard.resolve("log-1"));
      folder.markAnew(true).getFirst().update();
      assumeTrue(Origin.hasTimeOfCreation(shard), "files here have no time of creation");
    }
  }

  @Test
  void onlyTheAdoptedCopyStartsAndItsDiskCounts() throws Exception {
    FolderMove.handOver(original);
    Path copy = copy("copy");
    Path spare = copy("spare");

    FolderMove.adopt(copy, false);

    assertThat(start(copy)).isEqualTo(Provenance.OWN);
    assertThatThrownBy(() -> start(original)).isInstanceOf(FolderMove.HandedOver.class);
    assertThatThrownBy(() -> start(spare)).isInstanceOf(FolderMove.HandedOver.class);
  }

  @Test
  void theOriginalIsTakenBackOnlyByForce() throws Exception {
    FolderMove.handOver(original);

    assertThatThrownBy(() -> FolderMove.adopt(original, false)).hasMessageContaining("original");
    assertThatThrownBy(() -> start(original)).isInstanceOf(FolderMove.HandedOver.class);
    FolderMove.adopt(original, true);
    assertThat(start(original)).isEqualTo(Provenance.OWN);
  }

  @Test
  void aCopyWithoutAHandOverCountsOnlyByForce() throws Exception {
    Path copy = copy("copy");

    assertThatThrownBy(() -> FolderMove.adopt(copy, false)).hasMessageContaining("--force");
    assertThatThrownBy(() -> FolderMove.handOver(copy)).hasMessageContaining("itself a copy");
    assertThat(start(copy)).isEqualTo(Provenance.COPIED);
    FolderMove.adopt(copy, true);
    assertThat(start(copy)).isEqualTo(Provenance.VOUCHED_FOR);
  }

  @Test
  void aPathThatIsNoNodesFolderIsLeftAlone() {
    Path typo = dir.resolve("typo");

    assertThatThrownBy(() -> FolderMove.handOver(typo)).hasMessageContaining("not the data folder");
    assertThatThrownBy(() -> FolderMove.adopt(typo, true))
        .hasMessageContaining("not the data folder");
    assertThat(typo).doesNotExist();
  }

  private static Provenance start(Path path) throws IOException {
    try (DataFolder folder = DataFolder.lock(path)) {
      folder.subfolder("shard-0");
      return folder.provenance();
    }
  }

  private Path copy(String name) throws Exception {
    // Longer than a tick of the file system's clock.
    Thread.sleep(50);
    Path copy = dir.resolve(name);
    try (var files = Files.walk(original)) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(original.relativize(file)), COPY_ATTRIBUTES);
      }
    }
    return copy;
  }
}
