package io.steadytail.bench.result;

/** The things whose latency is kept apart. */
public enum Kind {
  READ,
  /** A read of the one hot key. */
  HOT_READ,
  /** Several keys read at once. */
  LOOKUP,
  WRITE,
  /** The noise probe's round trip over loopback. */
  PROBE_ECHO,
  /** The noise probe's direct read. */
  PROBE_DISK,
  /** From when a request was due until the generator began it. It is part of every latency. */
  GENERATOR_DELAY
}
