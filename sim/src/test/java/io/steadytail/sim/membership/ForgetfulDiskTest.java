package io.steadytail.sim.membership;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.join.Doorman;
import io.steadytail.cluster.join.SpareMap;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.format.Label;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.io.SectorFile;
import io.steadytail.replica.Provenance;
import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.UnlimitedPacer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A member forgets that nodes were given up, and meets those first (R13). */
class ForgetfulDiskTest {
  private static final ClusterSettings SMALL = ClusterSettings.defaults().withPartitions(8);
  private static final String STALE = "nodes that were given up answer";

  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "1, false"})
  void anEmptyFolderDoesNotReviveARemovedPair(int seed, boolean losesShardsToo) {
    Datacentre centre = Datacentre.of(seed, 5, SMALL);

    assertPairStaysOut(
        centre, losesShardsToo, losesShardsToo ? Machine::wipe : node -> node.controlDisk.wipe());
  }

  @Test
  void norDoesAnOldCopyOfAControlFolder() {
    Datacentre centre = Datacentre.of(1, 5, SMALL);
    SimDisk.Snapshot copy = bystander(centre).controlDisk.snapshot();

    assertPairStaysOut(centre, false, node -> node.controlDisk.rollBack(copy));
  }

  @Test
  void norOneBesideAnEmptyShard() {
    Datacentre centre = Datacentre.of(1, 5, SMALL);
    SimDisk.Snapshot control = bystander(centre).controlDisk.snapshot();

    assertPairStaysOut(
        centre,
        true,
        node -> {
          node.controlDisk.rollBack(control);
          node.shardDisk.wipe();
        });
  }

  @Test
  void norOneBesideAShardThatLacksOnlyItsSpareMap() {
    Datacentre centre = Datacentre.of(1, 5, SMALL);
    SimDisk.Snapshot control = bystander(centre).controlDisk.snapshot();
    assertPairStaysOut(
        centre,
        false,
        node -> {
          node.controlDisk.rollBack(control);
          node.shardDisk.remove(SpareMap.FILE);
        });
  }

  @Test
  void aFolderOfAReleaseWithoutSparesKeepsItsNumber() {
    Datacentre centre = Datacentre.of(1, 3, SMALL);
    Machine node = centre.node(0);
    UUID cluster = node.node.map().clusterId();
    centre.machines.forEach(Machine::kill);
    putStoreOfFormat4(centre, node.shardDisk, cluster);

    node.start();
    centre.runFor(20);

    assertThat(node.started).isTrue();
  }

  @Test
  void norAnOldCopyOfAWholeFolder() {
    Datacentre centre = Datacentre.of(1, 5, SMALL);
    SimDisk.Snapshot control = bystander(centre).controlDisk.snapshot();
    SimDisk.Snapshot shard = bystander(centre).shardDisk.snapshot();

    assertPairStaysOut(
        centre,
        true,
        node -> {
          node.controlDisk.rollBack(control);
          node.shardDisk.rollBack(shard);
          node.files = Provenance.COPIED;
        });
  }

  /** A limit: the three have the disks of nodes that were switched off before the removal. */
  @Test
  void aSnapshotOfAWholeVolume() throws Exception {
    Datacentre centre = Datacentre.of(1, 5, SMALL);
    SimDisk.Snapshot control = bystander(centre).controlDisk.snapshot();
    SimDisk.Snapshot shard = bystander(centre).shardDisk.snapshot();
    Consumer<Machine> putBack =
        node -> {
          node.controlDisk.rollBack(control);
          node.shardDisk.rollBack(shard);
        };

    KnownBug.expectFailure(STALE, () -> assertPairStaysOut(centre, false, putBack));
  }

  /** They need no rebuild to have a leader, and their leases have yet to end. */
  @Test
  void aMinorityWithTheSeatsGivesNoNumber() {
    Datacentre centre = Datacentre.of(1, 7, SMALL);
    Machine leader = centre.leader();
    List<Machine> seated = centre.seated();
    List<Machine> few =
        List.of(
            leader,
            seated.stream().filter(not(leader::equals)).toList().getFirst(),
            seated.stream().filter(not(leader::equals)).toList().getLast());
    List<Machine> most = centre.machines.stream().filter(not(few::contains)).toList();
    most.forEach(Machine::kill);
    Machine wiped = most.getFirst();
    wiped.wipe();

    wiped.start();
    centre.runFor(130);
    assertThat(wiped.started).isFalse();
    assertThat(centre.running()).hasSize(4).noneMatch(Machine::hasLease);

    most.getLast().start();
    centre.runFor(10);
    assertThat(centre.running()).hasSize(5).allMatch(node -> node.started && node.hasLease());
  }

  @Test
  void aRemovedSurvivorDoesNotFillAnEmptyDisk() {
    assertSurvivorStaysOut(125);
  }

  @Test
  void norWhileItStillHasItsLease() {
    assertSurvivorStaysOut(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSurvivorWithoutALeaseWaitsUntilTheThirdIsBackOrRemoved(boolean comesBack) {
    Datacentre centre = Datacentre.of(1, 3, SMALL);
    Reader reader = new Reader(centre);
    centre.node(0).kill();
    centre.runFor(10);
    centre.node(1).kill();
    centre.node(1).wipe();
    centre.runFor(125);
    centre.node(1).start();
    assertThat(reader.isAnsweredWithin(Duration.ofSeconds(30))).isFalse();
    assertThat(centre.status().problems())
        .anyMatch(each -> each.remedy().startsWith("start node-0 again, or mend"));

    if (comesBack) {
      centre.node(0).start();
    } else {
      centre.remove(centre.node(0));
    }

    assertThat(reader.isAnsweredWithin(Duration.ofSeconds(20))).isTrue();
  }

  private static void assertPairStaysOut(
      Datacentre centre, boolean losesData, Consumer<Machine> forget) {
    Reader reader = new Reader(centre);
    Machine forgetful = bystander(centre);
    List<Machine> members = centre.membersOf(0);
    List<Machine> pair = members.subList(0, 2);
    members.getLast().kill();
    centre.runFor(10);
    pair.forEach(Machine::kill);
    members.getLast().start();
    centre.runFor(10);
    centre.remove(pair.toArray(Machine[]::new));
    centre.runFor(5);
    centre.command(admin -> admin.acceptLoss(pair.stream().map(node -> node.name).toList()));
    centre.awaitHealthy();

    List<Machine> knowing = centre.running().stream().filter(not(forgetful::equals)).toList();
    centre.running().forEach(Machine::kill);
    centre.mayFork = true;
    forget.accept(forgetful);
    forgetful.start();
    pair.forEach(Machine::start);
    assertThat(reader.isAnsweredWithin(Duration.ofSeconds(45))).as(STALE).isFalse();

    knowing.forEach(Machine::start);
    centre.runFor(20);
    assertThat(pair).allMatch(node -> Doorman.removedMessage(node.name).equals(node.failure));
    if (losesData) {
      centre.vouchForRestarts();
    }
    centre.awaitHealthy();
  }

  /** One of three is cut off while it is sealed with a second, which loses its disk later. */
  private static void assertSurvivorStaysOut(int secondsBeforeWipe) {
    Datacentre centre = Datacentre.of(1, 3, SMALL);
    Reader reader = new Reader(centre);
    Machine survivor = centre.node(2);
    Machine wiped = centre.node(1);
    centre.node(0).kill();
    centre.runFor(10);
    Machine successor = centre.build(1).getFirst();
    centre.mayFork = true;
    centre.hiddenFromOperator = List.of(survivor);
    centre.split(List.of(survivor), centre.allBut(survivor));
    centre.node(0).start();
    centre.runFor(10);
    centre.remove(survivor);
    successor.start();
    centre.awaitBalanced();
    centre.runFor(secondsBeforeWipe);

    List.of(centre.node(0), wiped, successor).forEach(Machine::kill);
    centre.network.heal();
    wiped.wipe();
    wiped.start();

    assertThat(reader.isAnsweredWithin(Duration.ofSeconds(45))).as(STALE).isFalse();
  }

  /** Leaves only a manifest of 0.3.0, which lists no opening, run or segment. */
  private static void putStoreOfFormat4(Datacentre centre, SimDisk disk, UUID cluster) {
    ByteBuffer manifest = ByteBuffer.allocate(128).order(ByteOrder.LITTLE_ENDIAN);
    new Label(4, cluster, 1, 0).encode(manifest);
    manifest.putLong(1).putInt(1).put((byte) 0);
    manifest.putInt(0).putInt(Label.SECTORS).putLong(1).putLong(0);
    manifest.put(new byte[4 * Integer.BYTES]);
    var crc = new CRC32C();
    crc.update(manifest.array(), 0, manifest.position());
    manifest.putInt((int) crc.getValue()).flip();

    disk.wipe();
    SimLoop loop = centre.world.newLoop();
    var device = new Device(loop, disk.mount(loop), new UnlimitedPacer(loop), 4096);
    device.open(
        "manifest-a",
        file ->
            new SectorFile(device, file, Label.STAMP)
                .write(
                    0, manifest, true, Pace.atOnce(Work.FOREGROUND), file::close, Assertions::fail),
        Assertions::fail);
    centre.runFor(1);
  }

  private static Machine bystander(Datacentre centre) {
    return centre.machines.stream().filter(not(centre.membersOf(0)::contains)).toList().getFirst();
  }
}
