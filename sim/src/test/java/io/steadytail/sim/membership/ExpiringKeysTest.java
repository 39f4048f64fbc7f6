package io.steadytail.sim.membership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.cluster.ClusterSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Requests at an expiry are served while two nodes hear each other's right clocks. */
class ExpiringKeysTest {
  private static final byte[] HOT = "hot".getBytes(UTF_8);
  private static final Duration MANY_ROUND_TRIPS = Duration.ofMillis(250);

  private final Datacentre centre =
      Datacentre.of(1, 3, ClusterSettings.defaults().withPartitions(1));
  private final Caller caller = new Caller(centre);
  private Expiry life = new Expiry.After(60_000);

  /** The cut node answers quickly, but can't prove that the time has come. */
  @Test
  void anExpiredKeyIsDeletedWhileOneNodeIsCutFromItsPeers() {
    deleteExpiredKeys(() -> {});

    Machine cut = centre.node(2);
    deleteExpiredKeys(
        () -> centre.allBut(cut).forEach(peer -> centre.network.cut(cut.host, peer.host)));
  }

  /** By the time that one value's expiry is proven, the read finds the next value. */
  @Test
  void aKeyIsReadWhileItIsOftenWrittenWithAVeryShortLife() {
    centre.machines.forEach(machine -> machine.shardDisk.latency(500_000, 1_000_000));
    for (int i = 0; i < 4; i++) {
      caller.loop.schedule(i * 1_000_000L, new Writer()::put);
    }
    readTheHotKey();

    life = new Expiry.After(1);

    readTheHotKey();
  }

  /** The fault comes just before the first expiry. Each key is deleted 0.1 s after its own. */
  private void deleteExpiredKeys(Runnable fault) {
    int keys = 20;
    long firstMillis = centre.world.wallMillis() + 3000;
    for (int i = 0; i < keys; i++) {
      byte[] key = ("key" + i).getBytes(UTF_8);
      var expiry = new Expiry.At(firstMillis + 50L * i);
      caller.<Boolean>call(
          outcome -> caller.store.put(key, key, expiry, caller.deadline(), outcome));
    }
    centre.world.await(() -> centre.world.wallMillis() >= firstMillis - 100);
    fault.run();
    for (int i = 0; i < keys; i++) {
      byte[] key = ("key" + i).getBytes(UTF_8);
      long waitMillis = firstMillis + 50L * i + 100 - centre.world.wallMillis();
      centre.world.runFor(Duration.ofMillis(Math.max(0, waitMillis)));
      Boolean existed =
          caller.call(outcome -> caller.store.delete(key, caller.deadline(), outcome));
      assertThat(existed).isFalse();
    }
  }

  private void readTheHotKey() {
    for (int i = 0; i < 30; i++) {
      caller.<Found>call(
          outcome -> caller.store.read(HOT, true, caller.deadline(MANY_ROUND_TRIPS), outcome));
      centre.world.runFor(Duration.ofMillis(30));
    }
  }

  /** Puts the hot key again as soon as its last put is saved. */
  private final class Writer implements Outcome<Boolean> {
    void put() {
      caller.store.put(HOT, HOT, life, caller.deadline(), this);
    }

    @Override
    public void succeeded(Boolean existed) {
      caller.loop.execute(this::put);
    }

    @Override
    public void failed(Failure failure, String reason) {
      throw new IllegalStateException("a write failed: " + reason);
    }
  }
}
