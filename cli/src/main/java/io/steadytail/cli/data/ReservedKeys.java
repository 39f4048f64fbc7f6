package io.steadytail.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** The keys that commands keep in a cluster for themselves. */
public final class ReservedKeys {
  /** While it is there, a migration's follower may resume. */
  public static final String MIGRATION = "steadytail:migration";

  private static final byte[] MIGRATION_KEY = MIGRATION.getBytes(UTF_8);

  private ReservedKeys() {}

  /** A finished migration must not come back, since it would overwrite all that followed it. */
  static boolean mayBeRestored(byte[] key) {
    return !Arrays.equals(key, MIGRATION_KEY);
  }
}
