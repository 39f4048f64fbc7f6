package io.steadytail.redis.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.steadytail.redis.script.ScriptCache;
import java.util.Set;

/** Recognises the scripts of libraries that would go wrong if they were treated like any other. */
final class KnownScripts {
  /**
   * django-redis answers an error from the scripts that hold this by reading and then writing, and
   * so loses counts without a word.
   */
  private static final String DJANGO_INCREMENT = "return redis.call('INCRBY', KEYS[1], ARGV[1])";

  private static final Set<String> DJANGO_SCRIPTS =
      Set.of(
          DJANGO_INCREMENT,
          "local exists = redis.call('EXISTS', KEYS[1]) if (exists == 1) then "
              + DJANGO_INCREMENT
              + " else return false end");

  private static final String END_OF_REDISSON_LOCKS = "return redis.call('pttl', KEYS[1]);";

  /**
   * The digests of the scripts that take Redisson's plain, non-reentrant, spinning and write locks.
   * Its other locks need several keys from the start.
   */
  private static final Set<String> REDISSON_LOCKS =
      Set.of(
          "149c5a8bf18676fd99e9e6e24923bd64d9b62f94",
          "3daa7be6cf69d9309ad990442e83bf25094f9b22",
          "dad0f8d619e548e04f21fb48d50be5034df3adae",
          "6306ba3bf1f563b284bed52d305fce615c6664d9");

  private static final int LONGEST_BYTES = 1024;

  private KnownScripts() {}

  static boolean isDjangosIncrement(byte[] source) {
    String text = textIfShort(source);
    return text.contains(DJANGO_INCREMENT)
        && DJANGO_SCRIPTS.contains(text.strip().replaceAll("\\s+", " "));
  }

  static boolean takesRedissonsLock(byte[] source) {
    return textIfShort(source).endsWith(END_OF_REDISSON_LOCKS)
        && REDISSON_LOCKS.contains(ScriptCache.digestOf(source));
  }

  private static String textIfShort(byte[] source) {
    return source.length > LONGEST_BYTES ? "" : new String(source, ISO_8859_1);
  }
}
