package io.steadytail.server.process;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.core.disk.Completion;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.LsmStore;
import io.steadytail.engine.MemoryBudget;
import io.steadytail.engine.Store;
import io.steadytail.engine.format.ManifestFiles;
import io.steadytail.replica.Provenance;
import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimWorld;
import io.steadytail.testkit.UnlimitedPacer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a starting node makes of a folder whose files were put back, with no sign in its origin. */
class FileLedgerTest {
  @TempDir private Path dir;
  private final SimWorld world = new SimWorld(1);
  private final SimDisk disk = new SimDisk(1);
  private SimLoop storeLoop;
  private byte keys;
  private DataFolder folder;
  private Path shard;

  @BeforeEach
  void makeAFolderWhereFilesHaveTimesOfCreation() throws IOException {
    Path probe =
        Files.setLastModifiedTime(Files.createFile(dir.resolve("probe")), FileTime.fromMillis(0));
    folder = DataFolder.lock(dir.resolve("node"));
    shard = folder.subfolder("shard-0");
    assumeFalse(Files.getAttribute(probe, "creationTime").equals(FileTime.fromMillis(0)));
  }

  @AfterEach
  void unlock() throws IOException {
    folder.close();
  }

  @Test
  void aBackupFromSinceTheLastStartIsACopyThoughOnlyTheLogIsPutBack() throws Exception {
    run();
    mark();
    Path backup = backUp("log-1");
    write("log-1");
    assertThat(Origin.isRestored(shard)).isFalse();

    putBack(backup);

    assertThat(folder.provenance()).isEqualTo(Provenance.COPIED);
  }

  @Test
  void soIsABackupFromBeforeLedgersThatLeavesOnlyTheOrigin() throws Exception {
    Files.write(shard.resolve("manifest-a"), new byte[] {5, 0, 0, 0});
    mark();
    assertThat(folder.provenance()).isEqualTo(Provenance.OWN);

    Files.write(shard.resolve("manifest-a"), new byte[] {4, 0, 0, 0});
    Files.deleteIfExists(shard.resolve(FileLedger.FILE));

    assertThat(folder.provenance()).isEqualTo(Provenance.COPIED);
  }

  @Test
  void oneManifestThatCanBeReadIsEnough() throws Exception {
    Files.write(shard.resolve("manifest-b"), new byte[] {5, 0, 0, 0});
    mark();
    Files.createDirectory(shard.resolve("manifest-a"));
    assertThat(folder.provenance()).isEqualTo(Provenance.OWN);

    Files.delete(shard.resolve("manifest-b"));
    assertThatIOException().isThrownBy(folder::provenance).withMessageContaining("manifest-a");
  }

  @Test
  void itStaysOneThroughACrashUntilItIsMarked() throws Exception {
    run();
    mark();
    putBack(backUp("log-1"));
    folder.provenance();

    write("log-1");
    assertThat(folder.provenance()).isEqualTo(Provenance.COPIED);

    mark();
    assertThat(folder.provenance()).isEqualTo(Provenance.OWN);
  }

  @Test
  void anOperatorCanVouchForIt() throws Exception {
    run();
    mark();
    putBack(backUp("log-1"));

    // As release 0.4.0 adopts a folder.
    Files.delete(shard.resolve(FileLedger.FILE));
    Files.delete(shard.resolve(Origin.FILE));
    assertThat(folder.provenance()).isEqualTo(Provenance.FORCED);

    mark();
    assertThat(folder.provenance()).isEqualTo(Provenance.OWN);
  }

  @Test
  void aFileThatIsMadeWhileTheNodeRunsIsCheckedToo() throws Exception {
    run();
    Marks marks = mark();
    write("log-2");
    marks.keep();

    putBack(backUp("log-2"));

    assertThat(folder.provenance()).isEqualTo(Provenance.COPIED);
  }

  /** The last write seems older than the file's creation, as if the file had been put back. */
  @Test
  void aClockThatWasSetBackMakesNoCopy() {
    var written = new FileTimes(100, 40, 40);

    assertThat(written.wasPutBackAfter(0)).isFalse();
    assertThat(written.wasSetBackFrom(100)).isFalse();
  }

  /** No test can set the kernel's clock, so the writes before the setting are dated ahead. */
  @Test
  void norDoWritesThatSeemOlderThanThoseInTheLedger() throws Exception {
    folder.provenance();
    run();
    for (String name : List.of("manifest-a", "log-1")) {
      Files.setLastModifiedTime(
          shard.resolve(name), FileTime.from(Instant.now().plusSeconds(3600)));
    }
    mark();

    run();

    assertThat(folder.provenance()).isEqualTo(Provenance.OWN);
  }

  @Test
  void aFileThatACrashKeptOutOfTheLedgerIsCheckedToo() throws Exception {
    run();
    mark();
    write("log-2");
    assertThat(Origin.isRestored(shard)).isFalse();

    putBack(backUp("log-2"));

    assertThat(folder.provenance()).isEqualTo(Provenance.COPIED);
  }

  @Test
  void soAreThoseOfAReleaseThatKeptNoLedgerOrOrigin() throws Exception {
    Files.write(shard.resolve("manifest-a"), new byte[] {3, 0, 0, 0});
    assertThat(Origin.isRestored(shard)).isFalse();

    putBack(backUp("manifest-a"));

    assertThat(folder.provenance()).isEqualTo(Provenance.COPIED);
  }

  @Test
  void theEmptyFileThatAScrubLeavesMakesNoCopy() throws Exception {
    write("run-3");
    mark();
    Files.delete(shard.resolve("run-3"));
    letTheClockTick();

    Files.createFile(shard.resolve("run-3"));

    assertThat(folder.provenance()).isEqualTo(Provenance.OWN);
  }

  @Test
  void norDoLogFilesThatWereRenamedJustBeforeACrash() throws Exception {
    run();
    write("log-2");
    Marks marks = mark();
    letTheClockTick();

    Files.move(shard.resolve("log-1"), shard.resolve("log-3"));
    marks.keep();
    Files.move(shard.resolve("log-2"), shard.resolve("log-4"));

    assertThat(folder.provenance()).isEqualTo(Provenance.OWN);
  }

  @Test
  void filesThatTheStoreItselfMakesAnewMakeNoCopy() throws Exception {
    run();
    Marks marks = mark();
    Files.delete(shard.resolve("manifest-a"));
    write("manifest-a");
    marks.keep();
    assertThat(folder.provenance()).isEqualTo(Provenance.OWN);

    // An opening deletes a file that the manifest doesn't list, and may use its name again.
    Files.delete(shard.resolve("log-1"));
    write("log-1");
    assertThat(folder.provenance()).isEqualTo(Provenance.OWN);
  }

  @Test
  void aLedgerThatAPowerCutToreMakesNoCopy() throws Exception {
    run();
    mark();
    byte[] whole = Files.readAllBytes(shard.resolve(FileLedger.FILE));
    for (int kept = 0; kept < whole.length; kept++) {
      Files.write(
          shard.resolve(FileLedger.FILE), Arrays.copyOf(Arrays.copyOf(whole, kept), whole.length));
      assertThat(Origin.isRestored(shard)).isFalse();
    }
  }

  @Test
  void aStrangersFileMakesNoCopy() throws Exception {
    run();
    mark();
    for (String name : List.of("notes", "manifest-a.bak", "log-12.gz")) {
      write(name);
      putBack(backUp(name));
    }

    assertThat(folder.provenance()).isEqualTo(Provenance.OWN);
  }

  @Test
  void aBackupFromBeforeTheLastMarkIsACopyThoughItIsWrittenIntoTheExistingFiles() throws Exception {
    run();
    mark();
    List<Path> backups = backUpAll();
    write("log-1");
    mark();

    for (Path backup : backups) {
      writeInPlace(backup);
    }

    assertThat(folder.provenance()).isEqualTo(Provenance.COPIED);
  }

  @Test
  void soIsOneFromSinceTheLastMark() throws Exception {
    run();
    Marks marks = mark();
    Path backup = backUp("log-1");
    write("log-1");
    marks.keep();
    letTheClockTick();

    writeInPlace(backup);

    assertThat(folder.provenance()).isEqualTo(Provenance.COPIED);
  }

  @Test
  void andAWholeFolderThatIsWrittenBackWithoutItsTimes() throws Exception {
    run();
    mark();
    List<Path> backups = backUpAll();
    write("log-1");

    for (Path backup : backups) {
      Files.write(shard.resolve(backup.getFileName()), Files.readAllBytes(backup));
    }

    assertThat(folder.provenance()).isEqualTo(Provenance.COPIED);
  }

  /** Kubernetes does this whenever it mounts a volume. */
  @Test
  void aChangeOfOwnerAfterACrashMakesNoCopy() throws Exception {
    folder.provenance();
    run();
    mark();

    changeOwner();

    assertThat(folder.provenance()).isEqualTo(Provenance.OWN);
  }

  @Test
  void norDoesOneAfterTheClockWasSetBack() throws Exception {
    folder.provenance();
    run();
    mark();
    Path ledger = shard.resolve(FileLedger.FILE);
    long tomorrowNanos = (System.currentTimeMillis() + 86_400_000) * 1_000_000;
    Files.writeString(
        ledger,
        Files.readString(ledger).replaceAll("(touched owner-\\d+) \\d+", "$1 " + tomorrowNanos));

    changeOwner();

    assertThat(folder.provenance()).isEqualTo(Provenance.OWN);
  }

  @Test
  void afterAnOrderlyStopFilesMayBeTouchedButNoEarlierBackupPasses() throws Exception {
    run();
    mark();
    List<Path> backups = backUpAll();
    write("log-1");
    folder.markAsClosed();
    changeOwner();
    assertThat(Origin.isRestored(shard)).isFalse();

    for (Path backup : backups) {
      writeInPlace(backup);
    }

    assertThat(Origin.isCopy(shard)).isTrue();
  }

  @Test
  void aChangeOfOwnerAfterABackupWasWrittenInPlaceDoesNotHideIt() throws Exception {
    for (Path backup : backUpAllAndRunOn()) {
      writeInPlace(backup);
    }
    changeOwner();

    assertThat(folder.provenance()).isEqualTo(Provenance.COPIED);
  }

  @Test
  void norDoesOneBefore() throws Exception {
    List<Path> backups = backUpAllAndRunOn();

    changeOwner();
    for (Path backup : backups) {
      writeInPlace(backup);
    }

    assertThat(folder.provenance()).isEqualTo(Provenance.COPIED);
  }

  @Test
  void norDoesAToolThatWritesOnlyTheChangedFilesAndGivesThemNewTimes() throws Exception {
    for (Path backup : backUpAllAndRunOn()) {
      Path file = shard.resolve(backup.getFileName());
      if (Files.mismatch(backup, file) >= 0) {
        Files.write(file, Files.readAllBytes(backup));
      }
    }

    assertThat(folder.provenance()).isEqualTo(Provenance.COPIED);
  }

  @Test
  void norDoesANodeThatRunsOnAfterTheRestore() throws Exception {
    run();
    Marks marks = mark();
    List<Path> backups = backUpAll();
    write("log-1");
    marks.keep();

    for (Path backup : backups) {
      writeInPlace(backup);
    }
    write("log-1");
    marks.keep();
    marks.keepLast();

    assertThat(folder.provenance()).isEqualTo(Provenance.COPIED);
  }

  @Test
  void aBackupThatSkipsTheMarksAndGetsNewTimesIsBehindTheBeat() throws Exception {
    SimDisk.Snapshot backup = backUpARealStoreAndRunOn();

    disk.rollBack(backup);
    storeFilesToShard(backup);

    assertThat(countsAsLostAtTheSecondStart()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butNotOnceAReleaseThatIgnoresTheBeatHasAdoptedIt(boolean isThenMoved) throws Exception {
    restoreAndAdoptAsTheLastRelease();
    if (isThenMoved) {
      Path node = stopAsAMember();
      FolderMove.adopt(node, FolderMove.handOver(node), true);
    }

    assertThat(countsAsLostAtTheSecondStart()).isFalse();
  }

  /** An open bug: see journal/bugs/restores-in-place.md. */
  @Test
  void norShouldItBeIfTheNextStartEndsBeforeItsBeat() throws Exception {
    restoreAndAdoptAsTheLastRelease();
    Path obstacle = Files.createDirectories(shard.resolve(Beat.FILE + ".new/obstacle"));
    assertThat(folder.provenance().isCopy()).isFalse();
    Files.delete(obstacle);

    boolean isLost = countsAsLostAtTheSecondStart();
    KnownBug.expectFailure("condemned", () -> assertThat(isLost).as("condemned").isFalse());
  }

  @Test
  void aRestoreIsNoticedThoughAStartIsKilledBetweenItsOriginAndItsBeat() throws Exception {
    SimDisk.Snapshot backup = backUpARealStoreAndRunOn();
    disk.rollBack(backup);
    storeFilesToShard(backup);

    Thread.sleep(20);
    Origin.mark(shard);

    assertThat(countsAsLostAtTheSecondStart()).isTrue();
  }

  /** An open bug: see journal/bugs/restores-in-place.md. */
  @Test
  void andShouldBeNoticedThoughAFullDiskLeftTheBeatEmpty() throws Exception {
    SimDisk.Snapshot backup = backUpARealStoreAndRunOn();
    Path beat = shard.resolve(Beat.FILE);
    FileTime made = Files.getLastModifiedTime(beat);
    Files.setLastModifiedTime(Files.write(beat, new byte[0]), made);

    disk.rollBack(backup);
    storeFilesToShard(backup);

    boolean isLost = countsAsLostAtTheSecondStart();
    KnownBug.expectFailure("noticed", () -> assertThat(isLost).as("noticed").isTrue());
  }

  @Test
  void aRestoreThatDeletesTheBeatIsNoticed() throws Exception {
    SimDisk.Snapshot backup = backUpARealStoreAndRunOn();
    disk.rollBack(backup);
    storeFilesToShard(backup);

    Files.delete(shard.resolve(Beat.FILE));

    assertThat(countsAsLostAtTheSecondStart()).isTrue();
  }

  /** An open bug: see journal/bugs/restores-in-place.md. */
  @Test
  void andSoShouldOneThatDeletesTheLedgerToo() throws Exception {
    SimDisk.Snapshot backup = backUpARealStoreAndRunOn();
    disk.rollBack(backup);
    storeFilesToShard(backup);

    Files.delete(shard.resolve(Beat.FILE));
    Files.delete(shard.resolve(FileLedger.FILE));

    boolean isLost = countsAsLostAtTheSecondStart();
    KnownBug.expectFailure("noticed", () -> assertThat(isLost).as("noticed").isTrue());
  }

  @Test
  void aPowerCutThatLeavesOnlyTheBeatsDraftIsNoRestore() throws Exception {
    backUpARealStoreAndRunOn();

    Files.move(shard.resolve(Beat.FILE), shard.resolve(Beat.FILE + ".new"));

    assertThat(countsAsLostAtTheSecondStart()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHandOverPassesOnHowFarTheLogHadCome(boolean isRestored) throws Exception {
    SimDisk.Snapshot backup = backUpARealStoreAndRunOn();
    if (isRestored) {
      disk.rollBack(backup);
      storeFilesToShard(backup);
    }
    Path node = stopAsAMember();

    FolderMove.adopt(node, FolderMove.handOver(node), true);

    assertThat(countsAsLostAtTheSecondStart()).isEqualTo(isRestored);
  }

  @Test
  void aRestoreBetweenTwoHandOversIsNoticed() throws Exception {
    backUpARealStoreAndRunOn();
    Path backup = backUp(Beat.FILE);
    Path node = stopAsAMember();
    letTheClockTick();
    FolderMove.handOver(node);

    writeInPlace(backup);

    assertThatThrownBy(() -> FolderMove.handOver(node)).hasMessageContaining("is itself a copy");
  }

  /** An open bug: see journal/bugs/restores-in-place.md. */
  @Test
  void aPromptCopyOfAHandOverShouldShowWithoutTimesOfCreation() throws Exception {
    backUpARealStoreAndRunOn();
    FolderMove.handOver(stopAsAMember());
    FileTimes beat = FileTimes.read(shard.resolve(Beat.FILE));

    var copy = new FileTimes(beat.modified(), beat.modified(), beat.touched() + 1_000_000);

    boolean passes = Beat.fits(copy);
    KnownBug.expectFailure("the original", () -> assertThat(passes).as("the original").isFalse());
  }

  @Test
  void aStoreThatLostPowerJustAfterABeatHasLostNothing() throws Exception {
    backUpARealStoreAndRunOn();

    disk.powerLoss();

    assertThat(countsAsLostAtTheSecondStart()).isFalse();
  }

  @Test
  void aBeatThatWasCopiedGivesNoMark() throws Exception {
    backUpARealStoreAndRunOn();
    assertThat(Beat.markIn(shard)).contains(folder.highWaterOf(shard).get());

    putBack(backUp(Beat.FILE));

    assertThat(Beat.markIn(shard)).isEmpty();
  }

  /** As {@code cp -a} does. */
  @Test
  void aToolThatPutsTheLinkBackTooShowsABackupFromTheLastSecond() throws Exception {
    restoreFromTheLastSecond();
    Path link = shard.resolveSibling(FileLedger.OWNER_LINK);
    Path target = Files.readSymbolicLink(link);
    Files.delete(link);
    Files.createSymbolicLink(link, target);
    changeOwner();

    assertThat(folder.provenance()).isEqualTo(Provenance.COPIED);
  }

  /** An open bug: it is as if the node had crashed at the backup, and a tool had read it since. */
  @Test
  void andSoShouldOneThatLeavesTheLinkAlone() throws Exception {
    restoreFromTheLastSecond();

    Provenance found = folder.provenance();
    KnownBug.expectFailure("but was: OWN", () -> assertThat(found).isEqualTo(Provenance.COPIED));
  }

  /** Without a journal, a power cut can leave a name on an inode that was used again. */
  @Test
  void aBeatThatAPowerCutHasCrossedWithAnotherFileMakesNoCopy() throws Exception {
    run();
    mark();
    Path other = Files.writeString(shard.resolveSibling("another-shards-log"), "new");
    Files.deleteIfExists(shard.resolve(Beat.FILE));
    Files.createLink(shard.resolve(Beat.FILE), other);

    assertThat(folder.provenance()).isEqualTo(Provenance.OWN);
  }

  @Test
  void norDoesTheNameOfADeletedRunThoughEveryListedFileIsChecked() throws Exception {
    List<String> listed = makeARealStore();
    write("run-9999");
    mark();
    Files.delete(shard.resolve("run-9999"));
    letTheClockTick();

    Path other = Files.writeString(shard.resolveSibling("another-shards-run"), "new");
    Files.createLink(shard.resolve("run-9999"), other);
    assertThat(Origin.isRestored(shard)).isFalse();

    for (String name : listed) {
      mark();
      putBack(backUp(name));
      assertThat(Origin.isRestored(shard)).as(name).isTrue();
    }
  }

  @Test
  void aCopyStaysOneIfAPowerCutTakesBothNamesOfItsNewOrigin() throws Exception {
    run();
    mark();
    putBack(backUp(Origin.FILE));
    assertThat(folder.provenance()).isEqualTo(Provenance.COPIED);

    Files.delete(shard.resolve(Origin.FILE));

    assertThat(folder.provenance()).isEqualTo(Provenance.COPIED);
  }

  @Test
  void aBackupWithoutItsOriginIsACopyThoughItsFilesGetNewTimes() throws Exception {
    Files.write(shard.resolve("manifest-a"), new byte[] {5, 0, 0, 0});
    write("log-1");
    mark();
    List<Path> backups = List.of(backUp("manifest-a"), backUp("log-1"), backUp(FileLedger.FILE));
    write("log-1");

    Files.delete(shard.resolve(Origin.FILE));
    for (Path backup : backups) {
      Files.copy(backup, shard.resolve(backup.getFileName()), REPLACE_EXISTING);
    }

    assertThat(folder.provenance()).isEqualTo(Provenance.COPIED);
    assertThat(folder.provenance()).as("after a crash").isEqualTo(Provenance.COPIED);
  }

  /** As {@code tar --atime-preserve} does to the files that it reads. */
  @Test
  void aTimeOfAccessThatIsSetBeforeACrashMakesNoCopy() throws Exception {
    folder.provenance();
    run();
    mark();
    letTheClockTick();

    for (String name : List.of("log-1", Origin.FILE, Beat.FILE)) {
      Path file = shard.resolve(name);
      Files.setAttribute(file, "lastAccessTime", Files.getAttribute(file, "lastAccessTime"));
      assertThat(Origin.isRestored(shard)).isFalse();
    }

    assertThat(folder.provenance()).isEqualTo(Provenance.OWN);
  }

  /** Returns the names of its manifests and its first log. */
  private List<String> makeARealStore() throws Exception {
    try (LsmStore store = openStore()) {
      commit(store);
    }
    storeFilesToShard(disk.snapshot());
    List<String> used = new ArrayList<>(ManifestFiles.NAMES);
    used.add(
        disk.fileNames().stream()
            .filter(name -> name.startsWith("log-"))
            .min(Comparator.comparingInt(name -> Integer.parseInt(name.substring(4))))
            .orElseThrow());
    return used;
  }

  /** Writes them in place, with new times. */
  private void storeFilesToShard(SimDisk.Snapshot files) throws IOException {
    for (var file : files.files().entrySet()) {
      Files.write(shard.resolve(file.getKey()), file.getValue());
    }
  }

  private LsmStore openStore() {
    SimLoop loop = world.newLoop();
    storeLoop = loop;
    var settings = EngineSettings.tiny();
    List<LsmStore> opened = new ArrayList<>();
    LsmStore.open(
        loop,
        disk.mount(loop),
        new UnlimitedPacer(loop),
        settings,
        new MemoryBudget(settings, 1),
        folder.highWaterOf(shard),
        new UUID(1, 2),
        new Completion<>() {
          @Override
          public void succeeded(LsmStore store) {
            opened.add(store);
          }

          @Override
          public void failed(IOException cause) {
            throw new AssertionError(cause);
          }
        });
    world.await(() -> !opened.isEmpty());
    return opened.getFirst();
  }

  private void commit(LsmStore store) {
    var item = new Item(new byte[] {++keys}, new Version(1, 1, 0), Item.NEVER, new byte[1]);
    assertThat(store.put(0, item, Work.FOREGROUND)).isEqualTo(Store.Put.ACCEPTED);
    world.await(() -> store.get(0, item.key()) != null);
  }

  /** The node commits once after the backup, beats, and is killed. Returns the backup. */
  private SimDisk.Snapshot backUpARealStoreAndRunOn() throws IOException {
    folder.provenance();
    try (LsmStore store = openStore()) {
      commit(store);
      SimDisk.Snapshot backup = disk.snapshot();
      commit(store);
      storeFilesToShard(disk.snapshot());
      mark();
      storeLoop.kill();
      disk.killProcess();
      return backup;
    }
  }

  private void restoreAndAdoptAsTheLastRelease() throws Exception {
    SimDisk.Snapshot backup = backUpARealStoreAndRunOn();
    disk.rollBack(backup);
    storeFilesToShard(backup);

    Thread.sleep(20); // The files' clock has a coarse tick.
    Origin.mark(shard);
    Path origin = shard.resolve(Origin.FILE);
    FileTime marked = Files.getLastModifiedTime(origin);
    Files.setLastModifiedTime(
        Files.write(origin, Files.readAllLines(origin).subList(0, 1)), marked);
  }

  private Path stopAsAMember() throws IOException {
    folder.close();
    Path node = dir.resolve("node");
    Files.writeString(Files.createDirectories(node.resolve("control")).resolve("node"), "a map");
    return node;
  }

  /** The first start ends before its store has opened. */
  private boolean countsAsLostAtTheSecondStart() throws IOException {
    boolean isCopy = false;
    for (int start = 0; start < 2; start++) {
      folder.close();
      folder = DataFolder.lock(dir.resolve("node"));
      shard = folder.subfolder("shard-0");
      isCopy = folder.provenance().isCopy();
    }
    try (LsmStore store = openStore()) {
      return isCopy || store.integrity().hasLostKeys();
    }
  }

  private void restoreFromTheLastSecond() throws Exception {
    folder.provenance();
    run();
    mark();
    Path backup = backUp("log-1");
    write("log-1");
    writeInPlace(backup);
  }

  private void changeOwner() throws Exception {
    letTheClockTick();
    try (var files = Files.walk(dir.resolve("node"))) {
      for (Path file : files.toList()) {
        Files.setAttribute(file, "unix:gid", Files.getAttribute(dir, "unix:gid"), NOFOLLOW_LINKS);
      }
    }
  }

  private void run() throws Exception {
    write("manifest-a");
    write("log-1");
  }

  private Marks mark() {
    var marks = new Marks(shard, folder.highWaterOf(shard));
    marks.keep();
    return marks;
  }

  /** The node writes on after it, and crashes a second later. */
  private List<Path> backUpAllAndRunOn() throws Exception {
    folder.provenance();
    run();
    Marks marks = mark();
    List<Path> backups = backUpAll();
    write("log-1");
    marks.keep();
    letTheClockTick();
    return backups;
  }

  private List<Path> backUpAll() throws IOException {
    return List.of(
        backUp("log-1"), backUp(Origin.FILE), backUp(FileLedger.FILE), backUp(Beat.FILE));
  }

  private void writeInPlace(Path backup) throws IOException {
    Path file = Files.write(shard.resolve(backup.getFileName()), Files.readAllBytes(backup));
    Files.setLastModifiedTime(file, Files.getLastModifiedTime(backup));
  }

  private void write(String name) throws Exception {
    letTheClockTick();
    Files.writeString(shard.resolve(name), "at " + System.nanoTime());
  }

  private Path backUp(String name) throws IOException {
    return Files.copy(shard.resolve(name), dir.resolve(name), COPY_ATTRIBUTES, REPLACE_EXISTING);
  }

  /** As rsync does: a new file, with the old one's time of change. */
  private void putBack(Path backup) throws Exception {
    letTheClockTick();
    Files.copy(backup, shard.resolve(backup.getFileName()), COPY_ATTRIBUTES, REPLACE_EXISTING);
  }

  private static void letTheClockTick() throws InterruptedException {
    Thread.sleep(50);
  }
}
