package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.engine.Trouble;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.KnownBug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** What was under way as the disks filled must not keep a key from being read or deleted. */
class FullDiskScenariosTest extends RoundScene {
  @BothWays
  @RepeatedTest(10)
  void aReadWritesBackToAFullDisk() {
    put(KEY);
    stopRepair();
    String newer = putOnlyOn(a, KEY);
    fillEveryDisk();

    assertThat(saved(tryRead(a, b, KEY)).value()).isEqualTo(newer);
  }

  @BothWays
  @RepeatedTest(10)
  void aDeleteIsRepairedThoughAValueAheadOfItFindsNoRoom() {
    put(KEY);
    Gate repair = stopRepair();
    Gate missed = stop(Request.Write.class).to(c);
    putMany("no room", 40, 2000);
    delete(KEY);
    missed.lift();
    fillEveryDisk();
    assertThat(valueOn(c, KEY)).isNotNull();
    repair.lift();
    await(() -> valueOn(c, KEY) == null);

    assertThat(valueOn(c, "no room0")).isNull();
  }

  @Scenario
  void aRoundThatPinnedAKeyIsClosedOnFullDisks() {
    saved(client.put(KEY, 20, new Expiry.After(8000), PATIENT, NOTHING));
    Gate lost = stop(PROPOSAL);
    Write append = startAppend(a);
    lost.awaitCatch();
    append.client().crash();
    fillEveryDisk();
    lost.lift();
    pass(10_000);

    assertThat(saved(tryRead(b, c, KEY)).value()).isNull();
    delete(KEY);
  }

  @Scenario
  void aRoundThatWasChosenIsCommittedOnFullDisks() {
    Gate proposals = stop(PROPOSAL);
    Write append = startAppend(a);
    proposals.awaitCatch();
    Gate lost = stop(VOTED);
    proposals.deliver();
    lost.awaitCatch();
    append.client().crash();
    Gate rounds = stop(PREPARE);
    fillEveryDisk();
    assertThat(valueOn(c, KEY)).isNull();
    lost.lift();
    rounds.lift();
    pass(10_000);

    assertThat(lengthRead(b, c)).isEqualTo(append.bytes());
  }

  /** So are disks that the store itself has filled. */
  @BothWays
  @RepeatedTest(10)
  void aReadWritesBackALargeValueToDisksThatAreTooFullToLogIt() {
    putLargeOnlyOnA();
    for (SimNode node : List.of(b, c)) {
      dataOf(node).capacity(dataOf(node).usedBytes() + 600_000);
    }
    pass(2000);

    saved(tryRead(a, b, KEY));
    assertThat(entryOn(b, KEY).version()).isEqualTo(entryOn(a, KEY).version());
  }

  /** An open bug: with the third out of reach, only a second copy makes either answer safe. */
  @BothWays
  @RepeatedTest(10)
  void aReadOfALargeValueThatOneFullDiskAloneHoldsIsAnswered() throws Exception {
    putLargeOnlyOnA();
    fillEveryDisk();

    KnownBug.expectFailure("the deadline passed", () -> saved(tryRead(a, b, KEY)));

    assertThat(b.count(Event.SETTLES)).as("requests to make the second copy").isPositive();
    assertThat(valueOn(b, KEY)).isNotEqualTo(valueOn(a, KEY));
    dataOf(b).heal();
    await(() -> b.storeOf(0).trouble() == Trouble.NONE);
    assertThat(saved(tryRead(a, b, KEY)).value()).as("with room on B").isEqualTo(valueOn(a, KEY));
  }

  private void putLargeOnlyOnA() {
    put(KEY);
    stopRepair();
    Gate lost = stop(Request.Write.class).to(b, c);
    finish(client.put(KEY, 200_000, Expiry.NEVER, Duration.ofMillis(300), NOTHING));
    lost.lift();
    assertThat(entryOn(a, KEY).valueBytes()).isGreaterThanOrEqualTo(200_000);
  }

  @BothWays
  @RepeatedTest(10)
  void fullDisksTakeAConditionalDelete() {
    saved(client.put(KEY, 20, new Expiry.After(600_000), PATIENT, NOTHING));
    put("endless");
    fillEveryDisk();

    for (String key : List.of(KEY, "endless")) {
      saved(client.change(key, List.of(new Command.Delete(null, true)), PATIENT, NOTHING));
      assertThat(saved(client.get(key, true, PATIENT, NOTHING)).value()).isNull();
    }
  }

  private void fillEveryDisk() {
    List<SimNode> nodes = List.of(a, b, c);
    nodes.forEach(node -> dataOf(node).capacity(0));
    await(() -> nodes.stream().allMatch(node -> node.storeOf(0).trouble() == Trouble.DISK_FULL));
    pass(2000);
  }
}
