package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.map.MapDelta;
import io.steadytail.protocol.map.Placement.Phase;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** A read waits for no save of its partition's state (R2). It asks for no value, so for no disk. */
class StalledSaveScenariosTest extends Scene {
  private SimClient reader;

  @BeforeEach
  void startAReader() {
    reader = newClient();
  }

  @Scenario
  void readsGoOnWhileNoDiskCanSaveThatAMoveHasBegun() {
    put(KEY);
    SimNode spare = cluster.addNode();
    await(() -> cluster.map().named(spare.name()) != null);
    await(spare::hasStarted); // Nodes that can save no spare map confirm no new disk.
    stall(a, b, c);
    cluster.operator().remove(c);
    await(() -> placement().phase() == Phase.COPYING);
    await(() -> List.of(a, b, c).stream().allMatch(n -> n.mapVersion() == cluster.map().version()));
    pass(5);

    assertReadsAtOnce(true);
  }

  @Scenario
  void norThatAWriteHasRaisedTheCeiling() {
    stall(a, b, c);
    Operation first = startPut(client, "other");
    pass(20);

    assertReadsAtOnce(false);
    assertThat(first.hasEnded()).isFalse();
  }

  @Scenario
  void norWhileOneOfTheLastTwoCannotSaveTheOthersFence() {
    put(KEY);
    Gate news = stop(Gate.exchange(call -> call.standing().fence().excludesSomeone())).from(a);
    pass(100);
    stall(b);
    c.crash();
    news.awaitCatch();
    news.deliver();
    pass(5);

    assertReadsAtOnce(true);
    assertThat(b.isSealed()).isFalse();
  }

  @Scenario
  void aVoteFromBeforeAWipeDoesNotCombineWithOneDuringALaterSave() {
    String old = put(KEY);
    stop(MapDelta.class).to(reader);
    stopRepair();
    stop(Request.class).from(reader).to(c);
    Gate question = stop(Request.class).from(reader).to(b);
    Gate forC = stop(Request.Write.class).to(c);
    Gate forB = stop(Request.Write.class).to(b);
    String next = startPut(client, KEY).value();
    await(() -> next.equals(valueOn(a, KEY)));
    Gate vote = stop(Reply.Held.class).to(reader);
    Operation read = reader.get(KEY, true, PATIENT, NOTHING);
    vote.awaitCatch().deliver();
    pass(20);
    stop(Request.class).from(reader).to(a);
    forC.to(a, c);
    wipe(a);
    awaitWhole(a);
    forB.lift();
    await(() -> next.equals(valueOn(b, KEY)));

    stall(b);
    // The first write after a start raises the ceiling.
    startPut(client, "other");
    pass(20);
    question.deliver();
    pass(300);

    assertThat(read(a, c, KEY)).isEqualTo(old);
    assertThat(read.hasEnded()).isFalse();
  }

  private void stall(SimNode... nodes) {
    List.of(nodes).forEach(node -> dataOf(node).hang(true));
  }

  private void assertReadsAtOnce(boolean exists) {
    Operation read = saved(reader.get(KEY, false, Duration.ofMillis(30), NOTHING));
    assertThat(read.found().exists()).isEqualTo(exists);
  }
}
