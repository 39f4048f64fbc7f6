package io.steadytail.engine;

import static io.steadytail.engine.StoreRig.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.format.Change;
import io.steadytail.engine.format.ChangeCodec;
import io.steadytail.engine.format.MalformedException;
import io.steadytail.engine.format.Manifest;
import io.steadytail.engine.io.Sectors;
import io.steadytail.testkit.SimDisk;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.params.provider.MethodSource;

/** Without {@code JAZZER_FUZZ=1}, only the seeds run. */
class FilesFuzzTest {
  private static final int PARTITIONS = 4;
  private static final int EDIT_BYTES = 4;
  private static final int LABEL_BLOCK_BYTES = 4096;
  private static final SimDisk.Snapshot SOUND = soundFolder();

  static Stream<byte[]> seeds() {
    return IntStream.range(0, 200).mapToObj(seed -> StoreRig.value(seed, 4 + seed % 40));
  }

  @MethodSource("seeds")
  @FuzzTest(maxDuration = "60s")
  void changesAreRefusedOrSurviveARoundTrip(byte[] input) throws MalformedException {
    List<Change> changes;
    try {
      changes = ChangeCodec.readAll(littleEndian(input), 0);
    } catch (MalformedException _) {
      return;
    }
    var out = littleEndian(new byte[changes.stream().mapToInt(ChangeCodec::maxBytes).sum()]);
    changes.forEach(change -> ChangeCodec.write(change, out));
    assertThat(ChangeCodec.readAll(out.flip(), 0)).usingRecursiveComparison().isEqualTo(changes);
  }

  /** The checksums are forged too, or no edit would get past them to the readers behind. */
  @MethodSource("seeds")
  @FuzzTest(maxDuration = "120s")
  void aForgedFolderIsRefusedOrOpensAndWorks(byte[] edits) throws MalformedException {
    var rig = new StoreRig(0);
    rig.disk.rollBack(forge(ByteBuffer.wrap(edits)));
    try {
      rig.open();
    } catch (UncheckedIOException refusal) {
      assertThat(refusal).hasMessageFindingMatch("format version|another cluster");
      return;
    }
    for (int partition = 0; partition < PARTITIONS; partition++) {
      for (Entry entry : rig.scanAll(partition, 50)) {
        rig.store.readValue(
            partition,
            entry.key(),
            Work.FOREGROUND,
            Long.MAX_VALUE,
            value -> assertThat(value == null || value.length == entry.valueBytes()).isTrue());
      }
    }
    rig.store.replication().drop(0);
    rig.put(0, "new", bytes("value"));
    rig.rest(8);
    rig.powerCycle();
    assertThat(rig.read(0, "new")).isEqualTo(bytes("value"));
  }

  private static SimDisk.Snapshot forge(ByteBuffer edits) throws MalformedException {
    var files = new TreeMap<String, byte[]>();
    SOUND.files().forEach((name, bytes) -> files.put(name, bytes.clone()));
    files.remove("manifest-b");
    byte[] manifest = files.get("manifest-a");
    ByteBuffer parsed = littleEndian(manifest).limit(Sectors.PAYLOAD);
    Manifest.decode(parsed);
    List<byte[]> contents = List.copyOf(files.values());
    while (edits.remaining() >= EDIT_BYTES) {
      int choice = Byte.toUnsignedInt(edits.get());
      byte[] file = choice >= 192 ? manifest : contents.get(choice % contents.size());
      int at = ((choice & 64) == 0 ? LABEL_BLOCK_BYTES : 0) + edits.getChar();
      file[at % file.length] = edits.get();
    }
    forgeChecksum(manifest, 0, parsed.position() - Integer.BYTES);
    for (byte[] file : contents) {
      for (int at = 0; at < file.length; at += Sectors.BYTES) {
        forgeChecksum(file, at, Sectors.BYTES - Integer.BYTES);
      }
    }
    return new SimDisk.Snapshot(files);
  }

  private static void forgeChecksum(byte[] file, int from, int length) {
    var crc = new CRC32C();
    crc.update(file, from, length);
    littleEndian(file).putInt(from + length, (int) crc.getValue());
  }

  private static ByteBuffer littleEndian(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** A few runs, a cold segment and a tail, with small values so that most bytes are structure. */
  private static SimDisk.Snapshot soundFolder() {
    var rig = new StoreRig(5).open();
    for (int i = 0; i < 330; i++) {
      rig.put(i % PARTITIONS, "k" + i % (1 + i / 8), i % 5 == 0 ? null : bytes("v" + i));
      if (i % 3 == 0) {
        rig.store.replication().putState(i % PARTITIONS, bytes("s" + i));
        rig.store.replication().purgeTombstones(i % PARTITIONS, i - 9, 1);
        rig.sync();
      }
    }
    rig.sync();
    return rig.disk.snapshot();
  }
}
