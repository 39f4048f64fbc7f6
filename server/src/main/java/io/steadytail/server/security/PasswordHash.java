package io.steadytail.server.security;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/** A salted, slow hash of a password, written as {@code pbkdf2-sha256:ROUNDS:SALT:HASH}. */
record PasswordHash(int rounds, byte[] salt, byte[] hash) {
  private static final String SCHEME = "pbkdf2-sha256";
  private static final int ROUNDS = 600_000;

  static PasswordHash of(String password) {
    byte[] salt = new byte[16];
    new SecureRandom().nextBytes(salt);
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

  boolean matches(String password) {
    return MessageDigest.isEqual(derive(password, salt, rounds), hash);
  }

  String encoded() {
    var base64 = Base64.getEncoder();
    return String.join(
        ":", SCHEME, "" + rounds, base64.encodeToString(salt), base64.encodeToString(hash));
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
