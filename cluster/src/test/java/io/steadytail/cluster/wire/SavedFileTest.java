package io.steadytail.cluster.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a power cut can leave of a rename, on a file system without a journal. */
class SavedFileTest {
  private final SimWorld world = new SimWorld(1);
  private final SimDisk disk = new SimDisk(1);
  private SavedFile<String> file;

  @BeforeEach
  void saveAndBringBackTheDraftsName() {
    assertThat(load()).isNull();
    file.save("saved");
    world.runFor(Duration.ofSeconds(1));
    disk.link("node", "node.new");
  }

  @Test
  void aValueThatIsLeftOnlyUnderItsDraftsNameIsFound() {
    disk.remove("node");

    assertThat(load()).isEqualTo("saved");
  }

  @Test
  void aValueThatIsLeftUnderBothNamesIsNotOverwrittenInPlace() {
    assertThat(load()).isEqualTo("saved");
    disk.failSyncs(1);
    file.save("never saved");
    world.runFor(Duration.ofSeconds(1));
    disk.heal();

    assertThat(load()).isEqualTo("saved");
  }

  private String load() {
    SimLoop loop = world.newLoop();
    file = new SavedFile<>(loop, disk.mount(loop), "node", String.class);
    List<String> loaded = new ArrayList<>();
    file.load(loaded::add);
    world.await(() -> !loaded.isEmpty());
    return loaded.getFirst();
  }
}
