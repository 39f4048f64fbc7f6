package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.map.Placement.Phase;
import io.steadytail.protocol.net.Message;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.Standing;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.SimNode;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/** A sift that ends has dropped all that the members may go on without, then or later (R1, R8). */
class SiftScenariosTest extends BehindScene {
  private static final Predicate<Message> QUESTION = Gate.body(Body.ListVersions.class);
  private static final Predicate<Message> PULL = Gate.body(Body.ListChanges.class);

  @Override
  Blueprint blueprint() {
    return ShortOfRoomPurgeScenariosTest.withLongEras();
  }

  @Scenario
  void aNewcomerDropsAKeyWhoseTombstoneIsAboutToGo() {
    SimNode n = addSpare();
    fill();
    Gate stall = stallMove(n);
    Gate questions = stop(QUESTION).from(n);
    // Their eras now last long enough for all three marks to have the same one.
    List.of(a, b, c).forEach(this::restart);
    awaitWhole(a, b, c);
    Gate lastStep = amongMembers(peer -> peer.stability().pulled().settled() > 0);
    delete(KEY);
    lastStep.awaitCatch();
    pass(500);
    Gate pulls = stop(PULL).from(n);
    questions.lift();
    pulls.awaitCatch();
    lastStep.lift();
    awaitPurgeOn(KEY, a, b, c);
    List.of(pulls, stall).forEach(Gate::lift);
    awaitPromotion(n);

    assertEveryPairReads(KEY, null);
  }

  /** Each member has a mark of its own, so one era may settle several floors. */
  @Scenario
  void andOneAboveTheFloorThatIsSettledSoFar() {
    SimNode n = addSpare();
    fill();
    stallMove(n);
    Gate questions = stop(QUESTION).from(n);
    restart(b);
    questions.awaitCatch();
    delete(KEY);
    pass(100);
    Gate pulls = stop(PULL).from(n);
    questions.lift();
    pulls.awaitCatch();
    pass(20);

    assertThat(entryOn(a, KEY)).as("the tombstone").isNotNull();
    assertThat(valueOn(n, KEY)).isNull();
  }

  @Scenario
  void aNewcomerIsNotRidOfAFailedWriteOnTheWordOfOneGoodDisk() {
    SimNode n = addSpare();
    c.crash();
    awaitSeal(a, b);
    Gate repair = stopRepair();
    Gate stall = copyAFailedWriteOfB(n);
    Gate rebuild = stop(PULL).from(b);
    emptyB();
    rebuild.awaitCatch();
    pass(500);
    List.of(rebuild, repair).forEach(Gate::lift);

    assertTheNewcomerUndoesNothing(n, stall);
  }

  @Scenario
  void aSiftStartsAgainIfAMemberThatVouchedForAFailedWriteLosesIt() {
    assertTheSiftStartsAgainAfter(this::emptyB);
  }

  /** B keeps its disk's number, so it starts without waiting for the map. */
  @Scenario
  void evenIfThatMemberIsBackBeforeItIsSealedOut() {
    assertTheSiftStartsAgainAfter(() -> wipeShards(b));
  }

  private void assertTheSiftStartsAgainAfter(Runnable lossOfB) {
    SimNode n = addSpare();
    Gate repair = stopRepair();
    Gate stall = copyAFailedWriteOfB(n);
    AtomicBoolean wasAsked = new AtomicBoolean();
    Gate nextPage =
        stop(Gate.exchange(
                call -> {
                  if (!(call.body() instanceof Body.ListVersions question)) {
                    return false;
                  }
                  boolean hasKey = question.keys().stream().anyMatch(SiftScenariosTest::isKey);
                  wasAsked.compareAndSet(false, hasKey);
                  return !hasKey && wasAsked.get();
                }))
            .from(n);
    restart(b);
    nextPage.awaitCatch();
    lossOfB.run();
    awaitWhole(b);
    nextPage.deliver();
    repair.lift();

    assertTheNewcomerUndoesNothing(n, stall);
  }

  /** There will never be two good disks, so it must get as far as asking the operator. */
  @Scenario
  void aNewcomerKeepsWhatTheLastMemberLacksOnceTheLossIsAccepted() {
    assertTheNewcomerOutlastsBAndC(this::awaitASeatedSpare);
  }

  @Scenario
  void evenIfTwoOfTheMapsThreeSeatsAreLostToo() {
    assertTheNewcomerOutlastsBAndC(NOTHING);
  }

  private void awaitASeatedSpare() {
    List<Integer> founders = List.of(a.id(), b.id(), c.id());
    awaitStatus(
        status -> status.nodes().stream().anyMatch(it -> it.seat() && !founders.contains(it.id())));
  }

  private void assertTheNewcomerOutlastsBAndC(Runnable beforeTheDeaths) {
    SimNode n = addSpare();
    stopRepair();
    String value = putMissing(a, KEY);
    fill("other");
    Gate stall = stallMove(n);
    Gate questions = stop(QUESTION).from(n);
    Gate spread = stop(valueOf(KEY)).to(a);
    restart(b);
    questions.awaitCatch();
    addSpare();
    beforeTheDeaths.run();
    List.of(b, c).forEach(SimNode::destroy);
    var _ = cluster.operator().admin().remove(List.of(b.name(), c.name()));
    List.of(stall, questions, spread).forEach(Gate::lift);
    await(() -> n.behind().stream().anyMatch(it -> it.stage() == Stage.WAITING_FOR_OPERATOR));
    cluster.operator().acceptLoss(List.of(b, c));

    assertThat(saved(client.get(KEY, true, PATIENT, NOTHING)).value()).isEqualTo(value);
  }

  private void fill(String prefix) {
    putMany(prefix, 40, 20);
    put(LAST);
    pass(200);
  }

  private static boolean isKey(byte[] key) {
    return Arrays.equals(key, KEY.getBytes(ISO_8859_1));
  }

  private Gate amongMembers(Predicate<Standing> shown) {
    return stop(Gate.exchange(call -> shown.test(call.standing()))).from(a, b, c).to(a, b, c);
  }

  /** Returns what keeps the move from ending. */
  private Gate copyAFailedWriteOfB(SimNode n) {
    putOnlyOn(b, KEY);
    fill("other");
    return stallMove(n);
  }

  private void emptyB() {
    b.crash();
    dataOf(b).wipe();
    b.start();
  }

  private void assertTheNewcomerUndoesNothing(SimNode n, Gate stall) {
    byte[] later = client.newValue(KEY, 30);
    var append = client.change(KEY, List.of(new Command.Append(later)), PATIENT, NOTHING);
    assertThat(saved(append).found().exists()).isFalse();
    assertThat(placement().phase()).isEqualTo(Phase.COPYING);
    stall.lift();
    awaitPromotion(n);
    pass(500);

    assertEveryPairReads(KEY, "v" + later.length);
  }
}
