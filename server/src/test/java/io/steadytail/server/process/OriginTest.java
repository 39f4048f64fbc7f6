package io.steadytail.server.process;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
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
    assumeFalse(Files.readString(original).equals("0\n"), "files here have no time of creation");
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
    Path probe = marked("probe").resolve(Origin.FILE);
    assumeFalse(Files.readString(probe).equals("0\n"), "files here have no time of creation");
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

  private Path marked(String name) throws IOException {
    Path folder = Files.createDirectory(dir.resolve(name));
    Origin.mark(folder);
    return folder;
  }
}
