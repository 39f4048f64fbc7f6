package io.steadytail.scheduler;

import java.util.List;

/** The foreground latencies that the scheduler watches. */
public enum Wait {
  /** How late a shard's loop ran a timer. */
  LOOP_LAG(1_500_000),
  DISK_READ(2_000_000),
  DISK_WRITE(5_000_000),
  /** The high percentile that a coordinator reported. */
  CLIENT_TAIL(3_000_000);

  static final List<Wait> ALL = List.of(values());

  /** Anything shorter is harmless, however fast the machine is at rest. */
  final long harmlessNanos;

  Wait(long harmlessNanos) {
    this.harmlessNanos = harmlessNanos;
  }
}
