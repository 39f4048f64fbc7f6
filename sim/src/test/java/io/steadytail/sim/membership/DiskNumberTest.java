package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.join.SpareMap;
import io.steadytail.cluster.wire.Control;
import io.steadytail.protocol.map.DiskNumber;
import io.steadytail.protocol.map.Generation;
import io.steadytail.protocol.map.MapDelta;
import io.steadytail.protocol.map.Member;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Each empty disk gets a higher number than the last, and a lower one never displaces it (R10). */
class DiskNumberTest {
  private final Datacentre centre = Datacentre.of(3);
  private final Machine node = centre.node(2);

  @Test
  void eachEmptyDiskGetsAHigherNumberAndARestartKeepsIt() {
    List<Long> numbers = new ArrayList<>(List.of(listed().disk()));
    for (int disk = 0; disk < 3; disk++) {
      replaceDisk();
      numbers.add(listed().disk());
    }
    node.kill();
    node.start();
    centre.awaitHealthy();

    assertThat(numbers).startsWith(DiskNumber.FIRST).isSorted().doesNotHaveDuplicates();
    assertThat(listed().disk()).isEqualTo(numbers.getLast());
  }

  @Test
  void anEmptyDiskWaitsForItsNumberAndARestartDoesNot() {
    replaceDisk();
    SimNetwork.Filter unheard = (_, _, message, _) -> !(message instanceof Control.AskNumber);
    centre.network.addFilter(unheard);
    node.kill();
    node.start();
    centre.awaitHealthy();

    node.kill();
    node.wipe();
    node.start();
    centre.runFor(20);
    assertThat(node.started).isFalse();
    assertThat(centre.status().problems().getFirst().what())
        .startsWith("node-2 has a new or returned disk");
    centre.runFor(15);
    assertThat(centre.status().problems().getFirst().remedy()).endsWith("reaches node-2:7000");

    centre.network.removeFilter(unheard);
    centre.awaitHealthy();
  }

  /** The seats that they had are gone, so nothing comes of waiting for an election. */
  @Test
  void twoEmptyControlFoldersRebuildTheMapSoonerThanARestartWould() {
    List<Machine> emptied = centre.allBut(node);
    emptied.forEach(Machine::kill);
    emptied.forEach(machine -> machine.controlDisk.wipe());

    emptied.forEach(Machine::start);
    centre.runFor(19);

    assertThat(emptied).allMatch(machine -> machine.started, "has its number");
    centre.awaitHealthy();
  }

  @Test
  void aWipedNodeBesideADeadOneIsTakenInOnceThatIsRemoved() {
    centre.node(1).kill();
    centre.runFor(10);
    node.kill();
    node.wipe();

    node.start();
    centre.runFor(12);
    assertThat(node.started).isFalse();

    centre.remove(centre.node(1));
    centre.runFor(12);

    assertThat(listed().disk()).isGreaterThan(DiskNumber.FIRST);
    assertThat(centre.status().unavailablePartitions()).isZero();
  }

  @Test
  void aControlFolderThatIsLostAloneGetsANewNumberAndAShardFolderKeepsIt() {
    node.kill();
    node.controlDisk.wipe();
    node.start();
    centre.awaitHealthy();
    long number = listed().disk();
    assertThat(number).isGreaterThan(DiskNumber.FIRST);

    node.kill();
    node.shardDisk.wipeAllBut(SpareMap.FILE);
    node.start();
    centre.awaitHealthy();
    assertThat(listed().disk()).isEqualTo(number);
  }

  @Test
  void anEarlierDiskThatIsPutBackGetsANewNumberAtItsFirstStart() {
    SimDisk control = node.controlDisk;
    SimDisk shard = node.shardDisk;
    replaceDisk();
    long second = listed().disk();
    node.kill();
    node.controlDisk = control;
    node.shardDisk = shard;

    node.start();
    centre.awaitHealthy();

    assertThat(listed().disk()).isGreaterThan(second);
  }

  @Test
  void aReplacedMachineThatKeepsStartingNeverDisplacesASilentSuccessorAtItsAddress() {
    Machine successor = replaceBehindTheSameName();
    long number = listed().disk();
    successor.freeze();

    for (int start = 0; start < 4; start++) {
      node.kill();
      node.start();
      centre.runFor(10);
      assertThat(node.started).isFalse();
    }
    successor.thaw();
    centre.runFor(20);

    assertThat(listed().disk()).isEqualTo(number);
    assertThat(successor.failure).isNull();
    assertThat(node.failure).isEqualTo("another process already runs as node-2 at node-2:7000");
  }

  @Test
  void norOneAtAnotherAddressUntilAnOperatorDeletesItsControlFolder() {
    node.kill();
    Machine successor = new Machine(centre, node.name, node.zone);
    successor.host = "elsewhere";
    successor.start();
    centre.awaitHealthy();
    successor.kill();

    for (int start = 0; start < 4; start++) {
      node.kill();
      node.start();
      centre.runFor(10);
    }
    assertThat(node.failure).isNotNull();
    node.host = "a-third-address";
    node.start();
    centre.runFor(10);
    assertThat(listed().host()).isEqualTo("elsewhere");
    assertThat(node.failure).startsWith("node-2 has gone on with a later disk, at elsewhere:7000");

    node.controlDisk.wipe();
    node.start();
    centre.awaitHealthy();
    assertThat(listed().host()).isEqualTo(node.host);
  }

  @Test
  void peersTellAReplacedMachineOfTheLaterDiskThoughNoMapDoes() {
    Machine successor = replaceBehindTheSameName();
    successor.kill();
    centre.runFor(5);
    centre.network.addFilter(
        (_, to, message, _) -> !(message instanceof MapDelta && to.host().equals(node.host)));

    node.start();
    centre.runFor(10);
    assertThat(node.failure).isEqualTo("node-2 has since been started as another process");

    node.start();
    centre.runFor(10);
    assertThat(node.started).as("its folder remembers that it was outranked").isFalse();
    assertThat(node.failure).isNull();
  }

  @Test
  void aMapThatHasForgottenANumberIsToldItAgain() {
    long number = stopNodeAndMakeTheMapForgetItsNumber();

    node.start();
    centre.awaitHealthy();
    centre.runFor(5);

    assertThat(listed().disk()).isEqualTo(number);
  }

  @Test
  void aShardRemembersANumberThatTheMapAndTheControlFolderHaveForgotten() {
    stopNodeAndMakeTheMapForgetItsNumber();
    node.controlDisk.wipe();

    node.start();
    centre.runFor(20);

    assertThat(node.failure).isNull();
    centre.awaitHealthy();
  }

  private long stopNodeAndMakeTheMapForgetItsNumber() {
    List<Machine> others = centre.allBut(node);
    others.forEach(Machine::kill);
    var old = others.stream().map(other -> other.controlDisk.snapshot()).toList();
    others.forEach(Machine::start);
    centre.awaitHealthy();
    centre.mayFork = true;
    replaceDisk();
    replaceDisk();
    long number = listed().disk();
    centre.machines.forEach(Machine::kill);
    for (int i = 0; i < others.size(); i++) {
      others.get(i).forgetMapsSince(old.get(i));
      others.get(i).start();
    }
    centre.runFor(10);
    // The fork must overtake the true map, which the node would otherwise bring back.
    centre.tellAll(forkOf(others.getFirst()));
    centre.runFor(40);
    assertThat(listed().disk()).isEqualTo(DiskNumber.FIRST);
    return number;
  }

  private static Control.Charter forkOf(Machine holder) {
    var map = holder.node.map();
    return new Control.Charter(
        map.withVersion(Generation.after(map.version())), new TreeSet<>(), List.of());
  }

  @Test
  void aCloneOfARunningMachineIsTurnedAwayThoughItStartedWhileCutOff() {
    Machine clone = new Machine(centre, node.name, node.zone);
    clone.host = "clone";
    clone.advertised = node.host;
    clone.controlDisk.rollBack(node.controlDisk.snapshot());
    clone.shardDisk.rollBack(node.shardDisk.snapshot());
    centre.split(List.of(clone), centre.machines);
    clone.start();
    centre.runFor(10);

    centre.network.heal();
    centre.runFor(30);

    assertThat(node.failure).isNull();
    assertThat(clone.failure).isEqualTo("node-2 has since been started as another process");
  }

  @Test
  void anOriginalThatThawsDoesNotClaimItsAddressBackFromASilentClone() {
    node.freeze();
    Machine clone = new Machine(centre, node.name, node.zone);
    clone.host = "clone";
    clone.controlDisk.rollBack(node.controlDisk.snapshot());
    clone.shardDisk.rollBack(node.shardDisk.snapshot());
    centre.mayFork = true;
    clone.start();
    centre.world.await(() -> clone.started);
    centre.awaitHealthy();

    clone.freeze();
    centre.runFor(5);
    node.thaw();
    centre.runFor(6);
    clone.thaw();
    centre.runFor(10);

    assertThat(clone.failure).isNull();
    assertThat(listed().host()).isEqualTo("clone");
  }

  private void replaceDisk() {
    node.kill();
    node.wipe();
    node.start();
    centre.awaitHealthy();
  }

  /** The name that the node advertises leads to another machine from now on. */
  private Machine replaceBehindTheSameName() {
    node.kill();
    Machine successor = new Machine(centre, node.name, node.zone);
    successor.host = "elsewhere";
    successor.advertised = node.host;
    for (String asker : List.of("node-0", "node-1", node.host, successor.host)) {
      centre.network.misroute(asker, node.host, successor.host);
    }
    successor.start();
    centre.runFor(30);
    assertThat(successor.started).isTrue();
    return successor;
  }

  private Member listed() {
    return centre.node(0).node.map().named(node.name);
  }
}
