package io.steadytail.cli.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.data.BackupFile.Checkpoint;
import io.steadytail.cli.data.BackupFile.Deletion;
import io.steadytail.cli.data.BackupFile.Entry;
import io.steadytail.cli.data.BackupFile.Header;
import io.steadytail.cli.data.BackupFile.Part;
import io.steadytail.cli.data.BackupFile.Relisting;
import io.steadytail.core.ValueType;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backups of the feed. Of two partitions, the key "a" is in the second, and "b" and "c" not. */
class ChainTest {
  @TempDir Path folder;

  @Test
  void onlyEachKeysLastStateUpToAnyLinkComesOut() throws IOException {
    Path full = write("full", null, put("a", "1"), put("b", "1"), put("c", "1"), put("a", "2"));
    Path second = write("second", "full", new Deletion(bytes("b")), put("c", "2"));
    Path third = write("third", "second", new Relisting(0), put("b", "3"));

    assertThat(restored(full)).containsExactly("b=1", "c=1", "a=2");
    assertThat(restored(full, second)).containsExactly("a=2", "c=2");
    assertThat(restored(full, second, third)).containsExactly("a=2", "b=3");
  }

  @Test
  void aChainWithAGapOrInAnotherOrderIsRefused() throws IOException {
    Path full = write("full", null);
    Path second = write("second", "full");
    Path third = write("third", "second");

    assertThatThrownBy(() -> restored(second, third)).hasMessageContaining("is incremental");
    assertThatThrownBy(() -> restored(full, third)).hasMessageContaining("does not follow");
    assertThatThrownBy(() -> restored(full, full)).hasMessageContaining("does not follow");
  }

  @Test
  void everyFlippedBitAndEveryOtherLengthIsRefused() throws IOException {
    Path file = write("full", null, new Relisting(1), put("a", "1"), new Deletion(bytes("b")));
    byte[] whole = Files.readAllBytes(file);
    for (int bit = 0; bit < 8 * whole.length; bit++) {
      byte[] damaged = whole.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      assertThatThrownBy(() -> restored(Files.write(file, damaged)))
          .isInstanceOf(CommandFailure.class);
    }
    for (int length = 0; length < whole.length; length++) {
      byte[] cut = Arrays.copyOf(whole, length);
      assertThatThrownBy(() -> restored(Files.write(file, cut))).isInstanceOf(CommandFailure.class);
    }
  }

  @Test
  void aRunThatWasCutAnywhereResumesFromItsLastWholeCheckpoint() throws IOException {
    Path first = write("first", null, put("a", "1"));
    long checkpointEnd = Files.size(first) - bytesAfterLastSeal("first");
    byte[] longer =
        Files.readAllBytes(
            write("longer", null, put("a", "1"), new Checkpoint(bytes("first")), put("b", "1")));
    for (int length = 56; length < longer.length - bytesAfterLastSeal("longer"); length++) {
      Path file = folder.resolve("resumed" + length);
      Files.write(Path.of(file + ".partial"), Arrays.copyOf(longer, length));
      boolean kept = length >= checkpointEnd;
      try (var partial = new PartialBackup(file)) {
        assertThat(partial.begin(header(null))).isEqualTo(kept ? bytes("first") : null);
        finish(partial, "last", put("c", "1"));
      }
      assertThat(restored(file)).isEqualTo(kept ? List.of("a=1", "c=1") : List.of("c=1"));
    }
  }

  /** Among so many entries, dozens of pairs leave the running CRC in the same state. */
  @Test
  void entriesThatAreCutOutOrRepeatedWhereTheirChecksAgreeAreNoticed() throws IOException {
    Part[] entries =
        IntStream.range(1000, 5000)
            .mapToObj(i -> put("" + i, "v" + i * 7919 % 10))
            .toArray(Part[]::new);
    byte[] whole = Files.readAllBytes(write("full", null, entries));
    int entryBytes = 24;
    int firstEnd = new String(whole, ISO_8859_1).indexOf("1000v") + 10;
    Map<Long, Integer> endOfState = new HashMap<>();
    int cuts = 0;
    for (int end = firstEnd; end < firstEnd + entries.length * entryBytes; end += entryBytes) {
      Integer earlier = endOfState.put(stateAfter(whole, end), end);
      if (earlier != null) {
        assertDamaged(joined(whole, earlier, end));
        assertDamaged(joined(whole, end, earlier));
        cuts++;
      }
    }
    assertThat(cuts).isGreaterThan(10);
  }

  /** A CRC that takes in its own value ends in a state that depends on that value alone. */
  private static long stateAfter(byte[] file, int end) {
    int check = ByteBuffer.wrap(file).getInt(end - Integer.BYTES);
    return check ^ Integer.reverseBytes(check);
  }

  private static byte[] joined(byte[] file, int upTo, int thenFrom) {
    return ByteBuffer.allocate(upTo + file.length - thenFrom)
        .put(file, 0, upTo)
        .put(file, thenFrom, file.length - thenFrom)
        .array();
  }

  @Test
  void everyRunOfPartsThatIsCutOutOrRepeatedIsNoticed() throws IOException {
    byte[] whole =
        Files.readAllBytes(
            write("f", null, put("a", "1"), new Checkpoint(bytes("f")), put("a", "1")));
    int[] ends = {32, 24, 30, 20, 15, 30, 20, 15, 30, 15, 6};
    Arrays.parallelPrefix(ends, Integer::sum);
    assertThat(whole).hasSize(ends[ends.length - 1]);
    for (int upTo : ends) {
      for (int thenFrom : ends) {
        if (upTo != thenFrom) {
          assertDamaged(joined(whole, upTo, thenFrom));
        }
      }
    }
  }

  private static void assertDamaged(byte[] file) throws IOException {
    try (var reader = new BackupFile.Reader(Path.of("backup"), new ByteArrayInputStream(file))) {
      assertThatThrownBy(reader::verify).isInstanceOf(CommandFailure.class);
    }
  }

  @Test
  void aRunOfThePreviousReleaseIsResumed() throws IOException {
    Path file = folder.resolve("resumed");
    Files.write(
        Path.of(file + ".partial"),
        HexFormat.of()
            .parseHex(
                "53544459424b55500000000300000000000000010000000000000002349d78e0"
                    + "00000000000000000000000000000000000000024f66618c0001000000010000"
                    + "00000000000061315d357262fffc00000005666972737400000005179c4e5b"));

    try (var partial = new PartialBackup(file)) {
      assertThat(partial.begin(header(null))).isEqualTo(bytes("first"));
      finish(partial, "last", put("c", "1"));
    }

    assertThat(restored(file)).containsExactly("a=1", "c=1");
  }

  @Test
  void aSecondRunIsRefusedThoughTheFirstHasClosedAnotherDescriptorOfItsFile() throws IOException {
    try (var first = new PartialBackup(folder.resolve("full"))) {
      first.begin(header(null));
      assertThat(Files.readAllBytes(folder.resolve("full.partial"))).isNotEmpty();

      assertThatThrownBy(() -> write("full", null)).hasMessageContaining("another backup");
    }
  }

  @Test
  void aFileInThePartialOnesPlaceIsLeftAlone() throws IOException {
    Path place = folder.resolve("next.partial");
    for (byte[] content :
        List.of(
            bytes("somebody's notes"),
            Files.readAllBytes(write("whole", null)),
            Arrays.copyOf(Files.readAllBytes(write("incremental", "whole")), 60))) {
      Files.write(place, content);
      assertThatThrownBy(() -> write("next", null)).isInstanceOf(CommandFailure.class);
      assertThat(place).hasBinaryContent(content);
    }
  }

  /** The last checkpoint again, and the end. */
  private static int bytesAfterLastSeal(String cursor) {
    return 14 + cursor.length() + 6;
  }

  /** A backup's name serves as its last cursor. */
  private Path write(String name, String after, Part... parts) throws IOException {
    try (var partial = new PartialBackup(folder.resolve(name))) {
      partial.begin(header(after));
      finish(partial, name, parts);
    }
    return folder.resolve(name);
  }

  private static void finish(PartialBackup partial, String cursor, Part... parts)
      throws IOException {
    for (Part part : parts) {
      partial.out.add(part);
    }
    partial.out.add(new Checkpoint(bytes(cursor)));
    partial.out.end();
    partial.publish();
  }

  private static List<String> restored(Path... files) throws IOException {
    var chain = new Chain(Stream.of(files).map(file -> new Chain.Link(file, null)).toList());
    chain.prepare(_ -> {});
    List<String> keys = new ArrayList<>();
    chain.forEachKey(
        entry -> keys.add(new String(entry.key(), UTF_8) + "=" + new String(entry.value(), UTF_8)),
        new Progress());
    return keys;
  }

  private static Header header(String after) {
    return Header.ofFeed(new UUID(1, 2), after == null ? null : bytes(after), 2);
  }

  private static Entry put(String key, String value) {
    return new Entry(bytes(key), bytes(value), 0, ValueType.STRING);
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
