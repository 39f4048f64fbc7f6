package io.steadytail.faults.check;

import io.steadytail.faults.history.Call;
import io.steadytail.faults.history.Op;

/** When a value may expire. The replicas' clocks decide, so both bounds have some slack. */
record Lifetime(long earliestEnd, long latestEnd) {
  private static final long SLACK_NANOS = 250_000_000;

  /** A call of unknown outcome may start its life at any later time. */
  static Lifetime of(Call call, long ttlMillis) {
    long nanos = ttlMillis * 1_000_000;
    return new Lifetime(
        call.start() + nanos - SLACK_NANOS,
        call.ok() ? call.end() + nanos + SLACK_NANOS : Long.MAX_VALUE);
  }

  static long earliestEnd(Op put) {
    return put.ttlMillis() == 0
        ? Long.MAX_VALUE
        : put.start() + put.ttlMillis() * 1_000_000 - SLACK_NANOS;
  }

  static long latestEnd(Op put) {
    return put.ttlMillis() == 0
        ? Long.MAX_VALUE
        : put.end() + put.ttlMillis() * 1_000_000 + SLACK_NANOS;
  }
}
