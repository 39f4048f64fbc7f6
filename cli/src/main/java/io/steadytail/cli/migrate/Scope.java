package io.steadytail.cli.migrate;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.protocol.collection.Glob;
import java.util.function.Predicate;

/** The keys that a migration is about. */
final class Scope implements Predicate<byte[]> {
  private final String pattern;
  private final Predicate<byte[]> glob;

  Scope(String pattern) {
    this.pattern = pattern;
    glob = pattern.equals("*") ? _ -> true : new Glob(pattern.getBytes(UTF_8));
  }

  String pattern() {
    return pattern;
  }

  @Override
  public boolean test(byte[] key) {
    return glob.test(key) && !Claim.isOwn(key);
  }
}
