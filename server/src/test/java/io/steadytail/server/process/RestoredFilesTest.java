package io.steadytail.server.process;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.steadytail.replica.Provenance;
import io.steadytail.testkit.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a starting node makes of a folder whose files were put back, with no sign in its origin. */
class RestoredFilesTest {
  @TempDir private Path dir;
  private DataFolder folder;
  private Path shard;

  @BeforeEach
  void makeAFolderWhereFilesHaveTimesOfCreation() throws IOException {
    Path probe =
        Files.setLastModifiedTime(Files.createFile(dir.resolve("probe")), FileTime.fromMillis(0));
    folder = DataFolder.lock(dir.resolve("node"));
    shard = folder.subfolder("shard-0");
    assumeFalse(Files.getAttribute(probe, "creationTime").equals(FileTime.fromMillis(0)));
  }

  @AfterEach
  void unlock() throws IOException {
    folder.close();
  }

  @Test
  void aBackupFromSinceTheLastStartIsACopyThoughOnlyTheLogIsPutBack() throws Exception {
    runRelease(4);
    folder.markAsOriginal();
    Path backup = backUp("log-1");
    write("log-1");
    assertThat(folder.provenance()).isEqualTo(Provenance.OWN);

    putBack(backup);

    assertThat(folder.provenance()).isEqualTo(Provenance.COPIED);
  }

  @Test
  void itStaysOneThroughACrashUntilItIsMarked() throws Exception {
    runRelease(4);
    folder.markAsOriginal();
    putBack(backUp("log-1"));
    folder.provenance();

    write("log-1");
    assertThat(folder.provenance()).isEqualTo(Provenance.COPIED);

    folder.markAsOriginal();
    assertThat(folder.provenance()).isEqualTo(Provenance.OWN);
  }

  @Test
  void anOperatorCanVouchForIt() throws Exception {
    runRelease(4);
    folder.markAsOriginal();
    putBack(backUp("log-1"));

    Files.delete(shard.resolve(Origin.FILE));
    assertThat(folder.provenance()).isEqualTo(Provenance.VOUCHED_FOR);

    folder.markAsOriginal();
    assertThat(folder.provenance()).isEqualTo(Provenance.OWN);
  }

  @Test
  void aCopyFromAReleaseWithoutOriginsIsOneUnlessThatReleaseHasRunOnIt() throws Exception {
    runRelease(3);
    assertThat(folder.provenance()).isNotEqualTo(Provenance.COPIED);
    putBack(backUp("log-1"));
    write("log-1");
    assertThat(folder.provenance()).isNotEqualTo(Provenance.COPIED);

    putBack(backUp("log-1"));

    assertThat(folder.provenance()).isEqualTo(Provenance.COPIED);
  }

  @Test
  void aStrangersFileMakesNoCopy() throws Exception {
    runRelease(4);
    folder.markAsOriginal();
    for (String name : List.of("notes", "manifest-a.bak", "log-12.gz")) {
      write(name);
      putBack(backUp(name));
    }

    assertThat(folder.provenance()).isEqualTo(Provenance.OWN);
  }

  /** An open bug: no file is new, just as if the node had stopped at the time of the backup. */
  @Test
  void aBackupFromSinceTheLastStartThatIsWrittenIntoTheExistingFiles() throws Exception {
    runRelease(4);
    folder.markAsOriginal();
    Path backup = backUp("log-1");
    write("log-1");

    Path log = Files.write(shard.resolve("log-1"), Files.readAllBytes(backup));
    Files.setLastModifiedTime(log, Files.getLastModifiedTime(backup));

    Provenance found = folder.provenance();
    KnownBug.expectFailure(
        "noticed", () -> assertThat(found).as("noticed").isEqualTo(Provenance.COPIED));
  }

  private void runRelease(int format) throws Exception {
    Files.write(shard.resolve("manifest-a"), new byte[] {(byte) format, 0, 0, 0});
    write("log-1");
  }

  private void write(String name) throws Exception {
    letTheClockTick();
    Files.writeString(shard.resolve(name), "at " + System.nanoTime());
  }

  private Path backUp(String name) throws IOException {
    return Files.copy(shard.resolve(name), dir.resolve(name), COPY_ATTRIBUTES, REPLACE_EXISTING);
  }

  /** As rsync does: a new file, with the old one's time of change. */
  private void putBack(Path backup) throws Exception {
    letTheClockTick();
    Files.copy(backup, shard.resolve(backup.getFileName()), COPY_ATTRIBUTES, REPLACE_EXISTING);
  }

  private static void letTheClockTick() throws InterruptedException {
    Thread.sleep(50);
  }
}
