package io.steadytail.sim.run;

import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.Expiry;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Clients that race on a few hot keys and visit many cold ones. Hot keys find races between
 * operations. Cold keys keep a lost write or a returned value in view until somebody reads it.
 */
final class Workload {
  private static final int SESSIONS_PER_CLIENT = 2;
  private static final int PUTS_IN_A_BURST = 11;

  private final SimCluster cluster;
  private final Dice dice;
  private final List<SimClient> clients = new ArrayList<>();
  private final int hotKeys;
  private final int coldKeys;
  private final int readPercent;
  private final int deleteOneIn;
  private final int expiringOneIn;
  private final int largestValueBytes;
  private final double longestThinkMillis;
  private final @Nullable ConditionalWork conditional;
  private boolean stopped;

  Workload(SimCluster cluster, Dice dice, boolean withConditional) {
    this.cluster = cluster;
    this.dice = dice;
    hotKeys = dice.between(1, 3);
    coldKeys = dice.pick(List.of(4, 16, 48));
    readPercent = dice.pick(List.of(30, 60, 80));
    deleteOneIn = dice.pick(List.of(2, 3, 10));
    expiringOneIn = dice.pick(List.of(2, 8, Integer.MAX_VALUE));
    largestValueBytes = dice.pick(List.of(50, 600, 600, 6000, 6000, 40_000));
    longestThinkMillis = dice.pick(List.of(100, 200, 400));
    conditional =
        withConditional
            ? new ConditionalWork(cluster, dice, this::expiry, this::valueBytes, () -> stopped)
            : null;
    for (int i = dice.between(2, 4); i > 0; i--) {
      startClient();
    }
  }

  List<SimClient> clients() {
    return clients;
  }

  /** Crashes a client, and starts another in its place. */
  void replace(SimClient client) {
    client.crash();
    clients.remove(client);
    startClient();
  }

  boolean isConditional() {
    return conditional != null;
  }

  void stop() {
    stopped = true;
  }

  private void startClient() {
    CoordinatorSettings settings = CoordinatorSettings.defaults();
    if (dice.oneIn(2)) {
      settings =
          settings
              .withChoice(dice.pick(List.of(CoordinatorSettings.Choice.values())))
              .withKeyAffinity(dice.oneIn(2))
              .withHedging(dice.pick(List.of(CoordinatorSettings.Hedging.values())));
    }
    SimClient client = cluster.newClient(settings, !isConditional() || !dice.oneIn(4));
    if (dice.oneIn(2)) {
      client.loop().setClockErrorMillis(ClockFaults.anyErrorMillis(dice));
      cluster.coverage().count("client: started with a wrong clock");
    }
    clients.add(client);
    for (int i = 0; i < SESSIONS_PER_CLIENT; i++) {
      think(client);
    }
  }

  private void think(SimClient client) {
    client.loop().schedule(dice.millis(0.1, longestThinkMillis).toNanos(), () -> act(client));
  }

  private void act(SimClient client) {
    if (stopped) {
      return;
    }
    ConditionalWork mixed = conditional == null || dice.oneIn(5) ? null : conditional;
    String key = mixed == null ? plainKey() : mixed.key();
    Duration timeout = dice.millis(5, 1000);
    Runnable then = () -> think(client);
    if (mixed != null && !mixed.isPlain(key)) {
      mixed.change(client, key, timeout, then);
    } else if (dice.oneIn(60)) {
      client.scan(dice.between(2, 30), timeout, _ -> then.run());
    } else if (mixed == null && dice.oneIn(100)) {
      burst(client, key, timeout, then);
    } else if (dice.between(1, 100) <= readPercent) {
      client.get(key, !dice.oneIn(5), timeout, then);
    } else if (dice.oneIn(deleteOneIn)) {
      client.delete(key, timeout, then);
    } else {
      client.put(key, valueBytes(), expiry(), timeout, then);
    }
  }

  private String plainKey() {
    return dice.oneIn(2) ? "hot" + dice.between(1, hotKeys) : "cold" + dice.between(1, coldKeys);
  }

  private int valueBytes() {
    return (int) dice.spread(1, largestValueBytes) - 1;
  }

  /** More puts of one key at once than a coordinator sends, so that some are shared. */
  private void burst(SimClient client, String key, Duration timeout, Runnable then) {
    cluster.coverage().count("client: bursts of puts");
    for (int i = 1; i < PUTS_IN_A_BURST; i++) {
      client.put(key, 20, Expiry.NEVER, timeout, () -> {});
    }
    client.put(key, 20, expiry(), timeout, then);
  }

  private Expiry expiry() {
    if (!dice.oneIn(expiringOneIn)) {
      return Expiry.NEVER;
    }
    // One that outlives the run may vanish only if two clocks are far ahead.
    long millis = dice.oneIn(4) ? Duration.ofHours(12).toMillis() : dice.spread(1, 1500);
    return dice.oneIn(2)
        ? new Expiry.After(millis)
        : new Expiry.At(cluster.world().wallMillis() + millis);
  }
}
