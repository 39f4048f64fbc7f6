package io.steadytail.sim.membership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Coordinator;
import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.Expiry;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.protocol.map.LocalMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.testkit.SimLoop;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks fill one after another, so the first is behind by the time that the others are full. */
class FullClusterTest {
  private static final long DISK_BYTES = 2 << 20;
  private static final byte[] VALUE = new byte[2000];

  private final Datacentre centre =
      Datacentre.of(1, 3, ClusterSettings.defaults().withPartitions(16));
  private int keys;
  private int saved;

  @Test
  void newNodesEndTheShortage() {
    fill();
    centre.build(3).forEach(Machine::start);
    centre.await(status -> status.nodes().size() == 6);
    ClusterStatus cured = centre.awaitBalanced();

    assertThat(cured.nodes()).allMatch(node -> node.state() == Member.Status.ACTIVE);
    assertThat(cured.nodes().stream().mapToInt(node -> node.figures().get("values").asInt()).sum())
        .isGreaterThanOrEqualTo(3 * saved);
    assertThat(writeForASecond()).isEqualTo(50);
  }

  @ParameterizedTest(name = "a peer stays short of room: {0}")
  @ValueSource(booleans = {false, true})
  void deletesThatAFullNodeMissedEndItsShortage(boolean peerStaysFull) {
    fill();
    Machine away = centre.node(2);
    away.kill();
    if (peerStaysFull) {
      centre.node(1).shardDisk.capacity(DISK_BYTES / 4);
    }
    for (int next = 0; next < keys * 3 / 4; next += 50) {
      int first = next;
      forASecond((writer, i, deadline, count) -> writer.delete(key(first + i), deadline, count));
    }
    away.start();

    centre.await(status -> status.node(away.name).whole() == 16);
  }

  private void fill() {
    centre.node(0).shardDisk.capacity(DISK_BYTES);
    centre.node(1).shardDisk.capacity(DISK_BYTES);
    centre.node(2).shardDisk.capacity(DISK_BYTES * 3 / 4);
    while (writeForASecond() > 0) {}
    centre.runFor(40);
    assertThat(writeForASecond()).isZero();
  }

  private int writeForASecond() {
    return forASecond(
        (writer, _, deadline, count) ->
            writer.put(key(keys++), VALUE, Expiry.NEVER, deadline, count));
  }

  private static byte[] key(int number) {
    return ("key" + number).getBytes(UTF_8);
  }

  private interface Write {
    void send(Coordinator writer, int index, long deadlineNanos, Outcome<Boolean> outcome);
  }

  /** Returns how many of 50 writes were saved. */
  private int forASecond(Write write) {
    SimLoop loop = centre.world.newLoop();
    LocalMap map = new LocalMap();
    map.offer(centre.map());
    var writer =
        new Coordinator(
            loop, centre.network.attach(loop, "writer"), map, CoordinatorSettings.defaults());
    var count =
        new Outcome<Boolean>() {
          int ended;

          @Override
          public void succeeded(Boolean existed) {
            saved++;
            ended++;
          }

          @Override
          public void failed(Failure failure, String reason) {
            ended++;
          }
        };
    int before = saved;
    for (int i = 0; i < 50; i++) {
      int index = i;
      loop.schedule(
          i * 20_000_000L,
          () -> write.send(writer, index, loop.nowNanos() + 1_000_000_000L, count));
    }
    centre.world.await(() -> count.ended == 50);
    loop.kill();
    centre.network.reset("writer");
    return saved - before;
  }
}
