package io.steadytail.engine;

import static io.steadytail.engine.StoreRig.bytes;
import static io.steadytail.engine.StoreRig.text;
import static io.steadytail.engine.StoreRig.value;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.testkit.SimDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens a folder of each format version, with every kind of file and change in it. */
class FormatTest {

  private static final int WRITES = 130;
  private static final long LOSS_MARK = (1L << 43) + 5;

  /** The first is in a run and the second in the log. */
  private static final List<Item> RECORDS =
      List.of(
          new Item(bytes("rider:1"), new Version(1, 2, 1L << 40), Item.NEVER, bytes("rider:1")),
          new Item(bytes("rider:2"), new Version(3, 4, Long.MAX_VALUE), 5, bytes("rider:2")));

  /** Not the seed that wrote the folders, which would draw the same stamps again. */
  private final StoreRig rig = new StoreRig(5);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void aCheckedInFolderOpensWithEverythingInItAndKeepsItInUse(int format) throws IOException {
    rig.disk.rollBack(new SimDisk.Snapshot(read(format)));
    rig.open();
    checkContents(format);
    for (int i = 0; i < 300; i++) {
      rig.putAhead(3, List.of(rig.item("new" + i % 9, value(i, 300 + i))));
      rig.sync();
      if (i % 100 == 0) {
        rig.powerCycle();
      }
    }
    assertThat(rig.store.stats().cleanedBytes()).isPositive();
    rig.powerCycle();
    checkContents(format);
  }

  private void checkContents(int format) {
    assertThat(rig.store.integrity().hasLostKeys()).isFalse();
    var newest = new TreeMap<String, Item>();
    for (int i = 1; i <= WRITES; i++) {
      newest.put(key(i), item(i));
    }
    assertThat(rig.scanAll(700, 10)).hasSize(newest.size());
    newest.forEach(
        (key, item) -> {
          assertThat(Model.describes(rig.store.get(700, item.key()), item)).isTrue();
          assertThat(rig.read(700, key)).isEqualTo(item.value());
        });
    assertThat(rig.scanAll(Records.of(700), 10))
        .hasSize(format < 3 ? 0 : RECORDS.size())
        .allMatch(entry -> RECORDS.stream().anyMatch(record -> Model.describes(entry, record)))
        .allMatch(
            entry -> Arrays.equals(rig.read(Records.of(700), text(entry.key())), entry.key()));
    assertThat(rig.scanAll(Records.of(2), 10)).as("dropped with its partition").isEmpty();
    assertThat(rig.scanAll(1, 10)).as("purged").isEmpty();
    assertThat(rig.scanAll(2, 10)).as("dropped").isEmpty();
    assertThat(rig.store.replication().recoveredStates()).containsOnlyKeys(700);
    assertThat(rig.store.replication().recoveredStates().get(700)).isEqualTo(bytes("state"));
    assertThat(rig.store.replication().lossMark(700)).isEqualTo(format < 5 ? 0 : LOSS_MARK);
    assertThat(KeyOrder.hash(bytes("rider:1")))
        .as("moves name keys by hash")
        .isEqualTo(8373650942914476953L);
  }

  /** Older formats wrote no commit mark, whose absence must not say that nothing was committed. */
  @Test
  void damageToTheLastWriteOfAnOlderFolderIsNoticed() throws IOException {
    Map<String, byte[]> files = read(3);
    files.forEach(
        (name, file) -> {
          int at = new String(file, ISO_8859_1).indexOf("state");
          if (name.startsWith("log-") && at >= 0) {
            file[at] ^= 1;
          }
        });
    rig.disk.rollBack(new SimDisk.Snapshot(files));

    assertThat(rig.open().store.integrity().hasLostKeys()).isTrue();
  }

  @Test
  void aNewerFormatIsRefusedByName() throws IOException {
    Map<String, byte[]> files = read(1);
    var label = ByteBuffer.wrap(files.get("manifest-a")).order(ByteOrder.LITTLE_ENDIAN);
    var crc = new CRC32C();
    crc.update(label.putInt(0, 6).slice(0, 508));
    label.putInt(508, (int) crc.getValue());
    rig.disk.rollBack(new SimDisk.Snapshot(files));
    assertThatThrownBy(rig::open).hasMessageContaining("manifest-a has format version 6");
  }

  /** An older release goes by the labels, as the test above does, and would misread records. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void anOlderFolderIsRelabelledBeforeItTakesAChange(int format) throws IOException {
    rig.disk.rollBack(new SimDisk.Snapshot(read(format)));
    rig.open().kill();
    rig.disk.powerLoss();
    for (String name : List.of("manifest-a", "manifest-b")) {
      var label = ByteBuffer.wrap(rig.disk.snapshot().files().get(name));
      assertThat(label.order(ByteOrder.LITTLE_ENDIAN).getInt()).isEqualTo(5);
    }
  }

  /** Writes such a folder in the present format, for when there is a new version. */
  public static void main(String[] args) throws IOException {
    var rig = new StoreRig(4).open();
    rig.put(1, "purged", bytes("old"));
    rig.put(2, "dropped", bytes("old"));
    rig.put(Records.of(2), "dropped", bytes("old"));
    rig.store.put(Records.of(700), RECORDS.getFirst(), Work.FOREGROUND);
    rig.store.replication().putState(2, bytes("removed"));
    for (int i = 1; i <= WRITES - 10; i++) {
      rig.store.put(700, item(i), Work.FOREGROUND);
      rig.sync();
    }
    rig.putAhead(
        700, IntStream.rangeClosed(WRITES - 9, WRITES).mapToObj(FormatTest::item).toList());
    rig.put(1, "purged", null);
    rig.sync();
    rig.store.replication().purgeTombstones(1, Long.MAX_VALUE, 1);
    rig.store.replication().drop(2);
    rig.store.put(Records.of(700), RECORDS.getLast(), Work.FOREGROUND);
    rig.store.replication().putState(2, null);
    rig.store.replication().putState(700, bytes("state"));
    rig.store.replication().raiseLossMark(700, LOSS_MARK);
    rig.sync();
    for (var file : rig.disk.snapshot().files().entrySet()) {
      Files.write(
          Files.createDirectories(Path.of(args[0])).resolve(file.getKey()), file.getValue());
    }
  }

  private static String key(int write) {
    return "rider:" + (write % 4 == 0 ? write : write % 10);
  }

  private static Item item(int write) {
    var version = new Version(write, -7L * write, write % 3);
    return write % 7 == 0
        ? Item.tombstone(bytes(key(write)), version)
        : new Item(bytes(key(write)), version, write % 2 * 1_900_000_000_000L, value(write, write));
  }

  private static Map<String, byte[]> read(int format) throws IOException {
    var files = new TreeMap<String, byte[]>();
    try (var paths = Files.list(Path.of("src/test/resources/format-" + format))) {
      for (Path path : paths.toList()) {
        files.put(path.getFileName().toString(), Files.readAllBytes(path));
      }
    }
    return files;
  }
}
