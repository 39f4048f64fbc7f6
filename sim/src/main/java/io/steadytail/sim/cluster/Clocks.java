package io.steadytail.sim.cluster;

import io.steadytail.protocol.quorum.Time;
import io.steadytail.replica.peer.WatchedClock;
import io.steadytail.sim.history.Operation;
import io.steadytail.testkit.SimWorld;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The errors that two nodes' wall clocks have had at once, to work out when a value may expire.
 *
 * <p>Clocks that are wrong one after another excuse nothing. A node that is cut off goes on
 * counting from what it last saw, so an error that two clocks shared counts from then on.
 */
final class Clocks {
  /**
   * Two clocks pass for agreeing if they are within the tolerance and the round trip of a reading.
   * No pause or delay of a seed is this long.
   */
  private static final long UNPROVEN_MILLIS = 10_000;

  /** One clock's jump, and the errors that two clocks then shared. */
  private record Shared(
      long atNanos,
      String node,
      long errorMillis,
      long aheadMillis,
      long unnoticedMillis,
      long behindMillis) {}

  private record Leap(long atNanos, long gainedMillis) {}

  private final Map<String, Long> errors = new TreeMap<>();
  private final Set<String> everAhead = new HashSet<>();
  private final Set<String> everBehind = new HashSet<>();
  private final List<Shared> shared = new ArrayList<>();
  private final Map<String, Long> gains = new TreeMap<>();
  private final List<Leap> leaps = new ArrayList<>();

  /**
   * A node counts on from its peers' readings by its monotonic clock. A leap of that one therefore
   * makes it a fast clock, even while its wall clock is behind or has been put right.
   */
  void leapt(String node, long atNanos, long millis) {
    leaps.add(new Leap(atNanos, gains.merge(node, millis, Long::sum)));
  }

  void jumped(String node, long atNanos, long errorMillis) {
    errors.put(node, errorMillis);
    if (errorMillis != 0) {
      (errorMillis > 0 ? everAhead : everBehind).add(node);
    }
    List<Long> sorted = errors.values().stream().sorted().toList();
    if (sorted.size() >= 2) {
      shared.add(
          new Shared(
              atNanos,
              node,
              errorMillis,
              sorted.get(sorted.size() - 2),
              unnoticedMillis(everAhead),
              sorted.get(1) - unnoticedMillis(everBehind)));
    }
  }

  /** The first moment at which two nodes' clocks can have reached a Unix time. */
  long twoReachNanos(long unixMillis) {
    long earliest = Operation.NEVER;
    for (Shared each : shared) {
      long dueNanos = (unixMillis - each.aheadMillis - SimWorld.START_WALL_MILLIS) * 1_000_000;
      earliest = Math.min(earliest, Math.max(each.atNanos, dueNanos));
    }
    return earliest;
  }

  /**
   * The furthest behind that two clocks have been by the end of a put, as zero or less. It reads
   * two clocks at different moments, so errors within its span count as shared, as far as replicas
   * can't tell.
   */
  long twoLaggedMillis(Operation put) {
    Map<String, Long> worst = new TreeMap<>();
    long lagMillis = 0;
    for (Shared each : shared) {
      if (each.atNanos < put.startNanos()) {
        worst.put(each.node, each.errorMillis);
      } else if (each.atNanos <= put.lastClockNanos()) {
        worst.merge(each.node, each.errorMillis, Math::min);
      } else {
        break;
      }
      lagMillis = Math.min(lagMillis, each.behindMillis);
    }
    long inTurnMillis = worst.values().stream().sorted().skip(1).findFirst().orElse(0L);
    return Math.min(lagMillis, Math.max(inTurnMillis, lagMillis - Time.TOLERANCE_MILLIS));
  }

  /** The furthest ahead that a time which the replicas gave to an operation can be. */
  long ledMillis(Operation operation) {
    long twoMillis = 0;
    long oneMillis = 0;
    for (Shared each : shared) {
      if (each.atNanos <= operation.endNanos()) {
        twoMillis = Math.max(twoMillis, each.aheadMillis + each.unnoticedMillis);
        oneMillis = Math.max(oneMillis, each.errorMillis);
      }
    }
    for (Leap each : leaps) {
      if (each.atNanos <= operation.endNanos()) {
        oneMillis = Math.max(oneMillis, each.gainedMillis);
      }
    }
    long spanMillis = (operation.endNanos() - operation.startNanos()) / 1_000_000;
    long unprovenMillis =
        Time.TOLERANCE_MILLIS + spanMillis + (everAhead.size() < 2 ? 0 : UNPROVEN_MILLIS);
    return Math.max(twoMillis, Math.min(oneMillis, twoMillis + unprovenMillis));
  }

  /** A step too small to pass for a jump can join forces with another clock's past error. */
  private static long unnoticedMillis(Set<String> everWrong) {
    return everWrong.size() < 2 ? 0 : WatchedClock.LEAST_JUMP_MILLIS;
  }
}
