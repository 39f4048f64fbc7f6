package io.steadytail.server.process;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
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
import io.steadytail.engine.log.HighWater;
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
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a starting node makes of a folder whose files were put back, with no sign in its origin. */
class LastRunTest {
  private static final int CLOCK_TICK_MILLIS = 50;

  @TempDir private Path dir;
  private final SimWorld world = new SimWorld(1);
  private final SimDisk disk = new SimDisk(1);
  private SimLoop storeLoop;
  private byte keys;
  private DataFolder folder;
  private Path shard;
  private Host host;

  @BeforeEach
  void makeAFolderWhereFilesHaveTimesOfCreation() throws IOException {
    Path probe =
        Files.setLastModifiedTime(Files.createFile(dir.resolve("probe")), FileTime.fromMillis(0));
    host = new Host(Files.createDirectory(dir.resolve("memory")), Host.THIS.beatLag());
    folder = DataFolder.lock(dir.resolve("node"), host);
    shard = folder.subfolder("shard-0");
    assumeFalse(Files.getAttribute(probe, "creationTime").equals(FileTime.fromMillis(0)));
  }

  @AfterEach
  void unlock() throws IOException {
    folder.close();
  }

  enum Ending {
    ORDERLY_STOP,
    KILL,
    POWER_CUT
  }

  /** What a restore does to the files that are not the store's. */
  enum Marking {
    SKIPPED,
    WRITTEN_IN_PLACE,
    BEAT_AND_CANARY_DELETED,
    ALL_DELETED
  }

  static Stream<Arguments> restores() {
    List<Arguments> all = new ArrayList<>();
    for (Ending ending : Ending.values()) {
      for (Marking marking : Marking.values()) {
        for (int flags = 0; flags < 8; flags++) {
          all.add(Arguments.of(ending, marking, flags % 2 > 0, flags % 4 > 1, flags > 3));
        }
      }
    }
    return all.stream();
  }

  @ParameterizedTest(name = "{0}, marks {1}, old times {2}, full disk {3}, new owner {4}")
  @MethodSource("restores")
  void aBackupFromAfterTheLastBeatIsNoticedThoughItIsWrittenInPlace(
      Ending ending, Marking marking, boolean keepsTimes, boolean isFull, boolean getsNewOwner)
      throws Exception {
    SimDisk.Snapshot backup = backUpAfterABeatCommitAndEnd(ending, isFull);

    disk.rollBack(backup);
    try (var files = Files.newDirectoryStream(dir.resolve("backup"))) {
      for (Path saved : files) {
        String name = String.valueOf(saved.getFileName());
        Path file = shard.resolve(name);
        if (backup.files().containsKey(name) || marking == Marking.WRITTEN_IN_PLACE) {
          // As rsync does, it leaves a file alone that is as it was saved.
          if (Files.mismatch(saved, file) >= 0) {
            Files.write(file, Files.readAllBytes(saved));
            if (keepsTimes) {
              Files.setLastModifiedTime(file, Files.getLastModifiedTime(saved));
            }
          }
        } else if (marking == Marking.ALL_DELETED
            || (marking == Marking.BEAT_AND_CANARY_DELETED && !name.equals(Origin.FILE))) {
          Files.delete(file);
        }
      }
    }
    if (getsNewOwner) {
      changeOwner();
    }

    assertThat(countsAsLostAtTheSecondStart()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "ORDERLY_STOP, false", "ORDERLY_STOP, true",
    "KILL, false", "KILL, true",
    "POWER_CUT, false", "POWER_CUT, true"
  })
  void aFolderThatNobodyTouchedIsSound(Ending ending, boolean isFull) throws Exception {
    backUpAfterABeatCommitAndEnd(ending, isFull);

    assertThat(countsAsLostAtTheSecondStart()).isFalse();
  }

  /** Only after a power cut could it hide a restore, so only then does it make a copy. */
  @ParameterizedTest
  @CsvSource({
    "ORDERLY_STOP, false", "ORDERLY_STOP, true",
    "KILL, false", "KILL, true",
    "POWER_CUT, false", "POWER_CUT, true"
  })
  void aChangeOfOwnerIsExcusedWhereTheEndOfTheLogIsKnown(Ending ending, boolean isFull)
      throws Exception {
    backUpAfterABeatCommitAndEnd(ending, isFull);
    host = new Host(host.memory(), Duration.ZERO);

    changeOwner();

    assertThat(countsAsLostAtTheSecondStart()).isEqualTo(ending == Ending.POWER_CUT);
  }

  /** As {@code tar --atime-preserve} does to the files that it reads. It opens no empty one. */
  @ParameterizedTest
  @CsvSource({"ORDERLY_STOP, false", "ORDERLY_STOP, true", "KILL, false", "KILL, true"})
  void soIsABackupThatPutsTimesOfAccessBack(Ending ending, boolean isFull) throws Exception {
    backUpAfterABeatCommitAndEnd(ending, isFull);

    try (var files = Files.newDirectoryStream(shard, file -> Files.size(file) > 0)) {
      for (Path file : files) {
        Files.setAttribute(file, "lastAccessTime", Files.getAttribute(file, "lastAccessTime"));
      }
    }

    assertThat(countsAsLostAtTheSecondStart()).isFalse();
  }

  @Test
  void aNodeThatIsStoppedBeforeItsStoreOpensCanChangeOwnersAgain() throws Exception {
    backUpAfterABeatCommitAndEnd(Ending.ORDERLY_STOP, false);
    host = new Host(host.memory(), Duration.ZERO);
    changeOwner();
    assertThat(restart()).isEqualTo(Provenance.OWN);

    folder.markAsClosed();
    reboot();
    changeOwner();

    assertThat(countsAsLostAtTheSecondStart()).isFalse();
  }

  @Test
  void aKillLeavesTheFolderSoundHoweverLongItsBeatHadLagged() throws Exception {
    backUpAfterABeatCommitAndEnd(Ending.KILL, false);
    host = new Host(host.memory(), Duration.ZERO);

    assertThat(countsAsLostAtTheSecondStart()).isFalse();
  }

  @ParameterizedTest
  @EnumSource(Ending.class)
  void oneOldManifestThatIsWrittenInPlaceMakesACopy(Ending ending) throws Exception {
    backUpAfterABeatCommitAndEnd(ending, false);

    writeInPlace(dir.resolve("backup/manifest-a"));

    assertThat(restart()).isEqualTo(Provenance.COPIED);
  }

  /** The beats go on after the restore, so only their position can show it. */
  @Test
  void aRestoreIntoARunningNodeIsNoticedAfterAPowerCutOnAFullDisk() throws Exception {
    SimDisk.Snapshot backup = backUpARealStoreAndRunOn();
    disk.rollBack(backup);
    storeFilesToShard(backup);

    for (int beat = 0; beat < 3; beat++) {
      letTheClockTick();
      Beat.renew(
          shard,
          folder.highWaterOf(shard).get(),
          0,
          (_, _) -> {
            throw new IOException("No space left on device");
          });
    }
    reboot();

    assertThat(countsAsLostAtTheSecondStart()).as("noticed").isTrue();
    assertThat(shard).isDirectoryNotContaining("glob:**/" + Beat.POSITION_PREFIX + "*");
  }

  @Test
  void aStartThatCanMakeNoBeatStillEndsTheMarkOfTheLastStop() throws Exception {
    backUpAfterABeatCommitAndEnd(Ending.ORDERLY_STOP, false);
    blockNewBeats();
    assertThat(restart()).isEqualTo(Provenance.OWN);
    reboot();

    assertThat(new LastRun(shard, host).isEndKnown()).isFalse();
  }

  /** The beat is still the same file, so the backup's fits, and so does its mark of the stop. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupOfTheStopIsNoticedThoughTheNextRunNeverHadAFreeInode(boolean getsNewOwner)
      throws Exception {
    backUpAfterABeatCommitAndEnd(Ending.ORDERLY_STOP, false);
    SimDisk.Snapshot backup = disk.snapshot();
    Path saved = Files.createDirectory(dir.resolve("stopped"));
    try (var files = Files.newDirectoryStream(shard)) {
      for (Path file : files) {
        Files.copy(file, saved.resolve(file.getFileName()), COPY_ATTRIBUTES);
      }
    }
    blockNewBeats();
    assertThat(restart()).isEqualTo(Provenance.OWN);
    try (LsmStore store = openStore()) {
      commit(store);
      storeLoop.kill();
      disk.killProcess();
    }
    reboot();
    host = new Host(host.memory(), Duration.ZERO);
    letTheClockTick();

    disk.rollBack(backup);
    try (var files = Files.newDirectoryStream(saved)) {
      for (Path file : files) {
        Path restored = Files.write(shard.resolve(file.getFileName()), Files.readAllBytes(file));
        Files.setLastModifiedTime(restored, Files.getLastModifiedTime(file));
      }
    }
    if (getsNewOwner) {
      changeOwner();
    }

    assertThat(countsAsLostAtTheSecondStart()).isTrue();
  }

  /** An open bug: the stop's mark needs a new beat, and so a free inode. */
  @Test
  void anOrderlyStopWithoutInodesShouldExcuseAChangeOfOwner() throws Exception {
    backUpAfterABeatCommitAndEnd(Ending.KILL, false);
    blockNewBeats();
    folder.markAsClosed();
    reboot();

    changeOwner();

    boolean isCopy = isCopy();
    KnownBug.expectFailure("condemned", () -> assertThat(isCopy).as("condemned").isFalse());
  }

  /** An open bug: syncs that take seconds hold the beat back, but not the store's writes. */
  @Test
  void aPowerCutShouldLeaveTheFolderSoundHoweverLongItsBeatHadLagged() throws Exception {
    backUpAfterABeatCommitAndEnd(Ending.POWER_CUT, false);
    host = new Host(host.memory(), Duration.ZERO);

    boolean isCopy = isCopy();
    KnownBug.expectFailure("condemned", () -> assertThat(isCopy).as("condemned").isFalse());
  }

  @Test
  void aFileThatIsReplacedAfterAnOrderlyStopMakesACopyThoughItGetsNewTimes() throws Exception {
    backUpAfterABeatCommitAndEnd(Ending.ORDERLY_STOP, false);
    Path manifest = shard.resolve("manifest-a");

    Files.delete(manifest);
    Files.createFile(manifest);
    letTheClockTick();
    Files.write(manifest, Files.readAllBytes(dir.resolve("backup/manifest-a")));

    assertThat(restart()).isEqualTo(Provenance.COPIED);
  }

  @Test
  void aChangeOfOwnerBeforeTheLastStartExcusesNothing() throws Exception {
    backUpAfterABeatCommitAndEnd(Ending.ORDERLY_STOP, false);
    changeOwner();
    assertThat(restart()).isEqualTo(Provenance.OWN);
    host = new Host(host.memory(), Duration.ZERO);
    letTheClockTick();

    writeInPlace(dir.resolve("backup/manifest-a"));

    assertThat(restart()).isEqualTo(Provenance.COPIED);
  }

  @Test
  void aStopBeforeTheStoreOpensDoesNotMakeUpForAPowerCut() throws Exception {
    backUpAfterABeatCommitAndEnd(Ending.POWER_CUT, false);
    assertThat(restart()).isEqualTo(Provenance.OWN);

    folder.markAsClosed();

    assertThat(new LastRun(shard, host).isEndKnown()).isFalse();
  }

  @Test
  void theMarkOfAnEarlierStopExcusesNothing() throws Exception {
    backUpAfterABeatCommitAndEnd(Ending.ORDERLY_STOP, false);
    Path stop;
    try (var marks = Files.newDirectoryStream(shard, StopMark.PREFIX + "*")) {
      stop = marks.iterator().next();
    }
    assertThat(restart()).isEqualTo(Provenance.OWN);
    reboot();
    host = new Host(host.memory(), Duration.ZERO);

    Files.createFile(stop);
    changeOwner();

    assertThat(restart()).isEqualTo(Provenance.COPIED);
  }

  @Test
  void theMemoryOfAnEarlierLifeDoesNotCondemnAnAdoptedBackup() throws Exception {
    SimDisk.Snapshot backup = backUpAfterABeatCommitAndEnd(Ending.KILL, false);
    disk.rollBack(backup);
    storeFilesToShard(backup);

    FolderMove.adopt(stopAsAMember(), null, true);

    assertThat(restart()).isEqualTo(Provenance.FORCED);
    try (LsmStore store = openStore()) {
      assertThat(store.integrity().hasLostKeys()).isFalse();
    }
  }

  /** No test can set the kernel's clock, so the beat is told of a later time instead. */
  @Test
  void filesFromBeforeTheClockWasSetBackMakeNoCopyAfterAPowerCut() throws Exception {
    mark();
    Beat.renew(shard, null, MILLISECONDS.toNanos(System.currentTimeMillis() + 3_600_000));
    host = new Host(host.memory(), Duration.ZERO);

    run();

    assertThat(isCopy()).isFalse();
  }

  /** A limit with no cure: it is as if the node had made its last write late, and lost power. */
  @Test
  void aRestoreWithinTheLagOfABeatShouldBeNoticedWithoutAMarkInMemory() throws Exception {
    SimDisk.Snapshot backup = backUpAfterABeatCommitAndEnd(Ending.POWER_CUT, false);
    host = new Host(host.memory(), Duration.ofHours(1));
    disk.rollBack(backup);
    storeFilesToShard(backup);

    boolean isLost = countsAsLostAtTheSecondStart();
    KnownBug.expectFailure("noticed", () -> assertThat(isLost).as("noticed").isTrue());
  }

  @Test
  void aFolderThatRelease05LeftInACrashIsACopyIfItsLogIsWrittenLater() throws Exception {
    Files.createSymbolicLink(shard.resolveSibling(LastRun.LINK_OF_0_5), Path.of("lock"));
    run();
    mark();
    Files.writeString(shard.resolve(LastRun.CANARY), "has beat 1\n");
    host = new Host(host.memory(), Duration.ZERO);
    assertThat(isCopy()).isFalse();

    write("log-1");

    assertThat(isCopy()).isTrue();
  }

  /** It leaves a link and a list of files, and no sign of its stop. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFolderOfRelease05MayChangeOwnersButNotHaveItsLinkPutBack(boolean isPutBack)
      throws Exception {
    Path link = shard.resolveSibling(LastRun.LINK_OF_0_5);
    Files.createSymbolicLink(link, Path.of("lock"));
    run();
    mark();
    Files.writeString(shard.resolve(LastRun.CANARY), "has beat 1\n");
    host = new Host(host.memory(), Duration.ZERO);

    if (isPutBack) {
      letTheClockTick();
      Files.delete(link);
      Files.createSymbolicLink(link, Path.of("lock"));
    }
    changeOwner();

    assertThat(restart()).isEqualTo(isPutBack ? Provenance.COPIED : Provenance.OWN);
    assertThat(Files.isSymbolicLink(link)).isFalse();
  }

  @Test
  void aBackupFromSinceTheLastStartIsACopyThoughOnlyTheLogIsPutBack() throws Exception {
    run();
    mark();
    Path backup = backUp("log-1");
    write("log-1");
    assertThat(isCopy()).isFalse();

    putBack(backup);

    assertThat(folder.provenance()).isEqualTo(Provenance.COPIED);
  }

  @Test
  void soIsABackupFromBeforeLedgersThatLeavesOnlyTheOrigin() throws Exception {
    Files.write(shard.resolve("manifest-a"), new byte[] {5, 0, 0, 0});
    mark();
    assertThat(folder.provenance()).isEqualTo(Provenance.OWN);

    Files.write(shard.resolve("manifest-a"), new byte[] {4, 0, 0, 0});
    Files.deleteIfExists(shard.resolve(LastRun.CANARY));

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

    FolderMove.adopt(stopAsAMember(), null, true);
    assertThat(restart()).isEqualTo(Provenance.FORCED);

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
    assertThat(isCopy()).isFalse();

    putBack(backUp("log-2"));

    assertThat(folder.provenance()).isEqualTo(Provenance.COPIED);
  }

  @Test
  void soAreThoseOfAReleaseThatKeptNoLedgerOrOrigin() throws Exception {
    Files.write(shard.resolve("manifest-a"), new byte[] {3, 0, 0, 0});
    assertThat(isCopy()).isFalse();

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
  void aLogThatIsWrittenInPlaceAtOnceWithItsOldTimeIsNoticed() throws Exception {
    SimDisk.Snapshot backup = backUpARealStoreAndRunOn();
    reboot();

    disk.rollBack(backup);
    storeFilesToShard(backup);
    for (String name : backup.files().keySet()) {
      Files.setLastModifiedTime(shard.resolve(name), FileTime.fromMillis(1000));
    }

    assertThat(countsAsLostAtTheSecondStart()).isTrue();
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

  @Test
  void afterAnOrderlyStopFilesMayBeTouchedButNoEarlierBackupPasses() throws Exception {
    run();
    mark();
    List<Path> backups = backUpAll();
    write("log-1");
    folder.markAsClosed();
    changeOwner();
    assertThat(isCopy()).isFalse();

    for (Path backup : backups) {
      writeInPlace(backup);
    }

    assertThat(isCopy()).isTrue();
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

  @Test
  void anOldBeatCondemnsNothingThoughTheNextStartEndsBeforeItsOwn() throws Exception {
    restoreAndAdoptAsTheLastRelease();
    Path obstacle = Files.createDirectories(shard.resolve(Beat.FILE + ".new/obstacle"));
    assertThat(restart().isCopy()).isFalse();
    Files.delete(obstacle);

    assertThat(countsAsLostAtTheSecondStart()).as("condemned").isFalse();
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

  @Test
  void aRestoreIsNoticedThoughAFullDiskLeftTheBeatEmpty() throws Exception {
    SimDisk.Snapshot backup = backUpARealStoreAndRunOn();
    Path beat = shard.resolve(Beat.FILE);
    FileTime made = Files.getLastModifiedTime(beat);
    Files.setLastModifiedTime(Files.write(beat, new byte[0]), made);

    disk.rollBack(backup);
    storeFilesToShard(backup);

    assertThat(countsAsLostAtTheSecondStart()).as("noticed").isTrue();
  }

  @Test
  void aRestoreThatDeletesTheBeatIsNoticed() throws Exception {
    SimDisk.Snapshot backup = backUpARealStoreAndRunOn();
    disk.rollBack(backup);
    storeFilesToShard(backup);

    Files.delete(shard.resolve(Beat.FILE));

    assertThat(countsAsLostAtTheSecondStart()).isTrue();
  }

  @Test
  void aRestoreThatDeletesTheBeatAndTheCanaryIsNoticed() throws Exception {
    SimDisk.Snapshot backup = backUpARealStoreAndRunOn();
    disk.rollBack(backup);
    storeFilesToShard(backup);

    Files.delete(shard.resolve(Beat.FILE));
    Files.delete(shard.resolve(LastRun.CANARY));

    assertThat(countsAsLostAtTheSecondStart()).as("noticed").isTrue();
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

  @Test
  void aPromptCopyOfAHandOverShowsWithoutTimesOfCreation() throws Exception {
    backUpARealStoreAndRunOn();
    FolderMove.handOver(stopAsAMember());
    FileTimes beat = FileTimes.read(shard.resolve(Beat.FILE));

    long now = FileTimes.read(Files.createFile(dir.resolve("copy"))).touched();
    var copy = new FileTimes(beat.modified(), beat.modified(), now);

    assertThat(Beat.fits(copy)).as("the original").isFalse();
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
    HighWater.Mark reached = folder.highWaterOf(shard).get();
    assertThat(Beat.markIn(shard))
        .contains(new HighWater.Mark(reached.storeId(), reached.nextBatch()));

    putBack(backUp(Beat.FILE));

    assertThat(Beat.markIn(shard)).isEmpty();
  }

  @Test
  void bothMarksOfTheLogsEndNameItsOpening() throws Exception {
    backUpARealStoreAndRunOn();
    HighWater.Mark end = folder.highWaterOf(shard).get();
    assertThat(end.opening()).isNotZero();
    assertThat(MemoryMark.read(host, shard)).contains(end);

    folder.marksOf(shard).keepLast();

    assertThat(StopMark.read(shard)).contains(new StopMark(end));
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
    assertThat(isCopy()).isFalse();

    for (String name : listed) {
      mark();
      putBack(backUp(name));
      assertThat(isCopy()).as(name).isTrue();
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
    List<Path> backups = List.of(backUp("manifest-a"), backUp("log-1"), backUp(LastRun.CANARY));
    write("log-1");

    Files.delete(shard.resolve(Origin.FILE));
    for (Path backup : backups) {
      Files.copy(backup, shard.resolve(backup.getFileName()), REPLACE_EXISTING);
    }

    assertThat(folder.provenance()).isEqualTo(Provenance.COPIED);
    assertThat(folder.provenance()).as("after a crash").isEqualTo(Provenance.COPIED);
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
      isCopy = restart().isCopy();
    }
    try (LsmStore store = openStore()) {
      return isCopy || store.integrity().hasLostKeys();
    }
  }

  private Provenance restart() throws IOException {
    folder.close();
    folder = DataFolder.lock(dir.resolve("node"), host);
    shard = folder.subfolder("shard-0");
    return folder.provenance();
  }

  private void reboot() throws IOException {
    host = new Host(Files.createTempDirectory(dir, "memory"), host.beatLag());
  }

  private boolean isCopy() throws IOException {
    return new LastRun(shard, host).isCopy();
  }

  /**
   * The backup's files are left in the folder "backup". The lag that is allowed a beat becomes just
   * what this one had, so whatever the test does next comes later, as after a reboot.
   */
  private SimDisk.Snapshot backUpAfterABeatCommitAndEnd(Ending ending, boolean isFull)
      throws Exception {
    folder.provenance();
    SimDisk.Snapshot backup;
    long beatMillis;
    try (LsmStore store = openStore()) {
      commit(store);
      backup = disk.snapshot();
      storeFilesToShard(backup);
      beatMillis = System.currentTimeMillis();
      mark();
      emptyTheBeatIf(isFull);
      Path saved = Files.createDirectory(dir.resolve("backup"));
      try (var files = Files.newDirectoryStream(shard)) {
        for (Path file : files) {
          Files.copy(file, saved.resolve(file.getFileName()), COPY_ATTRIBUTES);
        }
      }
      letTheClockTick();
      commit(store);
      storeFilesToShard(disk.snapshot());
      storeLoop.kill();
      disk.killProcess();
    }
    if (ending == Ending.ORDERLY_STOP) {
      folder.markAsClosed();
      emptyTheBeatIf(isFull);
    }
    if (ending != Ending.KILL) {
      reboot();
    }
    long lagMillis = System.currentTimeMillis() - beatMillis;
    host = new Host(host.memory(), Duration.ofMillis(lagMillis + CLOCK_TICK_MILLIS));
    long limit = Beat.latestNanosIn(shard).orElseThrow() + host.beatLag().toNanos();
    Thread.sleep(Math.max(0, NANOSECONDS.toMillis(limit) - System.currentTimeMillis()));
    letTheClockTick();
    return backup;
  }

  private void blockNewBeats() throws IOException {
    Files.createDirectories(shard.resolve(Beat.DRAFT).resolve("obstacle"));
  }

  private void emptyTheBeatIf(boolean isFull) throws IOException {
    if (isFull) {
      Path beat = shard.resolve(Beat.FILE);
      FileTime made = Files.getLastModifiedTime(beat);
      Files.setLastModifiedTime(Files.write(beat, new byte[0]), made);
    }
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
    Marks marks = folder.marksOf(shard);
    marks.vouch();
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
    return List.of(backUp("log-1"), backUp(Origin.FILE), backUp(LastRun.CANARY), backUp(Beat.FILE));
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
    Thread.sleep(CLOCK_TICK_MILLIS);
  }
}
