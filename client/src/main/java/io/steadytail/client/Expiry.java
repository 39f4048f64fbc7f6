package io.steadytail.client;

import io.steadytail.protocol.change.Life;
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

  /** The same, for a command of a conditional write. */
  static Life lifeOf(Expiry expiry) {
    return switch (expiry) {
      case Never never -> Life.ENDLESS;
      case After(long millis) -> Life.after(millis);
      case At(long unixMillis) -> Life.at(unixMillis);
    };
  }

  /** It stays until it is replaced or deleted. */
  record Never() implements Expiry {}

  /** It expires this long after it is written. */
  record After(long millis) implements Expiry {}

  /** It expires at a Unix time. */
  record At(long unixMillis) implements Expiry {}
}
