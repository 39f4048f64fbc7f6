package io.steadytail.cli.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.data.BackupFile.Entry;
import io.steadytail.core.ValueType;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFileTest {
  private static final List<Entry> ENTRIES =
      List.of(
          new Entry(new byte[0], new byte[0], 0, ValueType.STRING),
          new Entry(
              new byte[] {0, -1}, new byte[] {1, 2, 3}, 1_900_000_000_000L, ValueType.STRING));

  @TempDir Path folder;
  private Path file;
  private byte[] whole;

  /** As releases before 0.6.0 backed up a cluster that had no change feed. */
  static void writeInFormat2(Path file, List<Entry> entries) throws IOException {
    try (var stream = Files.newOutputStream(file)) {
      var out = new BackupFile.Encoder(stream);
      out.begin(new BackupFile.Header(2, new UUID(1, 2), BackupFile.Header.FULL, 0));
      for (Entry entry : entries) {
        out.add(entry);
      }
      out.end();
    }
  }

  @BeforeEach
  void write() throws IOException {
    file = folder.resolve("backup");
    writeInFormat2(file, ENTRIES);
    whole = Files.readAllBytes(file);
  }

  @Test
  void entriesComeBackAsTheyWent() throws IOException {
    try (var reader = new BackupFile.Reader(file)) {
      assertThat(reader.entries().toList()).usingRecursiveComparison().isEqualTo(ENTRIES);
    }
  }

  /** Release 0.3.0 wrote it. Its string has the very bytes of a hash. */
  @Test
  void aBackupOfFormat1HoldsStrings() throws IOException {
    Files.write(
        file,
        HexFormat.of()
            .parseHex(
                "53544459424b555000000001db2aa37e63f73d10bd13011ac310e853d9e230bc"
                    + "00010000000a00000000000000006b000100000000070162799de29bb3ffff3d"
                    + "d048a0"));
    try (var reader = new BackupFile.Reader(file)) {
      assertThat(reader.entries().toList())
          .usingRecursiveComparison()
          .isEqualTo(
              List.of(
                  new Entry(
                      new byte[] {'k'},
                      HexFormat.of().parseHex("00010000000007016279"),
                      0,
                      ValueType.STRING)));
    }
  }

  @Test
  void everyFlippedBitIsRefused() throws IOException {
    for (int bit = 0; bit < 8 * whole.length; bit++) {
      byte[] damaged = whole.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      assertRefused(damaged);
    }
  }

  @Test
  void everyOtherLengthIsRefused() throws IOException {
    for (int length = 0; length < whole.length; length++) {
      assertRefused(Arrays.copyOf(whole, length));
    }
    assertRefused(Arrays.copyOf(whole, whole.length + 1));
  }

  @Test
  void ofBackupsThatRaceForOneNameOneWins() throws Exception {
    try (var threads = Executors.newCachedThreadPool()) {
      for (int round = 0; round < 100; round++) {
        Path name = folder.resolve("raced-" + round);
        var together = new CyclicBarrier(8);
        Callable<Boolean> backup =
            () -> {
              Path partial = Files.createTempFile(folder, "backup", ".partial");
              together.await();
              try {
                BackupFile.publish(partial, name);
                return true;
              } catch (FileAlreadyExistsException _) {
                return false;
              }
            };
        assertThat(threads.invokeAll(Collections.nCopies(8, backup)))
            .filteredOn(Future::resultNow)
            .hasSize(1);
      }
    }
  }

  private void assertRefused(byte[] bytes) throws IOException {
    try (var reader = new BackupFile.Reader(Files.write(file, bytes))) {
      assertThatThrownBy(reader::verify).isInstanceOf(CommandFailure.class);
    }
  }
}
