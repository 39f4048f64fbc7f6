package io.steadytail.cli.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.steadytail.cli.data.BackupFile.Checkpoint;
import io.steadytail.cli.data.BackupFile.Entry;
import io.steadytail.cli.data.BackupFile.Header;
import io.steadytail.core.ValueType;
import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backs up to a thin volume whose pool runs out for a moment. It needs root, and loop devices. */
class FailedSyncTest {
  private static final int CANNOT_MOUNT = 77;
  private static final int VALUES = 40;
  private static final Header HEADER = Header.ofFeed(new UUID(1, 2), null, 1);

  /** The mounts end with their namespace. Only the file system's own blocks are set aside. */
  private static final String SCRIPT =
      """
      cd "$0" && mkdir pool disk && unshare -m true || exit 77
      exec unshare -m sh -c '
        mount -t tmpfs -o size=24m pool pool && truncate -s 100m pool/image &&
          mkfs.ext4 -q -b 4096 -N 64 -O ^has_journal pool/image && fallocate -l 4m pool/image &&
          mount -o loop pool/image disk || exit 77
        exec "$@"' sh "$@"
      """;

  @Test
  void aResumedBackupKeepsOnlyWhatReachedTheDisk(@TempDir Path folder) {
    var result =
        Shell.run(
            "sh",
            "-c",
            SCRIPT,
            folder,
            ProcessHandle.current().info().command().orElseThrow(),
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            FailedSyncTest.class.getName());
    assumeTrue(result.status() != CANNOT_MOUNT, result::toString);
    result.succeeded();
  }

  /** Runs in the namespace. */
  public static void main(String[] args) throws IOException {
    Path file = Path.of("disk/backup");
    try (var first = new PartialBackup(file);
        var same = FileChannel.open(Path.of("disk/backup.partial"))) {
      first.begin(HEADER);
      write(first, 0, 4);
      same.force(true);
      write(first, 4, VALUES - 1);
      assertThatThrownBy(() -> same.force(true)).isInstanceOf(IOException.class);
    }
    Shell.run("mount", "-o", "remount,size=120m", "pool").succeeded();
    try (var second = new PartialBackup(file)) {
      int kept = second.begin(HEADER)[0];
      assertThat(kept).as("values that are not copied again").isGreaterThanOrEqualTo(4);
      write(second, kept, VALUES);
      second.out.end();
      second.publish();
    }
    Shell.run("sh", "-c", "umount disk && mount -o loop pool/image disk").succeeded();
    try (var backup = new BackupFile.Reader(file)) {
      assertThat(backup.entries().count()).isEqualTo(VALUES);
    }
  }

  private static void write(PartialBackup backup, int from, int to) throws IOException {
    byte[] value = new byte[1 << 20];
    for (int i = from; i < to; i++) {
      new Random(i).nextBytes(value);
      backup.out.add(new Entry(new byte[] {(byte) i}, value, 0, ValueType.STRING));
      backup.out.add(new Checkpoint(new byte[] {(byte) (i + 1)}));
    }
  }
}
