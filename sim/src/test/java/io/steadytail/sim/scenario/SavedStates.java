package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.steadytail.engine.Replication;
import io.steadytail.replica.partition.PartitionState;
import io.steadytail.replica.peer.Eras;
import io.steadytail.replica.peer.PeerFields;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;

/** Rewrites what a stopped node has saved about a scene's partition. Its peers must be down too. */
final class SavedStates {
  private SavedStates() {}

  /** Edits it while the node runs alone, and so saves only its bid. */
  private static void edit(Scene scene, SimNode node, UnaryOperator<byte[]> edit) {
    node.start();
    scene.await(node::hasStarted);
    scene.pass(100);
    Replication replication = node.storeOf(0).replication();
    replication.putState(0, edit.apply(replication.recoveredStates().get(0)));
    scene.pass(20);
    node.crash();
  }

  /** As after damage, which may have taken any tombstone. Returns the eras that it had. */
  static Eras markDamaged(Scene scene, SimNode node) {
    AtomicReference<Eras> before = new AtomicReference<>();
    edit(
        scene,
        node,
        saved -> {
          PartitionState state = PartitionState.decode(saved);
          before.set(state.eras());
          state.markLostKeys();
          return state.encode();
        });
    return before.get();
  }

  /** Damage that takes the state, and every record of one key. */
  static void loseAlongWith(Scene scene, SimNode node, String key) {
    edit(scene, node, _ -> null);
    SimDisk disk = scene.dataOf(node);
    disk.snapshot()
        .files()
        .forEach(
            (name, bytes) -> {
              String text = new String(bytes, ISO_8859_1);
              for (int at = text.indexOf(key); at >= 0; at = text.indexOf(key, at + 1)) {
                disk.flipBit(name, 8L * at);
              }
            });
  }

  /** Each later format has one more number in its eras. Fields that follow them go unread. */
  static void putInFormat(Scene scene, SimNode node, int format) {
    edit(
        scene,
        node,
        saved -> {
          PartitionState state = PartitionState.decode(saved);
          ByteBuf eras = Unpooled.buffer();
          PeerFields.writeEras(eras.writeInt(state.reserved()), state.eras());
          String whole = eras.toString(ISO_8859_1);
          int dropped = Long.BYTES * (saved[0] - format);
          String text = new String(saved, ISO_8859_1);
          int end = text.indexOf(whole) + whole.length();
          assertThat(text).contains(whole);
          byte[] old =
              (text.substring(0, end - dropped) + text.substring(end)).getBytes(ISO_8859_1);
          old[0] = (byte) format;
          return old;
        });
  }
}
