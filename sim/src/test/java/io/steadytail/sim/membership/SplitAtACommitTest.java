package io.steadytail.sim.membership;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.DiskNumber;
import io.steadytail.testkit.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/**
 * Most nodes allow a change of the electorate, but a minority commits it alone. The others could
 * give that minority up without force, so it must get no lease (R13).
 */
class SplitAtACommitTest {
  private final Datacentre centre = new Datacentre(1, ClusterSettings.defaults().withPartitions(8));

  @Test
  void aReplacedDiskMakesNoMajority() {
    List<Machine> few = foundAndChooseSeats(7, 3);
    Machine replaced =
        centre.machines.stream().filter(not(centre.seated()::contains)).toList().getFirst();
    few.add(replaced);
    replaced.kill();
    replaced.wipe();
    replaced.start();

    splitOnce(few, map -> DiskNumber.isReplacement(map.named(replaced.name).disk()));

    assertNoLeaseUntilHealed(few);
  }

  @Test
  void norDoesANewZone() {
    List<Machine> few = foundAndChooseSeats(7, 3);
    moveToAZoneOfItsOwn(few, 1);
    centre.awaitHealthy();
    Machine moved = moveToAZoneOfItsOwn(few, 2);

    splitOnce(few, map -> map.named(moved.name).zone().equals(moved.zone));

    assertNoLeaseUntilHealed(few);
  }

  @Test
  void butNewZonesCountOnceMostNodesHaveSavedThem() {
    List<Machine> few = foundAndChooseSeats(7, 3);
    moveToAZoneOfItsOwn(few, 1);
    centre.awaitHealthy();
    moveToAZoneOfItsOwn(few, 2);
    centre.runFor(10);

    splitOnce(few, _ -> true);

    assertThat(few).allMatch(Machine::hasLease);
  }

  /** Those would know nothing of it after a restart. */
  @Test
  void aNewcomerMakesNoMajorityIfHalfOfTheNodesCannotSaveIt() {
    assertANewcomerMakesNoMajorityIfWritesFailOn(node -> node.controlDisk);
  }

  /** Those would know nothing of it once their control folders were put back. */
  @Test
  void norIfTheyCannotSaveItInTheirSpareMaps() {
    assertANewcomerMakesNoMajorityIfWritesFailOn(node -> node.shardDisk);
  }

  private void assertANewcomerMakesNoMajorityIfWritesFailOn(Function<Machine, SimDisk> disk) {
    List<Machine> few = foundAndChooseSeats(4, 2);
    List<Machine> others = centre.machines.stream().filter(not(few::contains)).toList();
    others.forEach(node -> disk.apply(node).failWrites(1));
    few.add(centre.build(1).getFirst());
    few.getLast().start();
    centre.runFor(15);
    assertThat(few.getFirst().node.map().present()).hasSize(5);

    splitOnce(few, _ -> true);
    others.forEach(node -> disk.apply(node).failWrites(0));

    assertNoLeaseUntilHealed(few);
  }

  /** The leader comes first. */
  private List<Machine> foundAndChooseSeats(int nodes, int seats) {
    centre.zones = 1;
    centre.found(nodes);
    List<Machine> few = new ArrayList<>(List.of(centre.leader()));
    few.addAll(centre.seated().stream().filter(not(few::contains)).limit(seats - 1).toList());
    return few;
  }

  private Machine moveToAZoneOfItsOwn(List<Machine> few, int place) {
    Machine old = few.get(place);
    old.kill();
    Machine moved = new Machine(centre, old.name, "zone-of-" + old.name);
    moved.controlDisk = old.controlDisk;
    moved.shardDisk = old.shardDisk;
    centre.machines.set(centre.machines.indexOf(old), moved);
    few.set(place, moved);
    moved.start();
    return moved;
  }

  private void splitOnce(List<Machine> few, Predicate<ClusterMap> isCommitted) {
    centre.world.runUntil(
        () -> isCommitted.test(few.getFirst().node.map()), Duration.ofSeconds(30));
    assertThat(few.getFirst().node.map()).matches(isCommitted);
    centre.mayFork = true;
    centre.split(few, centre.machines.stream().filter(not(few::contains)).toList());
    centre.runFor(125);
  }

  private void assertNoLeaseUntilHealed(List<Machine> few) {
    assertThat(few).noneMatch(Machine::hasLease);

    centre.network.heal();
    centre.world.await(() -> few.stream().allMatch(node -> node.started && node.hasLease()));
  }
}
