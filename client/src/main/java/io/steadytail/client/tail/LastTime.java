package io.steadytail.client.tail;

/** When something last happened, if it ever has. */
final class LastTime {
  private boolean happened;
  private long atNanos;

  void set(long now) {
    happened = true;
    atNanos = now;
  }

  boolean isWithin(long nanos, long now) {
    return happened && now - atNanos < nanos;
  }
}
