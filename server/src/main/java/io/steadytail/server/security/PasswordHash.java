package io.steadytail.server.security;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/**
 * A salted, slow hash of a password, written as {@code pbkdf2-sha256:ROUNDS:SALT:HASH}.
 *
 * <p>The salt of a {@link RandomPasswords random password} ends in a hint, which picks it out of
 * any number of guesses at once. A chosen password must have none: a guesser could then try
 * millions a second.
 *
 * <p>Editors and shells pad a password with a byte-order mark or blanks that nobody sees. Those are
 * left out here, where every kind of client gains by it.
 */
record PasswordHash(int rounds, byte[] salt, byte[] hash) {
  private static final String SCHEME = "pbkdf2-sha256";
  private static final int ROUNDS = 600_000;
  private static final int HINT_AT = 16 - RandomPasswords.DIGEST_BYTES;

  private static final Pattern PADDING = Pattern.compile("(?U)^[\\s\uFEFF]++|(?<!\\s)\\s++$");

  static String unpadded(String password) {
    return PADDING.matcher(password).replaceAll("");
  }

  static PasswordHash of(String given) {
    String password = unpadded(given);
    byte[] salt = new byte[16];
    new SecureRandom().nextBytes(salt);
    if (RandomPasswords.wasDrawn(password)) {
      System.arraycopy(hint(salt, password), 0, salt, HINT_AT, RandomPasswords.DIGEST_BYTES);
    }
    return new PasswordHash(ROUNDS, salt, derive(password, salt, ROUNDS));
  }

  /** Takes as long to check as any other, and matches nothing. */
  static PasswordHash unmatchable() {
    return new PasswordHash(ROUNDS, new byte[16], new byte[0]);
  }

  static PasswordHash parse(String text) {
    if (!text.matches(SCHEME + ":[1-9][0-9]{0,7}:[A-Za-z0-9+/]{22}==:[A-Za-z0-9+/]{43}=")) {
      throw new IllegalArgumentException("the password is not a hash; use 'steadytail user'");
    }
    String[] parts = text.split(":", -1);
    var base64 = Base64.getDecoder();
    return new PasswordHash(
        Integer.parseInt(parts[1]), base64.decode(parts[2]), base64.decode(parts[3]));
  }

  /** Release 0.5.0 hashed a password with its padding. */
  boolean matches(String given) {
    return Stream.of(unpadded(given), given).distinct().anyMatch(this::isHashOf);
  }

  private boolean isHashOf(String password) {
    return MessageDigest.isEqual(derive(password, salt, rounds), hash);
  }

  /** Quick, and no proof either way. */
  boolean hintsAt(String password) {
    return MessageDigest.isEqual(
        hint(salt, unpadded(password)), Arrays.copyOfRange(salt, HINT_AT, salt.length));
  }

  String encoded() {
    var base64 = Base64.getEncoder();
    return String.join(
        ":", SCHEME, "" + rounds, base64.encodeToString(salt), base64.encodeToString(hash));
  }

  private static byte[] hint(byte[] salt, String password) {
    return RandomPasswords.digest(Arrays.copyOf(salt, HINT_AT), password);
  }

  private static byte[] derive(String password, byte[] salt, int rounds) {
    try {
      return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
          .generateSecret(new PBEKeySpec(password.toCharArray(), salt, rounds, 256))
          .getEncoded();
    } catch (GeneralSecurityException cause) {
      throw new AssertionError("every JDK has PBKDF2", cause);
    }
  }
}
