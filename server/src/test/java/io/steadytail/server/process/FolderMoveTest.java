package io.steadytail.server.process;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.steadytail.engine.io.Sectors;
import io.steadytail.replica.Provenance;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderMoveTest {
  private static final String LOG = "shard-0/log-1";

  @TempDir private Path dir;
  private Path original;

  @BeforeEach
  void runANode() throws IOException {
    original = dir.resolve("original");
    try (DataFolder folder = DataFolder.lock(original)) {
      Files.createFile(folder.subfolder(DataFolder.CONTROL).resolve("node"));
      Path shard = folder.subfolder("shard-0");
      Files.createFile(shard.resolve("log-1"));
      folder.markAsOriginal();
      assumeTrue(
          FileTimes.read(shard.resolve(Beat.FILE)).hasCreation(),
          "files here have no time of creation");
    }
  }

  @Test
  void aCopyIsOnItsDiskOnceItIsAdoptedOrStarted() throws Exception {
    Path started = copy("started");
    String ticket = FolderMove.handOver(original);
    Path adopted = copy("adopted");
    Path events = dir.resolve("syncs.jfr");

    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      FolderMove.adopt(adopted, ticket, false);
      start(started);
      recording.stop();
      recording.dump(events);
    }

    assertThat(RecordingFile.readAllEvents(events))
        .map(sync -> Path.of(sync.getString("path")))
        .contains(adopted.resolve(LOG), adopted.resolve("control/node"), started.resolve(LOG), dir);
  }

  @Test
  void onlyTheAdoptedCopyStartsAndItsDiskCounts() throws Exception {
    String ticket = FolderMove.handOver(original);
    Path copy = copy("copy");
    Path spare = copy("spare");

    FolderMove.adopt(copy, ticket, false);

    assertThat(start(copy)).isEqualTo(Provenance.OWN);
    assertThatThrownBy(() -> start(original)).isInstanceOf(FolderMove.HandedOver.class);
    assertThatThrownBy(() -> start(spare)).isInstanceOf(FolderMove.HandedOver.class);
  }

  @Test
  void theCopyFromAMoveThatWasCalledOffIsRefused() throws Exception {
    Path stale = callAMoveOffAndWrite();
    String ticket = FolderMove.handOver(original);

    assertThatThrownBy(() -> FolderMove.adopt(stale, null, false)).hasMessageContaining("ticket");
    for (boolean force : new boolean[] {false, true}) {
      assertThatThrownBy(() -> FolderMove.adopt(stale, ticket, force))
          .hasMessageContaining("not from the hand-over");
    }
    assertThatThrownBy(() -> start(stale)).isInstanceOf(FolderMove.HandedOver.class);
  }

  @Test
  void soItIsUntilEveryFileIsCopiedOverIt() throws Exception {
    Path copy = callAMoveOffAndWrite();
    String ticket = FolderMove.handOver(original);
    Files.copy(original.resolve("handed-over"), copy.resolve("handed-over"), REPLACE_EXISTING);

    assertThatThrownBy(() -> FolderMove.adopt(copy, ticket, false)).hasMessageContaining(LOG);
    Files.copy(original.resolve(LOG), copy.resolve(LOG), REPLACE_EXISTING);
    FolderMove.adopt(copy, ticket, false);
    assertThat(start(copy)).isEqualTo(Provenance.OWN);
  }

  @Test
  void aCopyIsRefusedIfAStoresFileWasWrittenInPlaceSince() throws Exception {
    Files.write(original.resolve(LOG), sectorOf("old"));
    Path copy = copy("copy");
    Files.write(original.resolve(LOG), sectorOf("new"));
    String ticket = FolderMove.handOver(original);
    Files.copy(original.resolve("handed-over"), copy.resolve("handed-over"));

    assertThatThrownBy(() -> FolderMove.adopt(copy, ticket, false)).hasMessageContaining(LOG);
  }

  @Test
  void aHandOverByThePreviousReleaseIsCheckedByItsCrcs() throws Exception {
    Files.writeString(original.resolve(LOG), "123456789");
    var mark = new HandOverMark(List.of("control/node 00000000", LOG + " e3069283"));
    mark.write(original.resolve("handed-over"));
    Path copy = copy("copy");
    Files.writeString(copy.resolve(LOG), "12345678");

    assertThatThrownBy(() -> FolderMove.adopt(copy, mark.ticket(), false))
        .hasMessageContaining(LOG);
    Files.writeString(copy.resolve(LOG), "123456789");
    FolderMove.adopt(copy, mark.ticket(), false);
    assertThat(start(copy)).isEqualTo(Provenance.OWN);
  }

  /** As a store frames it, with its own CRC at the end. */
  private static byte[] sectorOf(String text) {
    var sector = ByteBuffer.allocate(Sectors.BYTES).order(LITTLE_ENDIAN).put(text.getBytes(UTF_8));
    var crc = new CRC32C();
    crc.update(sector.array(), 0, Sectors.BYTES - Integer.BYTES);
    return sector.putInt(Sectors.BYTES - Integer.BYTES, (int) crc.getValue()).array();
  }

  @Test
  void aTicketMayEndInACarriageReturn() throws Exception {
    String ticket = FolderMove.handOver(original);
    Path copy = copy("copy");

    FolderMove.adopt(copy, ticket + "\r", false);

    assertThat(start(copy)).isEqualTo(Provenance.OWN);
  }

  @Test
  void aRepeatedHandOverGivesTheSameTicket() throws Exception {
    String ticket = FolderMove.handOver(original);

    assertThat(FolderMove.handOver(original)).isEqualTo(ticket);
  }

  @Test
  void aRepeatedAdoptionChangesNothingAndVouchesForNoOtherFolder() throws Exception {
    String ticket = FolderMove.handOver(original);
    Path adopted = copy("adopted");
    FolderMove.adopt(adopted, ticket, false);

    FolderMove.adopt(adopted, ticket, false);
    FolderMove.adopt(adopted, ticket, true);

    assertThatThrownBy(() -> FolderMove.adopt(adopted, "another", false))
        .hasMessageContaining("not from the hand-over");
    assertThatThrownBy(() -> FolderMove.adopt(adopted, null, false))
        .hasMessageContaining("nothing to adopt");
    original = adopted;
    Path later = copy("later");
    assertThatThrownBy(() -> FolderMove.adopt(later, ticket, false))
        .hasMessageContaining("was not handed over");
    assertThat(start(adopted)).isEqualTo(Provenance.OWN);
  }

  @Test
  void theOriginalIsTakenBackOnlyByForce() throws Exception {
    FolderMove.handOver(original);

    assertThatThrownBy(() -> FolderMove.adopt(original, null, false))
        .hasMessageContaining("original");
    assertThatThrownBy(() -> start(original)).isInstanceOf(FolderMove.HandedOver.class);
    FolderMove.adopt(original, null, true);
    assertThat(start(original)).isEqualTo(Provenance.OWN);
  }

  @Test
  void aCopyWithoutAHandOverCountsOnlyByForce() throws Exception {
    Path copy = copy("copy");

    assertThatThrownBy(() -> FolderMove.adopt(copy, null, false)).hasMessageContaining("--force");
    assertThatThrownBy(() -> FolderMove.handOver(copy)).hasMessageContaining("itself a copy");
    assertThat(start(copy)).isEqualTo(Provenance.COPIED);
    FolderMove.adopt(copy, null, true);
    assertThat(start(copy)).isEqualTo(Provenance.FORCED);
  }

  @Test
  void soDoesOneWithoutItsTicket() throws Exception {
    Path stale = callAMoveOffAndWrite();

    FolderMove.adopt(stale, null, true);

    assertThat(start(stale)).isEqualTo(Provenance.FORCED);
  }

  @Test
  void aPathThatIsNoNodesFolderIsLeftAlone() {
    Path typo = dir.resolve("typo");

    assertThatThrownBy(() -> FolderMove.handOver(typo)).hasMessageContaining("not the data folder");
    assertThatThrownBy(() -> FolderMove.adopt(typo, null, true))
        .hasMessageContaining("not the data folder");
    assertThat(typo).doesNotExist();
  }

  private Path callAMoveOffAndWrite() throws Exception {
    FolderMove.handOver(original);
    Path copy = copy("copy");
    FolderMove.adopt(original, null, true);
    Files.writeString(original.resolve(LOG), "a later write");
    return copy;
  }

  private static Provenance start(Path path) throws IOException {
    try (DataFolder folder = DataFolder.lock(path)) {
      folder.subfolder("shard-0");
      return folder.provenance();
    }
  }

  private Path copy(String name) throws Exception {
    // Longer than a tick of the file system's clock.
    Thread.sleep(50);
    Path copy = dir.resolve(name);
    try (var files = Files.walk(original)) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(original.relativize(file)), COPY_ATTRIBUTES);
      }
    }
    return copy;
  }
}
