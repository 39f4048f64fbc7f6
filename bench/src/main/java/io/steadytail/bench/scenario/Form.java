package io.steadytail.bench.scenario;

/** How long a scenario runs. */
public enum Form {
  FULL,
  /** A few minutes on the same rig, for tuning and for comparing controls. */
  SHORT,
  /** Seconds, on a small cluster. It judges answers and counters, and no times. */
  CI;

  int pick(int full, int brief, int ci) {
    return this == FULL ? full : this == SHORT ? brief : ci;
  }
}
