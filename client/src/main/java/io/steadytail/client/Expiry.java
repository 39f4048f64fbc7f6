package io.steadytail.client;

/** When a written value stops existing. The replicas' clocks decide, not the caller's. */
public sealed interface Expiry {
  Expiry NEVER = new Never();

  /** It stays until it is replaced or deleted. */
  record Never() implements Expiry {}

  /** It expires this long after it is written. */
  record After(long millis) implements Expiry {}

  /** It expires at a Unix time. */
  record At(long unixMillis) implements Expiry {}
}
