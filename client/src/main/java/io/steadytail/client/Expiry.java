package io.steadytail.client;

import java.time.Duration;
import java.time.Instant;

/** When a written value stops existing. The replicas' clocks decide, not the caller's. */
public sealed interface Expiry {
  Expiry NEVER = new Never();

  static Expiry after(Duration life) {
    return new After(life.toMillis());
  }

  static Expiry at(Instant time) {
    return new At(time.toEpochMilli());
  }

  /** It stays until it is replaced or deleted. */
  record Never() implements Expiry {}

  /** It expires this long after it is written. */
  record After(long millis) implements Expiry {}

  /** It expires at a Unix time. */
  record At(long unixMillis) implements Expiry {}
}
