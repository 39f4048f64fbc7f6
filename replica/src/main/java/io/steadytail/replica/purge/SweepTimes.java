package io.steadytail.replica.purge;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.steadytail.replica.partition.Partition;

/**
 * The times up to which a partition's expired keys are swept. Its members all have the same, one in
 * each round of repair. So they make the same tombstones at nearly the same moment, and need not
 * list them to each other. Reads don't go by these.
 */
final class SweepTimes {
  /** A prime, since one shard's partition numbers are evenly spaced. */
  private static final int PHASES = 127;

  private final Partition partition;
  private final long periodMillis;
  private final long phaseMillis;

  SweepTimes(Partition partition) {
    this.partition = partition;
    periodMillis = Math.max(1, partition.shard.settings().repairInterval().toMillis());
    phaseMillis = periodMillis * (partition.id % PHASES) / PHASES;
  }

  /** The latest that the members agree has come. */
  long lastMillis() {
    long agreed = agreedMillis();
    return agreed - sinceLast(agreed);
  }

  /** When the next may have come, on the loop's clock. */
  long nextNanos() {
    return partition.shard.now() + MILLISECONDS.toNanos(periodMillis - sinceLast(agreedMillis()));
  }

  private long sinceLast(long millis) {
    return Math.floorMod(millis - phaseMillis, periodMillis);
  }

  /** With no agreement it is the least of all numbers, from which nothing can be taken. */
  private long agreedMillis() {
    return Math.max(0, partition.time.agreedMillis());
  }
}
