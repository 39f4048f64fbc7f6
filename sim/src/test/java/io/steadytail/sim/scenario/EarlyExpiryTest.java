package io.steadytail.sim.scenario;

import static io.steadytail.sim.scenario.Scene.NOTHING;
import static io.steadytail.sim.scenario.Scene.PATIENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.Expiry;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.ReplicaSettings;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimCluster;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepetitionInfo;

/**
 * Open bugs: a value is read as absent before any two clocks have reached its time (R7). The nodes
 * keep their default intervals. It is no {@link Scene}, whose history must keep every promise.
 */
class EarlyExpiryTest {
  private SimWorld world;
  private SimNode a;
  private SimNode b;
  private SimClient client;

  @BeforeEach
  void found(RepetitionInfo repetition) {
    Blueprint usual = Blueprint.onePartition();
    var cluster =
        new SimCluster(
            repetition.getCurrentRepetition(),
            new Blueprint(
                usual.nodes(),
                usual.maxShards(),
                usual.throughCodecs(),
                usual.cluster(),
                ReplicaSettings.defaults(),
                usual.engine(),
                usual.scheduler()));
    cluster.found();
    world = cluster.world();
    a = cluster.members().get(0);
    b = cluster.members().get(1);
    client = cluster.newClient(CoordinatorSettings.defaults());
    world.await(client::hasMap);
    new Gate(cluster, Request.Read.class::isInstance).to(cluster.members().get(2));
  }

  @Scenario
  void oneMonotonicClockLeaps() throws Exception {
    long earlyMillis = 0;
    // What a leap gains depends on how soon the next reading is due, so the lives end between.
    for (int lifeMillis = 2000; lifeMillis < 2200; lifeMillis += 25) {
      earlyMillis = Math.max(earlyMillis, earlyMillis(lifeMillis, 80, this::leapMonotonicClock));
    }

    expectEarlyByAtMost(200, earlyMillis);
  }

  @Scenario
  void twoClocksAreALittleFastInTurn() throws Exception {
    a.setClockErrorMillis(8);
    long earlyMillis =
        earlyMillis(
            2000,
            6,
            () -> {
              a.setClockErrorMillis(0);
              b.setClockErrorMillis(8);
            });

    expectEarlyByAtMost(10, earlyMillis);
  }

  private void leapMonotonicClock() {
    a.leap(Duration.ofMillis(150));
    a.setClockErrorMillis(0);
  }

  /**
   * Puts a value, and reads it right after a fault that comes with so much of its life left.
   * Returns how long before its time the client heard that it was absent, or else zero.
   */
  private long earlyMillis(long lifeMillis, long leftMillis, Runnable fault) {
    long expiryMillis = world.wallMillis() + lifeMillis;
    finish(client.put(Scene.KEY, 20, new Expiry.At(expiryMillis), PATIENT, NOTHING));
    world.runFor(Duration.ofMillis(expiryMillis - leftMillis - world.wallMillis()));
    fault.run();
    Operation read = client.get(Scene.KEY, true, PATIENT, NOTHING);
    finish(read);
    return read.value() == null ? Math.max(0, expiryMillis - world.wallMillis()) : 0;
  }

  private void finish(Operation operation) {
    world.await(operation::hasEnded);
    assertThat(operation.result()).as("%s", operation).isEqualTo(Operation.Result.OK);
  }

  private static void expectEarlyByAtMost(long statedMillis, long earlyMillis) throws Exception {
    assertThat(earlyMillis).as("the stated limit").isLessThanOrEqualTo(statedMillis);
    String reason = "ms of life that were lost";
    KnownBug.expectFailure(reason, () -> assertThat(earlyMillis).as(reason).isZero());
  }
}
