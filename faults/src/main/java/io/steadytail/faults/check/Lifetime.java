package io.steadytail.faults.check;

import io.steadytail.faults.history.Op;

/** When a put's value may expire. The replicas' clocks decide, so both bounds have some slack. */
final class Lifetime {
  private static final long SLACK_NANOS = 250_000_000;

  private Lifetime() {}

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
