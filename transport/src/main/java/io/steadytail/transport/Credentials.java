package io.steadytail.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

/** A user's name and password. */
public record Credentials(String user, String password) {
  public static final int MAX_BYTES = 512;

  /** A node's reason for turning them down. */
  public static final String WRONG = "the user name or the password is wrong";

  boolean fitHandshake() {
    return user.getBytes(UTF_8).length <= MAX_BYTES && password.getBytes(UTF_8).length <= MAX_BYTES;
  }

  @Override
  public String toString() {
    return "Credentials[user=" + user + "]";
  }
}
