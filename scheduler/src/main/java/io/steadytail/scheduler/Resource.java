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

  long in(Cost cost) {
    return switch (this) {
      case READ_OPS -> cost.diskReads();
      case READ_BYTES -> cost.readBytes();
      case WRITE_OPS -> Long.signum(cost.writeBytes());
      case WRITE_BYTES -> cost.writeBytes();
      case NETWORK_BYTES -> cost.networkBytes();
      case CPU_NANOS -> LEAST_SLICE_NANOS;
    };
  }
}
