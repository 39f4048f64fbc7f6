package io.steadytail.transport;

import org.jspecify.annotations.Nullable;

/** How a process secures the connections that it opens, and who it says it is. */
public record Access(@Nullable Tls tls, @Nullable Credentials credentials) {
  public static final Access PLAIN = new Access(null, null);

  public Access {
    if (credentials != null && !credentials.fitHandshake()) {
      throw new IllegalArgumentException(
          "a user name or password is longer than " + Credentials.MAX_BYTES + " bytes");
    }
  }
}
