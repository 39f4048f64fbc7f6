package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.pace.Work;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Flips chosen bits on a node's disk. */
final class Damage {
  private Damage() {}

  static void toValue(Scene scene, SimNode node, String key) {
    List<byte[]> value = new ArrayList<>();
    node.storeOf(0)
        .readValue(
            0,
            scene.entryOn(node, key).key(),
            Work.SCRUB,
            scene.cluster.world().nowNanos() + Scene.PATIENT.toNanos(),
            value::add);
    scene.await(() -> !value.isEmpty());
    toText(scene, node, "log", new String(value.getFirst(), StandardCharsets.ISO_8859_1));
  }

  /** Flips a bit where this text last appears in each file of one kind. */
  static void toText(Scene scene, SimNode node, String kind, String text) {
    SimDisk disk = scene.dataOf(node);
    disk.snapshot()
        .files()
        .forEach(
            (name, bytes) -> {
              int at = new String(bytes, StandardCharsets.ISO_8859_1).lastIndexOf(text);
              if (name.startsWith(kind) && at >= 0) {
                disk.flipBit(name, 8L * at);
                scene.cluster.coverage().count("damaged records");
              }
            });
    assertThat(scene.cluster.coverage().times("damaged records")).isPositive();
  }
}
