package io.steadytail.cli.migrate;

import io.steadytail.client.Operations.Found;
import io.steadytail.core.ValueType;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What a key held on one side, in a few bytes.
 *
 * @param digest empty if the key was absent
 */
record Fingerprint(String digest, RedisSource.Life life) {
  static final Fingerprint ABSENT = new Fingerprint("", new RedisSource.Life(-1, 0));

  /** A copy outlives its original by the time that its write took. */
  private static final long SLACK_MILLIS = 10_000;

  static Fingerprint of(@Nullable Found found) {
    return found == null
        ? ABSENT
        : of(
            found.type(),
            Objects.requireNonNull(found.value()),
            new RedisSource.Life(found.ttlMillis(), System.nanoTime()));
  }

  /** The order of a collection's members means nothing, and differs between the sides. */
  static Fingerprint of(ValueType type, byte[] value, RedisSource.Life life) {
    MessageDigest digest = sha256();
    RedisWords.of(type, value).stream()
        .sorted(Comparator.comparing(List::getFirst, Arrays::compare))
        .flatMap(List::stream)
        .forEach(
            word -> {
              digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(word.length).array());
              digest.update(word);
            });
    return new Fingerprint(type + Base64.getEncoder().encodeToString(digest.digest()), life);
  }

  boolean isAbsent() {
    return digest.isEmpty();
  }

  boolean matches(Fingerprint other) {
    if (!digest.equals(other.digest)) {
      return false;
    } else if (life.ttlMillis() < 0 || other.life.ttlMillis() < 0) {
      return life.ttlMillis() == other.life.ttlMillis();
    }
    long apartMillis = TimeUnit.NANOSECONDS.toMillis(life.heardNanos() - other.life.heardNanos());
    return Math.abs(apartMillis + life.ttlMillis() - other.life.ttlMillis()) <= SLACK_MILLIS;
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException impossible) {
      throw new AssertionError(impossible);
    }
  }
}
