package io.steadytail.scheduler;

import io.steadytail.core.pace.Work;

/** The pace that each kind of work gets however the foreground fares. Debt raises it. */
final class Floors {
  /** What work with no debt gets, so that nothing starves. */
  private static final double TRICKLE = 0.04;

  /** Cleaning at full urgency may move this many bytes for each byte that clients write. */
  private static final double CLEANING_PER_BYTE = 3;

  /** Preparing the log writes each byte once more, and flushing adds a little. */
  private static final double UPKEEP_PER_BYTE = 1.5;

  private Floors() {}

  /** The floor at full urgency: it restores 1 GB a minute from five peers. */
  static double fullFloor(Resource resource, int shards) {
    return switch (resource) {
      case READ_OPS -> 5_000;
      case WRITE_OPS -> 2_000;
      case WRITE_BYTES -> 24e6;
      case READ_BYTES, NETWORK_BYTES -> 28e6;
      case CPU_NANOS -> 0.25e9 * shards;
    };
  }

  /**
   * @param ingestBytes what clients write in a second, which the work that follows it must match
   */
  static double of(
      Work work,
      Resource resource,
      double urgency,
      double ingestBytes,
      double ceiling,
      int shards) {
    double full = fullFloor(resource, shards);
    double base = full * (TRICKLE + (1 - TRICKLE) * urgency * Math.sqrt(urgency));
    double ingest =
        resource == Resource.READ_BYTES || resource == Resource.WRITE_BYTES ? ingestBytes : 0;
    double squared = urgency * urgency;
    return switch (work) {
      case FOREGROUND -> Math.max(base, full / 2) + UPKEEP_PER_BYTE * ingest;
      // When writes are refused for debt, holding cleaning at its floor must not slow it.
      case COMPACTION ->
          Math.max(
              Math.max(base, urgency * CLEANING_PER_BYTE * ingest), squared * squared * ceiling);
      case REPAIR, REBALANCE, SCRUB -> base;
    };
  }
}
