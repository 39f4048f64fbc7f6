package io.steadytail.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Without a journal, a name on the disk must never lead to an inode that is unwritten or free. */
class ReplacementTest {
  private static final Path DESCRIPTORS = Path.of("/proc/self/fd");

  @TempDir private Path dir;
  private Path file;
  private Path draft;

  @BeforeEach
  void makeAFileAndItsDraft() throws IOException {
    file = Files.writeString(dir.resolve("file"), "old");
    draft = Files.writeString(dir.resolve("draft"), "new");
  }

  @Test
  void theOldInodeCannotBeUsedAgainUntilTheFolderIsSynced() throws IOException {
    assumeTrue(Files.isDirectory(DESCRIPTORS));
    String deleted = file.toRealPath() + " (deleted)";
    List<String> openAtSync = new ArrayList<>();

    Replacement.put(draft, file, _ -> openAtSync.addAll(openFiles()));

    assertThat(openAtSync).contains(deleted);
    assertThat(openFiles()).doesNotContain(deleted);
    assertThat(file).hasContent("new");
  }

  @Test
  void aFileThatMayNotGoMissingKeepsANameUntilThen() throws IOException {
    Files.writeString(dir.resolve("file.old"), "left by a crash");
    List<String> atSync = new ArrayList<>();

    Replacement.putWithoutGap(draft, file, _ -> atSync.addAll(contents()));

    assertThat(atSync).containsExactlyInAnyOrder("old", "new");
    assertThat(contents()).containsExactly("new");
  }

  @Test
  void aBeatIsSyncedBeforeItGetsItsNameAndTheFolderAfter() throws IOException {
    Path shard = Files.createDirectory(dir.resolve("shard-0"));
    var marks = new Marks(shard, Host.THIS);
    marks.vouch();
    Path events = dir.resolve("syncs.jfr");

    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      marks.keep();
      recording.stop();
      recording.dump(events);
    }

    assertThat(RecordingFile.readAllEvents(events))
        .map(ReplacementTest::pathOf)
        .filteredOn(synced -> synced.startsWith(shard))
        .containsExactly(shard.resolve(Beat.FILE + ".new"), shard);
  }

  private static Path pathOf(RecordedEvent sync) {
    return Path.of(sync.getString("path")).normalize();
  }

  private List<String> contents() throws IOException {
    List<String> found = new ArrayList<>();
    try (var files = Files.newDirectoryStream(dir)) {
      for (Path each : files) {
        found.add(Files.readString(each));
      }
    }
    return found;
  }

  private static List<String> openFiles() throws IOException {
    List<String> found = new ArrayList<>();
    try (var descriptors = Files.newDirectoryStream(DESCRIPTORS)) {
      for (Path descriptor : descriptors) {
        try {
          found.add(Files.readSymbolicLink(descriptor).toString());
        } catch (NoSuchFileException _) {
          // Another thread has closed it.
        }
      }
    }
    return found;
  }
}
