package io.steadytail.engine.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.process.Shell;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * An open bug: freeing pauses whatever its backlog, so deleted files can fill a disk that is slow
 * to truncate. This test has no such disk, so it counts the pauses instead.
 */
class ReclaimerTest {
  private static final String THREAD = "reclaimer-with-a-backlog";
  private static final String PAUSES = "pauses while over 15 GiB wait to be freed";
  private static final long BACKLOG_BYTES = 16L << 30;
  private static final long WATCHED_BYTES = 32 << 20;

  /** A thread may also wait now and then for other reasons. */
  private static final int FEW = 8;

  @Test
  void aLargeBacklogIsFreedWithoutPauses(@TempDir Path folder) throws Exception {
    Path file = folder.resolve("sparse");
    var reclaimer = new Reclaimer(THREAD);
    try (var watched = new RandomAccessFile(file.toFile(), "rw")) {
      watched.setLength(BACKLOG_BYTES);

      assertThat(reclaimer.delete(file)).isTrue();
      Shell.eventually(
          () -> assertThat(watched.length()).isLessThan(BACKLOG_BYTES - WATCHED_BYTES));

      // If this thread is late, each MiB that was freed below 15 GiB is excused one pause.
      long pauses = pausesSoFar();
      long excused = Math.max(0, (15L << 30) - watched.length()) >> 20;
      KnownBug.expectFailure(PAUSES, () -> assertThat(pauses - excused).as(PAUSES).isLessThan(FEW));
    } finally {
      reclaimer.close();
    }
  }

  private static long pausesSoFar() {
    return Stream.of(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false, 0))
        .filter(thread -> thread.getThreadName().equals(THREAD))
        .findFirst()
        .orElseThrow()
        .getWaitedCount();
  }
}
