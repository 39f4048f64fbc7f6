package io.steadytail.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Passwords of 128 random bits, which no number of guesses finds. Each ends in a checksum, which
 * tells it from a password that somebody chose, however random that looks.
 */
public final class RandomPasswords {
  static final int DIGEST_BYTES = 4;

  private static final int RANDOM_DIGITS = 32;
  private static final byte[] CHECKSUM_SALT = "steadytail password".getBytes(UTF_8);

  private RandomPasswords() {}

  public static String draw() {
    byte[] bytes = new byte[RANDOM_DIGITS / 2];
    new SecureRandom().nextBytes(bytes);
    return withChecksum(HexFormat.of().formatHex(bytes));
  }

  static boolean wasDrawn(String password) {
    return password.length() > RANDOM_DIGITS
        && password.equals(withChecksum(password.substring(0, RANDOM_DIGITS)));
  }

  /** A few bytes of a fast hash. */
  static byte[] digest(byte[] salt, String text) {
    try {
      var digest = MessageDigest.getInstance("SHA-256");
      digest.update(salt);
      return Arrays.copyOf(digest.digest(text.getBytes(UTF_8)), DIGEST_BYTES);
    } catch (NoSuchAlgorithmException cause) {
      throw new AssertionError("every JDK has SHA-256", cause);
    }
  }

  private static String withChecksum(String digits) {
    return digits + HexFormat.of().formatHex(digest(CHECKSUM_SALT, digits));
  }
}
