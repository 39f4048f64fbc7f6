package io.steadytail.client;

import static io.steadytail.client.Rig.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.quorum.Request;
import io.steadytail.testkit.KnownBug;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What sixty shared machines were like: round trips of 20 ms with a p99 over 200, and hosts that
 * withhold a fifth of each core. The nodes have time to spare. See journal/served-rate-window.md.
 */
class NoisyFleetTest {
  private static final int CALLS_A_SECOND = 12_000;

  /** Apart from the packets' own, so that the spells are the same whatever the clients send. */
  private final Random random = new Random(1);

  private final Random packets = new Random(2);
  private final Map<String, Long> linkNanos = new HashMap<>();

  @ParameterizedTest
  @ValueSource(ints = {48, 256})
  void noCallFails(int clients) {
    assertThat(failures(clients, false)).as("failed calls").isZero();
  }

  /** An open bug: every call then meets every slow spell, and its steps come near the horizon. */
  @ParameterizedTest
  @ValueSource(ints = {48, 256})
  void noCallFailsWithAZoneDead(int clients) throws Exception {
    int failed = failures(clients, true);

    assertThat(failed).isLessThan(100);
    KnownBug.expectFailure("failed calls", () -> assertThat(failed).as("failed calls").isZero());
  }

  private int failures(int clients, boolean aZoneIsDead) {
    Crowd crowd = new Crowd(clients);
    keepChangingTheLinks(crowd.rig);
    crowd.rig.network.addFilter(
        (_, to, message, release) -> {
          if (message instanceof Request) {
            long usualNanos = linkNanos.get(to.host());
            crowd.rig.world.schedule(usualNanos / 2 + packets.nextLong(usualNanos), release);
          }
          return !(message instanceof Request);
        });
    for (ScriptedReplica node : crowd.rig.voters()) {
      node.nanosPerRequest = 35_000;
      keepWithholdingItsCore(crowd.rig, node);
    }
    crowd.offer(CALLS_A_SECOND, 1, crowd::readOrPut);
    int failed = crowd.refused + crowd.uncertain;
    if (aZoneIsDead) {
      crowd.rig.kill(3);
    }
    crowd.offer(CALLS_A_SECOND, 4, crowd::readOrPut);
    crowd.rig.world.runFor(Duration.ofSeconds(1));
    return failed + crowd.refused + crowd.uncertain;
  }

  /** A node's link is slow in spells, as when the process that carries its packets is starved. */
  private void keepChangingTheLinks(Rig rig) {
    for (int node = 1; node <= 3; node++) {
      long millis = random.nextInt(4) == 0 ? random.nextInt(100, 200) : random.nextInt(10, 30);
      linkNanos.put(Rig.host(node), millis * MILLI);
    }
    rig.world.schedule(500 * MILLI, () -> keepChangingTheLinks(rig));
  }

  private void keepWithholdingItsCore(Rig rig, ScriptedReplica node) {
    long nanos = random.nextInt(120) * MILLI;
    node.standStill(nanos);
    rig.world.schedule(
        nanos + random.nextInt(480) * MILLI, () -> keepWithholdingItsCore(rig, node));
  }
}
