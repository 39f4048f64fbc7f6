package io.steadytail.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.steadytail.core.disk.DiskFile;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.files.FileDisk;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A full disk lives by overwriting its files. It needs root, and a kernel that has btrfs. */
class BtrfsTest {
  private static final int CANNOT_MOUNT = 77;
  private static final int BLOCK_BYTES = 128 << 10;
  private static final int BLOCKS = 64;

  /** The mount ends with its namespace. */
  private static final String SCRIPT =
      """
      truncate -s 200M image && mkdir mount && mkfs.btrfs -q image && unshare -m true || exit 77
      exec unshare -m sh -c 'mount -o loop image mount || exit 77; exec "$@"' sh "$@"
      """;

  @Test
  void filesCanBeOverwrittenWithNoFreeByte(@TempDir Path folder) throws Exception {
    Path output = folder.resolve("output");
    int code =
        new ProcessBuilder(
                "sh",
                "-c",
                SCRIPT,
                "sh",
                ProcessHandle.current().info().command().orElseThrow(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                BtrfsTest.class.getName())
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start()
            .waitFor();

    assumeTrue(code != CANNOT_MOUNT, Files.readString(output));
    assertThat(code).as(Files.readString(output)).isZero();
  }

  /** Runs in the namespace. */
  public static void main(String[] args) throws IOException {
    try (var loop = new ThreadLoop();
        var disk = new FileDisk(loop, Path.of("mount/data").toAbsolutePath(), true)) {
      DiskFile kept = loop.await(done -> disk.open("log-1", done));
      DiskFile filler = loop.await(done -> disk.open("filler", done));
      MemorySegment block = Arena.ofAuto().allocate(BLOCK_BYTES, disk.alignmentBytes());
      assertThat(writeBlocks(loop, kept, block, BLOCKS)).isEqualTo(BLOCKS);
      assertThat(writeBlocks(loop, filler, block, 2000)).as("fills the disk").isLessThan(2000);

      // Small writes free no whole extent, so copies would soon run out of what little is left.
      assertThat(writeBlocks(loop, kept, block.asSlice(0, 4096), 500)).isEqualTo(500);
    }
  }

  /** Writes from the start of a file, and says how many passed. */
  private static int writeBlocks(ThreadLoop loop, DiskFile file, MemorySegment block, int count) {
    for (int i = 0; i < count; i++) {
      long offset = i * block.byteSize();
      try {
        loop.<Boolean>await(done -> file.write(offset, block, true, Work.FOREGROUND, done));
      } catch (CompletionException _) {
        return i;
      }
    }
    return count;
  }
}
