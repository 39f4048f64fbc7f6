package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.engine.Trouble;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** C has handed over to N and still keeps its copy, while B is too full to be whole (R11). */
class FullLeaverScenariosTest extends Scene {
  private SimNode n;
  private Gate unheard;
  private String value;
  private SimDisk.Snapshot beforeTheWrite;

  @BeforeEach
  void handOver() {
    beforeTheWrite = dataOf(b).snapshot();
    value = put(KEY);
    n = cluster.addNode();
    unheard =
        stop(message ->
                message instanceof PeerMessage.Moved moved
                    && moved.whole()
                    && !placement().holders().contains(c.id()))
            .from(n)
            .to(c);
    await(() -> cluster.map().named(n.name()) != null);
    cluster.operator().remove(c);
    await(() -> placement().members().contains(n.id()));
    awaitWhole(a, b, n);
    await(() -> c.behind().stream().anyMatch(kept -> kept.stage() == Stage.MOVING));
  }

  @Scenario
  void aFullLeaverDoesNotWaitForIt() {
    leaveBBehind();
    fill(c);

    unheard.lift();

    await(() -> !c.isRunning());
    dataOf(b).heal();
    awaitWhole(a, b, n);
    assertEveryPairReads(KEY, value);
  }

  @Scenario
  void theNewcomersDiskMayThenBeLost() {
    assertNothingIsLostWith(n);
  }

  @Scenario
  void orThatOfTheMemberWithRoom() {
    assertNothingIsLostWith(a);
  }

  @Scenario
  void aLeaverWithRoomDoes() {
    leaveBBehind();

    assertCKeepsItsCopy();
  }

  @Scenario
  void soDoesAFullOneIfThatDiskIsBad() {
    stop(Gate.body(Body.Fetch.class)).from(b);
    wipe(b);
    await(b::hasStarted);
    pass(1000);
    fill(b);
    fill(c);

    assertCKeepsItsCopy();
  }

  /** B can't learn that its disk is old, and so tells C that it lacks only room. */
  @Scenario
  void anOldDiskThatIsStillUncheckedCostsNoWrite() {
    List<Gate> apart = List.of(separate(b, a), separate(b, n));
    rollBack(b, beforeTheWrite);
    await(b::hasStarted);
    fill(b);
    fill(c);
    assertThat(valueOn(b, KEY)).isNotEqualTo(value);
    assertThat(status().healthy()).isFalse();
    assertThat(objectionsToStopping(n)).isNotEmpty();

    unheard.lift();
    await(() -> !c.isRunning());

    assertThat(valueOn(n, KEY)).isEqualTo(value);
    apart.forEach(Gate::lift);
    dataOf(b).heal();
    awaitWhole(a, b, n);
    assertEveryPairReads(KEY, value);
  }

  private void assertNothingIsLostWith(SimNode lost) {
    String missed = leaveBBehind();
    fill(c);
    unheard.lift();
    await(() -> !c.isRunning());

    wipe(lost);
    pass(1000);
    dataOf(b).heal();
    awaitWhole(a, b, n);

    assertEveryPairReads(KEY, value);
    assertEveryPairReads("missed", missed);
  }

  private void assertCKeepsItsCopy() {
    unheard.lift();
    pass(5000);
    assertThat(c.isRunning()).isTrue();
    assertThat(valueOn(c, KEY)).isEqualTo(value);
    List.of(b, c).forEach(node -> dataOf(node).heal());
  }

  private String leaveBBehind() {
    fill(b);
    String missed = put("missed");
    awaitSeal(a, n);
    await(() -> !b.isWhole());
    return missed;
  }

  private void fill(SimNode node) {
    dataOf(node).capacity(0);
    await(() -> node.storeOf(0).trouble() == Trouble.DISK_FULL);
  }
}
