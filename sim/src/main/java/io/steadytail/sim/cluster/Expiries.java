package io.steadytail.sim.cluster;

import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Life;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Violation;
import io.steadytail.testkit.SimWorld;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Judges expiry by the right time, once all clock faults are known. It tells the checker how soon
 * each value may vanish, and itself checks that none was seen too late or given too long a life.
 */
final class Expiries {
  private static final long ROUNDING_MILLIS = 2;

  private record Tracked(Operation put, Life life, long rightMillisAtStart) {}

  private record Reading(Operation operation, long unixMillis) {}

  private final SimWorld world;
  private final Clocks clocks;
  private final List<Tracked> puts = new ArrayList<>();
  private final List<Reading> seenExpiries = new ArrayList<>();
  private final List<Reading> toldTimes = new ArrayList<>();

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

  void saw(Operation operation, Content found) {
    if (found.exists() && found.expires()) {
      seenExpiries.add(new Reading(operation, found.expiresAtMillis()));
    }
  }

  /** The time that an answer rests on, such as what is left of a life. */
  void wasTold(Operation operation, long nowMillis) {
    toldTimes.add(new Reading(operation, nowMillis));
  }

  void resolve() {
    for (Tracked each : puts) {
      long unixMillis =
          each.life.kind() == Life.Kind.AFTER
              ? each.rightMillisAtStart + clocks.twoLaggedMillis(each.put) + each.life.millis()
              : each.life.millis();
      each.put.mayExpireAt(clocks.twoReachNanos(unixMillis));
    }
    for (Reading seen : seenExpiries) {
      long lateMillis = earliestMillis(seen.operation) - seen.unixMillis;
      require(lateMillis, seen.operation, "ms after its expiry, a value was seen by");
    }
    for (Reading told : toldTimes) {
      require(earliestMillis(told.operation) - told.unixMillis, told.operation, "ms behind was");
      require(told.unixMillis - latestMillis(told.operation), told.operation, "ms ahead was");
    }
    checkLives();
  }

  /** A conditional write's life starts at the time that it is told, which has been checked. */
  private void checkLives() {
    Map<List<String>, Tracked> byValue = new HashMap<>();
    Set<String> changedKeys = new HashSet<>();
    for (Tracked each : puts) {
      if (each.put.value() == null) {
        changedKeys.add(each.put.key());
      } else if (each.life.kind() == Life.Kind.AFTER) {
        byValue.put(valueOf(each.put), each);
      }
    }
    for (Reading seen : seenExpiries) {
      Operation read = seen.operation;
      Tracked given = read.value() == null ? null : byValue.get(valueOf(read));
      if (given != null && given.put.hasEnded() && !changedKeys.contains(read.key())) {
        long startMillis = seen.unixMillis - given.life.millis();
        require(startMillis - latestMillis(given.put), given.put, "ms too long is the life of");
      }
    }
  }

  private static List<String> valueOf(Operation operation) {
    return List.of(operation.key(), Objects.requireNonNull(operation.value()));
  }

  private long earliestMillis(Operation operation) {
    return rightMillis(operation.startNanos()) + clocks.twoLaggedMillis(operation);
  }

  private long latestMillis(Operation operation) {
    return rightMillis(operation.endNanos()) + clocks.ledMillis(operation);
  }

  private static long rightMillis(long nanos) {
    return SimWorld.START_WALL_MILLIS + nanos / 1_000_000;
  }

  private static void require(long excessMillis, Operation operation, String words) {
    if (excessMillis > ROUNDING_MILLIS) {
      throw new Violation(operation.key(), excessMillis + " " + words + " " + operation);
    }
  }
}
