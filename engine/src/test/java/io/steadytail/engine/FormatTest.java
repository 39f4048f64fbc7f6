package io.steadytail.engine;

import static io.steadytail.engine.StoreRig.bytes;
import static io.steadytail.engine.StoreRig.value;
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
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** Opens a folder that format version 1 wrote, with every kind of file and change in it. */
class FormatTest {
  private static final Path FOLDER = Path.of("src/test/resources/format-1");
  private static final int WRITES = 130;

  private final StoreRig rig = new StoreRig(4);

  @Test
  void theCheckedInFolderOpensWithEverythingInIt() throws IOException {
    rig.disk.rollBack(new SimDisk.Snapshot(read()));
    rig.open();
    assertThat(rig.store.hasLostKeys()).isFalse();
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
    assertThat(rig.scanAll(1, 10)).as("purged").isEmpty();
    assertThat(rig.scanAll(2, 10)).as("dropped").isEmpty();
    assertThat(rig.store.recoveredStates()).containsOnlyKeys(700);
    assertThat(rig.store.recoveredStates().get(700)).isEqualTo(bytes("state"));
    assertThat(KeyOrder.hash(bytes("rider:1")))
        .as("moves name keys by hash")
        .isEqualTo(8373650942914476953L);
  }

  @Test
  void aNewerFormatIsRefusedByName() throws IOException {
    Map<String, byte[]> files = read();
    var label = ByteBuffer.wrap(files.get("manifest-a")).order(ByteOrder.LITTLE_ENDIAN);
    var crc = new CRC32C();
    crc.update(label.putInt(0, 2).slice(0, 508));
    label.putInt(508, (int) crc.getValue());
    rig.disk.rollBack(new SimDisk.Snapshot(files));
    assertThatThrownBy(rig::open).hasMessageContaining("manifest-a has format version 2");
  }

  /** Writes such a folder in the present format, for when there is a new version. */
  public static void main(String[] args) throws IOException {
    var rig = new StoreRig(4).open();
    rig.put(1, "purged", bytes("old"));
    rig.put(2, "dropped", bytes("old"));
    rig.store.putState(2, bytes("removed"));
    for (int i = 1; i <= WRITES; i++) {
      rig.store.put(700, item(i), Work.FOREGROUND);
      rig.sync();
    }
    rig.put(1, "purged", null);
    rig.sync();
    rig.store.purgeTombstones(1, Long.MAX_VALUE, 1);
    rig.store.drop(2);
    rig.store.putState(2, null);
    rig.store.putState(700, bytes("state"));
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

  private static Map<String, byte[]> read() throws IOException {
    var files = new TreeMap<String, byte[]>();
    try (var paths = Files.list(FOLDER)) {
      for (Path path : paths.toList()) {
        files.put(path.getFileName().toString(), Files.readAllBytes(path));
      }
    }
    return files;
  }
}
