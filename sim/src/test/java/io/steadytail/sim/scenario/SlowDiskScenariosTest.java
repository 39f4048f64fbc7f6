package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Held;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Result;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** A's disk hangs, and B then stops in order. It leaves C its vote on reads, which A seconds. */
class SlowDiskScenariosTest extends Scene {
  private static final Predicate<Message> FAREWELLS = Gate.body(Body.Farewell.class);
  private static final Duration SHORT = Duration.ofMillis(120);

  @Scenario
  void readsGoOnWhileOneDiskHangsAndAnotherNodeStops() {
    String value = put(KEY);
    leaveOutA();
    assertThat(objectionsToStopping(b)).isNotEmpty();
    stopB();

    assertThat(tryRead(a, c, KEY).value()).isEqualTo(value);

    b.start();
    assertThat(read(b, c, KEY)).isEqualTo(value);
    dataOf(a).hang(false);
  }

  @Scenario
  void theyShowWhatTheSlowNodeHasMissed() {
    put(KEY);
    put("deleted");
    leaveOutA();
    String value = put(KEY);
    delete("deleted");
    saved(client.put("brief", 20, Expiry.after(Duration.ofSeconds(1)), PATIENT, NOTHING));
    stopB();
    pass(1500);

    assertThat(read(a, c, KEY)).isEqualTo(value);
    assertThat(read(a, c, "deleted")).isNull();
    assertThat(read(a, c, "brief")).isNull();
  }

  @Scenario
  void noReadOfABusyKeyFailsFromTheStopToTheReturn() {
    leaveOutA();
    List<Operation> reads = new ArrayList<>();

    b.stop();
    readAndWriteUntil(() -> !b.isRunning(), reads);
    int atTheStop = reads.size();
    readAndWriteUntil(() -> reads.size() > atTheStop + 300, reads);
    b.start();
    readAndWriteUntil(b::isWhole, reads);

    await(() -> reads.stream().allMatch(Operation::hasEnded));
    assertThat(reads).filteredOn(read -> read.result() != Result.OK).isEmpty();
  }

  @Scenario
  void aVoteByProxyNeedsItsSecond() {
    put(KEY);
    leaveOutA();
    stopB();

    assertRefused(tryRead(c, c, KEY));
  }

  @Scenario
  void aWriteThatCameAfterTheLastPullIsNotReadByProxy() {
    Gate late = holdAFailedWriteOnItsWayToC();
    Gate farewell = stop(FAREWELLS);
    b.stop();
    farewell.awaitCatch();

    late.deliver();
    pass(10);
    farewell.deliver();
    await(() -> !b.isRunning());

    assertOnlyTheWrittenKeyIsRefused();
  }

  @Scenario
  void aWriteThatCameAfterTheFarewellIsNotReadByProxy() {
    Gate late = holdAFailedWriteOnItsWayToC();
    stopB();

    late.deliver();
    pass(10);

    assertOnlyTheWrittenKeyIsRefused();
  }

  @Scenario
  void theProxyEndsBeforeThePartnerIsWholeAndALateFarewellRenewsNothing() {
    put(KEY);
    leaveOutA();
    Gate first = stop(FAREWELLS);
    b.leaveAndLinger();
    first.awaitCatch().lift();
    assertThat(read(a, c, KEY)).isNotNull();
    restart(b);
    awaitWhole(b);

    first.deliver();
    pass(10);

    assertRefused(tryRead(a, c, KEY));
  }

  /** C may only be cut off, and would go on answering with A while B wrote with its successor. */
  @Scenario
  void aNodeThatHasGivenItsProxyLetsInNoSuccessorOfTheHolder() {
    put(KEY);
    leaveOutA();
    Gate farewell = stop(FAREWELLS);
    b.leaveAndLinger();
    farewell.awaitCatch().deliver();
    pass(10);

    wipeShards(c);
    awaitVoteOrDemand(c);

    assertThat(c.isWhole()).isFalse();
    b.crash();
    b.start();
    dataOf(a).hang(false);
    assertWaitsAndVouchFor(b, c);
  }

  @Scenario
  void aThirdThatKnowsOfALaterTermSecondsNoReplacedHolder() {
    SimClient reader = readByProxyAndFreezeC();
    stop(Gate.body(Body.PageRequest.class)).from(a);
    replaceCAndWrite();

    assertThat(rolesInARefusedRead(reader))
        .contains(Held.Role.PROXY)
        .doesNotContain(Held.Role.SECONDER);
  }

  @Scenario
  void aSecondUnderALaterFenceDoesNotCountForAReplacedHolder() {
    SimClient reader = readByProxyAndFreezeC();
    replaceCAndWrite();
    awaitWhole(a, b, c);
    leaveOutA();

    assertThat(rolesInARefusedRead(reader)).contains(Held.Role.PROXY, Held.Role.SECONDER);
    dataOf(a).hang(false);
  }

  /** The clone has the original's disk and number, and only A could tell it from a restart. */
  @Scenario
  void aCloneOfTheHolderTakesNoWriteWhileTheOriginalReadsByProxy() {
    SimClient reader = readByProxy();
    Gate apart =
        stop(message -> !(message instanceof Request || message instanceof Reply)).across(a);
    List<Snapshot> disks = c.disks().stream().map(SimDisk::snapshot).toList();
    c.freezeAsTwin();
    cluster.allowForks();
    for (int disk = 0; disk < disks.size(); disk++) {
      c.disks().get(disk).rollBack(disks.get(disk));
    }
    b.start();
    c.start();
    await(() -> b.hasStarted() && c.hasStarted());
    client = newClient();
    Operation write = finish(client.put(KEY, 20, Expiry.NEVER, Duration.ofSeconds(2), NOTHING));

    Gate deaf =
        stop(message -> !(message instanceof Request || message instanceof Reply)).across(c);
    stop(Request.class).from(reader).to(b);
    c.thawTwin();
    reader.loop().resume();
    saved(reader.get(KEY, true, Duration.ofSeconds(1), NOTHING));
    c.killTwin();
    cluster.history().check();
    assertRefused(write);

    List.of(apart, deaf).forEach(Gate::lift);
    dataOf(a).hang(false);
    awaitWhole(a, b, c);
  }

  /** Returns a client that keeps its connection to the first C. */
  private SimClient readByProxyAndFreezeC() {
    SimClient reader = readByProxy();
    c.freezeAsTwin();
    cluster.network().reset(c.name(), a.name());
    return reader;
  }

  private SimClient readByProxy() {
    put(KEY);
    leaveOutA();
    stopB();
    SimClient reader = newClient();
    saved(reader.get(KEY, true, PATIENT, NOTHING));
    reader.loop().pause();
    return reader;
  }

  private void replaceCAndWrite() {
    dataOf(a).hang(false);
    b.start();
    c.start();
    assertWaitsAndVouchFor(b, c);
    client = newClient();
    await(cluster.operator()::isIdle);
    put(KEY);
  }

  /** The first C thaws, and hears from no node. The reader reaches only it and A. */
  private List<Held.Role> rolesInARefusedRead(SimClient reader) {
    stop(message -> !(message instanceof Request || message instanceof Reply)).across(c);
    stop(Request.class).from(reader).to(b);
    List<Held.Role> roles = new ArrayList<>();
    cluster
        .network()
        .addFilter(
            (_, _, message, _) -> {
              if (message instanceof Held held) {
                roles.add(held.role());
              }
              return true;
            });
    c.thawTwin();
    reader.loop().resume();

    assertRefused(finish(reader.get(KEY, true, Duration.ofSeconds(1), NOTHING)));
    c.killTwin();
    return roles;
  }

  private void leaveOutA() {
    dataOf(a).hang(true);
    put("other");
    awaitSeal(b, c);
  }

  private void stopB() {
    b.stop();
    await(() -> !b.isRunning());
  }

  private void readAndWriteUntil(BooleanSupplier end, List<Operation> reads) {
    while (!end.getAsBoolean()) {
      client.put(KEY + reads.size() % 50, 20, Expiry.NEVER, SHORT, NOTHING);
      reads.add(client.get(KEY + reads.size() % 50, true, SHORT, NOTHING));
      pass(1);
    }
  }

  private Gate holdAFailedWriteOnItsWayToC() {
    leaveOutA();
    stop(Request.Write.class).to(a, b);
    Gate late = stop(Request.Write.class).to(c);
    startPut(client, KEY);
    late.awaitCatch();
    return late;
  }

  /** Were C's disk lost now, the value would be gone after it had been read. */
  private void assertOnlyTheWrittenKeyIsRefused() {
    assertThat(valueOn(c, KEY)).isNotNull();
    assertRefused(tryRead(a, c, KEY));
    assertThat(read(a, c, "other")).isNotNull();
  }
}
