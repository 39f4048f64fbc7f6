package io.steadytail.server.process;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OriginTest {
  @TempDir private Path dir;

  @Test
  void aFolderThatIsRenamedOrGivenOtherRightsIsNoCopy() throws IOException {
    Path moved = Files.move(marked("first"), dir.resolve("moved"));
    Files.setPosixFilePermissions(
        moved.resolve(Origin.FILE), PosixFilePermissions.fromString("rw-rw----"));

    assertThat(Origin.isCopy(moved)).isFalse();
  }

  @Test
  void aCopyIsOneUntilItIsMarkedOrVouchedFor() throws Exception {
    Path original = marked("original").resolve(Origin.FILE);
    assumeTimesOfCreation();
    // Longer than a tick of the file system's clock.
    Thread.sleep(50);
    Path copy = Files.createDirectory(dir.resolve("copy"));
    Path vouched = Files.createDirectory(dir.resolve("vouched"));
    Files.copy(original, copy.resolve(Origin.FILE), COPY_ATTRIBUTES);

    assertThat(Origin.isCopy(copy)).isTrue();
    assertThat(Origin.isCopy(vouched)).isFalse();
    Origin.mark(copy);
    assertThat(Origin.isCopy(copy)).isFalse();
  }

  @Test
  void aFolderFromAFileSystemWithoutTimesOfCreationGetsOneWhereThereAreSome() throws Exception {
    assumeTimesOfCreation();
    Path arrived = Files.createDirectory(dir.resolve("arrived"));
    Path origin = Files.writeString(arrived.resolve(Origin.FILE), "0\n");
    boolean arrivedAsCopy = Origin.isCopy(arrived);

    Origin.mark(arrived);
    Thread.sleep(50);
    Path copy = Files.createDirectory(dir.resolve("copy"));
    Files.copy(origin, copy.resolve(Origin.FILE), COPY_ATTRIBUTES);

    assertThat(Origin.isCopy(copy)).as("a later copy").isTrue();
    assertThat(Origin.isCopy(arrived)).isFalse();
    assertThat(arrivedAsCopy).isTrue();
  }

  /** rsync skips a file whose size and second of change are the same. */
  @Test
  void aBackupFromBeforeTheLastStartIsACopyThoughOnlyChangedFilesArePutBack() throws Exception {
    assumeTimesOfCreation();
    Path folder = marked("folder");
    Path origin = folder.resolve(Origin.FILE);
    Path backup = Files.copy(origin, dir.resolve("backup"), COPY_ATTRIBUTES);
    Thread.sleep(50);
    Origin.mark(folder);
    assertThat(Origin.isCopy(folder)).isFalse();

    assertThat(Files.getLastModifiedTime(origin).to(TimeUnit.SECONDS))
        .isNotEqualTo(Files.getLastModifiedTime(backup).to(TimeUnit.SECONDS));
    Files.write(origin, Files.readAllBytes(backup));
    assertThat(Origin.isCopy(folder)).isTrue();
  }

  /** Release 0.4.0, which a node may go back to, needs the origin as it was. */
  @Test
  void aDiskWithNoRoomForANewOriginKeepsTheOldAndStillTellsABackup() throws Exception {
    assumeTimesOfCreation();
    Path full = marked("full");
    String origin = Files.readString(full.resolve(Origin.FILE));
    Files.createDirectories(full.resolve(Origin.FILE + ".new/obstacle"));
    var marks = new Marks(full, Host.THIS);
    marks.vouch();
    Path beat = full.resolve(Beat.FILE);
    FileTime backedUp = Files.getLastModifiedTime(beat);
    Thread.sleep(50);

    marks.keepLast();

    assertThat(full.resolve(Origin.FILE)).hasContent(origin);
    assertThat(new LastRun(full, Host.THIS).isCopy()).isFalse();
    Files.setLastModifiedTime(beat, backedUp);
    assertThat(new LastRun(full, Host.THIS).isCopy()).isTrue();
  }

  @Test
  void withoutTimesOfCreationABeatFitsUntilItIsTouched() {
    long now = TimeUnit.DAYS.toNanos(100);
    long set = TimeUnit.DAYS.toNanos(99);

    assertThat(Beat.fits(new FileTimes(set, set, now + 1_000_000))).isTrue();
    assertThat(Beat.fits(new FileTimes(set, set, now + TimeUnit.SECONDS.toNanos(3)))).isFalse();
  }

  @Test
  void aBeatThatWasMadeOnAWholeSecondDoesNotFitTheNext() {
    long second = TimeUnit.DAYS.toNanos(100);
    long later = second + TimeUnit.MILLISECONDS.toNanos(999);
    long set =
        TimeUnit.MILLISECONDS.toNanos(
            Beat.modifiedMillisFor(new FileTimes(second, second, second)));

    assertThat(Beat.fits(new FileTimes(second, set, second))).isTrue();
    assertThat(Beat.fits(new FileTimes(later, set, later))).isFalse();
  }

  @Test
  void aMarkThatFailsIsTriedAgain() throws Exception {
    Path obstacle = Files.createDirectories(dir.resolve(Origin.FILE + ".new/obstacle"));
    var marks = new Marks(dir, Host.THIS);
    marks.vouch();
    assertThat(dir.resolve(Origin.FILE)).doesNotExist();
    assertThat(Origin.isCopy(dir)).isFalse();

    Files.delete(obstacle);
    marks.keep();

    assertThat(dir.resolve(Origin.FILE)).exists();
  }

  private void assumeTimesOfCreation() throws IOException {
    Path probe =
        Files.setLastModifiedTime(Files.createFile(dir.resolve("probe")), FileTime.fromMillis(0));
    assumeFalse(
        Files.getAttribute(probe, "creationTime").equals(FileTime.fromMillis(0)),
        "files here have no time of creation");
  }

  private Path marked(String name) throws IOException {
    Path folder = Files.createDirectory(dir.resolve(name));
    Origin.mark(folder);
    return folder;
  }
}
