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
import io.steadytail.cluster.admin.ClusterStatus.Problem;
import io.steadytail.engine.EngineSettings;
import io.steadytail.protocol.map.LocalMap;
import io.steadytail.protocol.map.MapHeader;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimNetwork;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks fill one after another, so the first is behind by the time that the others are full. */
class FullClusterTest {
  private static final long DISK_BYTES = 2 << 20;

  private Datacentre centre = Datacentre.of(1, 3, ClusterSettings.defaults().withPartitions(16));
  private byte[] value = new byte[2000];
  private int keyBytes = 1;
  private int keys;
  private int saved;

  @Test
  void newNodesEndTheShortage() {
    fill();
    centre.build(3).forEach(Machine::start);
    centre.await(status -> status.nodes().size() == 6);
    ClusterStatus cured = centre.awaitBalanced();

    assertThat(cured.nodes()).allMatch(node -> node.state() == Member.Status.ACTIVE);
    assertHoldsEverything(cured);
  }

  /** Two nodes lack what the third holds, and each stays a member of what the other gives away. */
  @Test
  void soDoesOneNewNodeWhereZonesLetItRelieveThemAll() {
    centre = new Datacentre(1, centre.settings.withPartitions(4));
    centre.zones = 1;
    centre.found(3);
    useRealSizes();
    centre.allBut(centre.node(0)).forEach(node -> node.shardDisk.capacity(12 * DISK_BYTES));
    SimNetwork.Filter onlyToFirst =
        (_, to, message, _) ->
            !(message instanceof Request.Write) || to.host().equals(centre.node(0).host);
    SimNetwork.Filter noRepair =
        (_, _, message, _) ->
            !(message instanceof Exchange call && call.body() instanceof Body.Fetch);
    List.of(onlyToFirst, noRepair).forEach(centre.network::addFilter);
    writeForASecond();
    centre.network.removeFilter(onlyToFirst);
    value = new byte[20_000];
    while (writeForASecond() > 0) {}
    centre.network.removeFilter(noRepair);
    centre.runFor(10);

    centre.grow(1);

    value = new byte[1];
    assertHoldsEverything(centre.awaitBalanced());
  }

  @Test
  void twoFullNodesThatAreRemovedHandTheirKeysOver() {
    centre.grow(2);
    List<Machine> full = List.of(centre.node(1), centre.node(2));
    full.forEach(this::leaveBehind);
    centre.remove(full.toArray(Machine[]::new));

    assertHoldsEverything(centre.awaitBalanced());
  }

  @Test
  void aFullNodeIsNotGivenUpWhileAnEarlierLossIsNotMadeGood() {
    centre.grow(2);
    Machine full = centre.node(2);
    Machine dead = centre.node(1);
    leaveBehind(full);
    dead.kill();
    centre.remove(dead);
    centre.runFor(5);
    centre.remove(full);

    assertThat(centre.status().node(full.name).state()).isEqualTo(Member.Status.LEAVING);
    full.shardDisk.heal();
    assertHoldsEverything(centre.awaitBalanced());
  }

  @Test
  void norIsOneThatIsTooFullEvenForDeletes() {
    centre.grow(2);
    Machine jammed = centre.node(2);
    Machine down = centre.node(1);
    writeForASecond();
    jam(jammed);
    down.kill();

    centre.remove(jammed);

    assertThat(centre.status().node(jammed.name).state()).isEqualTo(Member.Status.LEAVING);
    jammed.shardDisk.heal();
    down.start();
    assertHoldsEverything(centre.awaitBalanced());
  }

  @Test
  void aFullNodeIsNotGivenUpBesideOneWhoseDiskHasJustHung() {
    centre.grow(2);
    Machine full = centre.node(2);
    leaveBehind(full);
    centre.node(1).shardDisk.hang(true);
    centre.await(status -> says(status, "disk doesn't answer"));

    centre.remove(full);

    assertThat(centre.status().node(full.name).state()).isEqualTo(Member.Status.LEAVING);
  }

  @Test
  void norBesideOneThatIsCutOffFromItsPeers() {
    centre.grow(2);
    Machine full = centre.node(2);
    Machine apart = centre.node(1);
    leaveBehind(full);
    centre.split(List.of(apart), centre.allBut(apart));
    centre.runFor(10);
    assertThat(centre.status().problems())
        .noneMatch(problem -> problem.remedy().contains("node remove " + full.name));

    centre.remove(full);

    assertThat(centre.status().node(full.name).state()).isEqualTo(Member.Status.LEAVING);
  }

  @Test
  void aNodeJoinsThoughTheOthersHaveNoRoomForTheirControlFiles() {
    centre.machines.forEach(node -> node.controlDisk.capacity(0));
    Machine added = centre.build(1).getFirst();
    added.start();
    centre.runFor(60);

    assertThat(added.started).as("has joined").isTrue();
    assertThat(centre.awaitBalanced().node(added.name).partitions()).isPositive();
  }

  @Test
  void aRemovalIsSettledThoughNobodyHasRoomForTheMap() {
    centre.grow(1);
    Machine dead = centre.node(3);
    centre.awaitBalanced();
    for (Machine node : centre.machines) {
      node.controlDisk.capacity(0);
      node.shardDisk.capacity(0);
    }
    dead.kill();
    centre.remove(dead);
    centre.runFor(30);

    int margin = centre.node(0).node.map().header().margin();
    assertThat(margin).as("settled").isEqualTo(MapHeader.SETTLED);
  }

  @Test
  void statusSaysThatALostCopyWaitsForAFullNode() {
    centre.grow(2);
    Machine full = centre.node(2);
    Machine dead = centre.node(1);
    leaveBehind(full);
    dead.kill();
    centre.remove(dead);
    centre.runFor(20);

    assertThat(centre.status().problems())
        .filteredOn(problem -> problem.what().startsWith("a copy was lost"))
        .singleElement()
        .matches(Problem::needsOperator)
        .matches(problem -> problem.remedy().contains(full.name));
  }

  @Test
  void aFullNodeThatRestartedWhileItWasLeftOutHandsOver() {
    Machine full = centre.node(2);
    leaveBehind(full);
    for (Machine node : List.of(full, centre.node(0))) {
      node.kill();
      node.start();
      centre.runFor(10);
    }
    centre.build(3).forEach(Machine::start);

    centre.await(status -> status.node(full.name).partitions() == 8);
  }

  @Test
  void deletesThatAFullNodeMissedEndItsShortage() {
    fill();
    Machine away = centre.node(2);
    away.kill();
    for (int next = 0; next < keys * 3 / 4; next += 50) {
      int first = next;
      forASecond((writer, i, deadline, count) -> writer.delete(key(first + i), deadline, count));
    }
    away.start();

    centre.awaitHealthy();
  }

  /** An open bug: the tombstones are kept until it has caught up, and it has no room for them. */
  @Test
  void soShouldDeletesOfKeysThatAreAsLongAsTheirValues() throws Exception {
    keyBytes = 500;
    value = new byte[keyBytes];
    centre.node(2).shardDisk.capacity(DISK_BYTES / 2);
    while (centre.status().healthy()) {
      writeForASecond();
    }
    for (int second = 0; second < 10; second++) {
      writeForASecond();
    }

    for (int next = 0; next < keys * 3 / 4; next += 50) {
      int first = next;
      forASecond((writer, i, deadline, count) -> writer.delete(key(first + i), deadline, count));
    }

    centre.runFor(300);

    var problems = centre.status().problems();
    assertThat(problems).hasSizeLessThan(2);
    KnownBug.expectFailure("node-2's disk is full", () -> assertThat(problems).isEmpty());
    centre.node(2).shardDisk.heal();
    centre.runFor(300);
    centre.node(2).shardDisk.capacity(DISK_BYTES / 2);
    centre.runFor(10);
    assertThat(centre.status().problems()).as("with the same room, once purged").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 400})
  void soDoSmallValuesInPlaceOfLargeOnes(int bytes) {
    centre.node(2).shardDisk.capacity(DISK_BYTES / 2);
    for (int second = 0; second < 15; second++) {
      writeForASecond();
    }
    overwriteAll(bytes);
    centre.awaitHealthy();
  }

  @Test
  void andValuesThatAreOnlyALittleSmaller() {
    useRealSizes();
    Machine full = centre.node(2);
    full.shardDisk.capacity(12 * DISK_BYTES);
    value = new byte[20_000];
    while (centre.status().healthy()) {
      writeForASecond();
    }
    centre.runFor(5);
    overwriteAll(15_500);
    centre.runFor(30);

    assertThat(centre.status().problems()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void valuesThatHardlyShrinkLeaveRoomForThoseThatShrinkLater(int every) {
    useRealSizes();
    centre.node(2).shardDisk.capacity(12 * DISK_BYTES);
    value = new byte[20_000];
    while (centre.status().healthy()) {
      writeForASecond();
    }
    centre.runFor(5);
    for (int next = 0; next < keys; next += 50 * every) {
      int first = next;
      forASecond(
          (writer, i, deadline, count) ->
              writer.put(
                  key((first + i * every) % keys),
                  new byte[19_900],
                  Expiry.NEVER,
                  deadline,
                  count));
    }
    centre.runFor(30);

    overwriteAll(10_000);

    centre.awaitHealthy();
  }

  private void overwriteAll(int bytes) {
    for (int next = 0; next < keys; next += 50) {
      int first = next;
      forASecond(
          (writer, i, deadline, count) ->
              writer.put(key(first + i), new byte[bytes], Expiry.NEVER, deadline, count));
    }
  }

  private void assertHoldsEverything(ClusterStatus cured) {
    assertThat(
            cured.nodes().stream()
                .filter(node -> node.partitions() > 0)
                .mapToInt(node -> node.figures().get("values").asInt())
                .sum())
        .isGreaterThanOrEqualTo(3 * saved);
    assertThat(writeForASecond()).isEqualTo(50);
  }

  private void leaveBehind(Machine node) {
    writeForASecond();
    node.shardDisk.capacity(0);
    centre.runFor(10);
    writeForASecond();
    centre.runFor(10);
  }

  /** A store that has never had room has no reserve of files. */
  private void jam(Machine node) {
    node.kill();
    node.shardDisk.wipe();
    node.shardDisk.capacity(24 << 10);
    node.start();
    centre.await(status -> says(status, "too full even for deletes"));
  }

  private static boolean says(ClusterStatus status, String what) {
    return status.problems().stream().anyMatch(problem -> problem.what().contains(what));
  }

  private void useRealSizes() {
    for (Machine node : centre.machines) {
      node.kill();
      node.engine = EngineSettings.defaults(0, 1 << 20); // Tiny writes leave cleaning no gain.
      node.start();
    }
    centre.awaitHealthy();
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
            writer.put(key(keys++), value, Expiry.NEVER, deadline, count));
  }

  private byte[] key(int number) {
    return ("%" + keyBytes + "s").formatted("key" + number).getBytes(UTF_8);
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
