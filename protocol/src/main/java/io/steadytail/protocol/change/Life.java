package io.steadytail.protocol.change;

import io.steadytail.core.Item;
import java.util.Objects;

/** The expiry that a command gives a key. */
public record Life(Kind kind, long millis) {
  public static final Life KEEP = new Life(Kind.KEEP, 0);
  public static final Life ENDLESS = new Life(Kind.ENDLESS, 0);

  /** What {@code millis} means. */
  public enum Kind {
    KEEP,
    ENDLESS,
    AFTER,
    AT
  }

  public Life {
    Objects.requireNonNull(kind, "kind");
  }

  public static Life after(long millis) {
    return new Life(Kind.AFTER, millis);
  }

  public static Life at(long unixMillis) {
    return new Life(Kind.AT, unixMillis);
  }

  /** Whether it has ended by any clock. A command's time may be one wrong clock's. */
  public boolean isOver() {
    return (kind == Kind.AFTER || kind == Kind.AT) && millis <= 0;
  }

  /** A time is never zero, which would mean "never". */
  public long expiresAtMillis(long keptMillis, long nowMillis) {
    long now = Math.max(0, nowMillis);
    return switch (kind) {
      case KEEP -> keptMillis;
      case ENDLESS -> Item.NEVER;
      case AFTER -> Math.max(1, now + Math.min(millis, Long.MAX_VALUE - now));
      case AT -> Math.max(1, millis);
    };
  }

  /** Whether it has a fixed end, and that is no later than a time. */
  public boolean endsBy(long unixMillis) {
    return kind == Kind.AT && millis <= unixMillis;
  }
}
