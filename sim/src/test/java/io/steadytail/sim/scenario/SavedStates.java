package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.steadytail.engine.Replication;
import io.steadytail.replica.partition.PartitionState;
import io.steadytail.replica.peer.AcceptedLoss;
import io.steadytail.replica.peer.Eras;
import io.steadytail.replica.peer.Fence;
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

  /** As after so many purges that the eras are beyond the leap of the first loss. */
  static void outrunALeap(Scene scene, SimNode node) {
    int era = AcceptedLoss.erasAfter(AcceptedLoss.markOf(2, 0)).admission();
    edit(
        scene,
        node,
        saved -> {
          PartitionState state = PartitionState.decode(saved);
          state.purges().markClean(era);
          state.inherit(new Eras(era, era, era, 1, 1, 0));
          return state.encode();
        });
  }

  /** Damage that takes the state, and every record of one key. */
  static void loseAlongWith(Scene scene, SimNode node, String key) {
    edit(scene, node, _ -> null);
    damage(scene, node, key);
  }

  /** The state is first saved again, so that it shares no sector or block with the key. */
  static void keepAndDamage(Scene scene, SimNode node, String key) {
    edit(scene, node, saved -> saved);
    damage(scene, node, key);
  }

  /** Damage that takes every record of one key. */
  static void damage(Scene scene, SimNode node, String key) {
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

  /** As a release of format 2 or 3 would have saved it, with no escrow. */
  static void putInFormat(Scene scene, SimNode node, int format) {
    edit(scene, node, saved -> inFormat(format, PartitionState.decode(saved)));
  }

  private static byte[] inFormat(int format, PartitionState state) {
    assertThat(state.escrow()).isNull();
    ByteBuf out = Unpooled.buffer().writeByte(format);
    state.placement().write(out);
    out.writeBoolean(state.isBad()).writeBoolean(state.isSealed());
    Fence fence = state.fence();
    out.writeInt(fence.term()).writeInt(fence.restarts()).writeInt(fence.out());
    Eras eras = state.eras();
    out.writeInt(state.reserved()).writeInt(eras.admission()).writeInt(eras.clean());
    out.writeInt(eras.purged()).writeLong(eras.floor());
    if (format == 3) {
      out.writeLong(eras.settled());
    }
    out.writeLong(state.caughtUpRank()).writeByte(state.cursors().size());
    state
        .cursors()
        .forEach(
            (peer, cursor) ->
                out.writeInt(peer)
                    .writeLong(cursor.position().opening())
                    .writeLong(cursor.position().sequence())
                    .writeLong(cursor.fenceRank()));
    out.writeInt(state.since()).writeBoolean(state.isPledged()).writeBoolean(false);
    return ByteBufUtil.getBytes(out);
  }
}
