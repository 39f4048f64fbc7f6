package io.steadytail.engine.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * In place of a slow disk, the files are sparse, and so long that stepping through one takes
 * minutes.
 */
class ReclaimerTest {
  private static final long FILE_BYTES = 8L << 40;

  @TempDir Path folder;

  @Test
  void aBacklogThatIsLargeBesideTheFreeSpaceIsFreedAtOnce() throws Exception {
    var reclaimer = new Reclaimer("reclaimer", () -> FILE_BYTES, () -> 100);
    try {
      delete(3, reclaimer);

      Shell.eventually(() -> assertThat(heldFiles()).isZero());
    } finally {
      reclaimer.close();
    }
  }

  @Test
  void onARoomyDiskFilesWaitTheirTurnButOnlySoMany() throws IOException {
    var reclaimer = new Reclaimer("reclaimer", () -> Long.MAX_VALUE, () -> 5);
    try {
      delete(50, reclaimer);

      assertThat(heldFiles()).isBetween(5L, 6L);
    } finally {
      reclaimer.close();
    }
  }

  private void delete(int files, Reclaimer reclaimer) throws IOException {
    Path file = folder.resolve("sparse");
    for (int i = 0; i < files; i++) {
      try (var sparse = new RandomAccessFile(file.toFile(), "rw")) {
        sparse.setLength(FILE_BYTES);
      }
      assertThat(reclaimer.delete(file)).isTrue();
    }
  }

  private long heldFiles() {
    String open = Shell.run("ls", "-l", "/proc/" + ProcessHandle.current().pid() + "/fd").output();
    return open.lines().filter(line -> line.contains(folder.getFileName() + "/sparse")).count();
  }
}
