package io.steadytail.sim.cluster;

import io.steadytail.protocol.change.Life;
import io.steadytail.sim.history.Operation;
import io.steadytail.testkit.SimWorld;
import java.util.ArrayList;
import java.util.List;

/** Tells the checker how soon each expiring put may vanish, once all clock faults are known. */
final class Expiries {
  private record Tracked(Operation put, Life life, long rightMillisAtStart) {}

  private final SimWorld world;
  private final Clocks clocks;
  private final List<Tracked> puts = new ArrayList<>();

  Expiries(SimWorld world, Clocks clocks) {
    this.world = world;
    this.clocks = clocks;
  }

  void track(Operation put, Life life) {
    switch (life.kind()) {
      case KEEP, ENDLESS -> {
        return;
      }
      case AFTER -> put.remark("lives for " + life.millis() + " ms");
      case AT -> put.remark("expires at " + (life.millis() - SimWorld.START_WALL_MILLIS) + " ms");
    }
    puts.add(new Tracked(put, life, world.wallMillis()));
  }

  void resolve() {
    for (Tracked each : puts) {
      long unixMillis =
          each.life.kind() == Life.Kind.AFTER
              ? each.rightMillisAtStart + clocks.twoLaggedMillis(each.put) + each.life.millis()
              : each.life.millis();
      each.put.mayExpireAt(clocks.twoReachNanos(unixMillis));
    }
  }
}
