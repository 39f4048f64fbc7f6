package io.steadytail.server.process;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.linux.OpenFileLock;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One process owns a folder. The previous release takes Java's lock, which the kernel sets against
 * this one's even within a process.
 */
class FolderOwnerTest {
  @TempDir private Path data;
  private Path lock;

  @BeforeEach
  void leaveWhatThePreviousReleaseDoes() throws IOException {
    lock = Files.createFile(data.resolve("lock"));
    Files.createSymbolicLink(data.resolve(LastRun.LINK_OF_0_5), Path.of("lock"));
    Files.createFile(Files.createDirectory(data.resolve(DataFolder.CONTROL)).resolve("node"));
  }

  @Test
  void aNodeKeepsItsFolderThoughItsStartSyncsEveryFile() throws IOException {
    try (DataFolder folder = DataFolder.lock(data)) {
      folder.subfolder("shard-0");
      folder.provenance();

      assertOthersAreRefused();
      try (var ofPreviousRelease = FileChannel.open(lock, WRITE)) {
        assertThat(ofPreviousRelease.tryLock()).isNull();
      }
      assertThat(OpenFileLock.tryTake(lock)).isEmpty();
    }

    assertThat(OpenFileLock.isInUse(lock)).isFalse();
    DataFolder.lock(data).close();
  }

  @Test
  void aNodeOfThePreviousReleaseKeepsItsFolderThoughItLosesItsLock() throws IOException {
    try (var ofPreviousRelease = FileChannel.open(lock, CREATE, WRITE)) {
      assertThat(ofPreviousRelease.tryLock()).isNotNull();
      assertThat(OpenFileLock.tryTake(lock)).isEmpty();
      FileChannel.open(lock).close();

      assertOthersAreRefused();
    }

    DataFolder.lock(data).close();
  }

  @Test
  void aToolThatReadsTheFolderKeepsNoNodeOut() throws IOException {
    try (var _ = FileChannel.open(lock)) {
      assertThat(OpenFileLock.isInUse(lock)).isFalse();
      DataFolder.lock(data).close();
    }
  }

  private void assertOthersAreRefused() {
    assertThatThrownBy(() -> DataFolder.lock(data)).hasMessageContaining("in use");
    assertThatThrownBy(() -> FolderMove.handOver(data)).hasMessageContaining("in use");
    assertThatThrownBy(() -> FolderMove.adopt(data, null, true)).hasMessageContaining("in use");
    assertThat(data.resolve("handed-over")).doesNotExist();
  }
}
