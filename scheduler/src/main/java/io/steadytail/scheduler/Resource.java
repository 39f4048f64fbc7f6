package io.steadytail.scheduler;

import io.steadytail.core.pace.Cost;
import java.util.List;

/** What the scheduler budgets, each per second and per node. */
public enum Resource {
  READ_OPS,
  READ_BYTES,
  WRITE_OPS,
  WRITE_BYTES,
  NETWORK_BYTES,
  CPU_NANOS;

  static final List<Resource> ALL = List.of(values());
  static final List<Resource> DISK = ALL.subList(0, 4);

  /** A slice's CPU time is charged once it has run. This much is asked for beforehand. */
  private static final long LEAST_SLICE_NANOS = 5_000;

  /** Slices that write less than a block share a commit with the others of their turn. */
  private static final double BLOCK_BYTES = 4096;

  private static final double LEAST_WRITE_OPS = 1.0 / 8;

  double in(Cost cost) {
    return switch (this) {
      case READ_OPS -> cost.diskReads();
      case READ_BYTES -> (double) cost.readBytes();
      case WRITE_OPS ->
          cost.writeBytes() == 0
              ? 0
              : Math.clamp(cost.writeBytes() / BLOCK_BYTES, LEAST_WRITE_OPS, 1);
      case WRITE_BYTES -> (double) cost.writeBytes();
      case NETWORK_BYTES -> (double) cost.networkBytes();
      case CPU_NANOS -> LEAST_SLICE_NANOS;
    };
  }
}
