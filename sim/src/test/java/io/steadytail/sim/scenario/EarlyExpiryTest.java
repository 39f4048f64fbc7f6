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
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepetitionInfo;

/**
 * No value is read as absent before two clocks have reached its time at once (R7). The nodes keep
 * their default intervals, which a {@link Scene} shortens.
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
  void oneMonotonicClockLeaps() {
    long earlyMillis = 0;
    // What a leap gains depends on how soon the next reading is due, so the lives end between.
    for (int lifeMillis = 2000; lifeMillis < 2200; lifeMillis += 25) {
      earlyMillis = Math.max(earlyMillis, earlyMillis(lifeMillis, 80, this::leapMonotonicClock));
    }

    assertThat(earlyMillis).isZero();
  }

  @Scenario
  void twoClocksAreALittleFastInTurn() {
    a.setClockErrorMillis(8);
    long earlyMillis =
        earlyMillis(
            2000,
            6,
            () -> {
              a.setClockErrorMillis(0);
              b.setClockErrorMillis(8);
            });

    assertThat(earlyMillis).isZero();
  }

  /** Pings are 200 ms apart, so only one that the read brings about can be this quick. */
  @Scenario
  void aReadJustAfterTheExpiryWaitsForNoRoutinePing() {
    for (int lifeMillis = 2000; lifeMillis < 2200; lifeMillis += 25) {
      Operation read = readWithLifeLeft(lifeMillis, -1, NOTHING);
      assertThat(read.value()).isNull();
      assertThat(Duration.ofNanos(read.endNanos() - read.startNanos()))
          .isLessThan(Duration.ofMillis(30));
    }
  }

  private void leapMonotonicClock() {
    a.leap(Duration.ofMillis(150));
    a.setClockErrorMillis(0);
  }

  /** How long before its time the client heard that a value was absent, or else zero. */
  private long earlyMillis(long lifeMillis, long leftMillis, Runnable fault) {
    long expiryMillis = world.wallMillis() + lifeMillis;
    Operation read = readWithLifeLeft(lifeMillis, leftMillis, fault);
    return read.value() == null ? Math.max(0, expiryMillis - world.wallMillis()) : 0;
  }

  /** Puts a value, and reads it right after a fault that comes with so much of its life left. */
  private Operation readWithLifeLeft(long lifeMillis, long leftMillis, Runnable fault) {
    long expiryMillis = world.wallMillis() + lifeMillis;
    finish(client.put(Scene.KEY, 20, new Expiry.At(expiryMillis), PATIENT, NOTHING));
    world.runFor(Duration.ofMillis(expiryMillis - leftMillis - world.wallMillis()));
    fault.run();
    Operation read = client.get(Scene.KEY, true, PATIENT, NOTHING);
    finish(read);
    return read;
  }

  private void finish(Operation operation) {
    world.await(operation::hasEnded);
    assertThat(operation.result()).as("%s", operation).isEqualTo(Operation.Result.OK);
  }
}
