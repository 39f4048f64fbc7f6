package io.steadytail.standby;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** The keys that commands keep in a cluster for themselves. */
public final class ReservedKeys {
  /** While it is there, a migration's follower may resume. */
  public static final String MIGRATION = "steadytail:migration";

  private static final byte[] MIGRATION_KEY = MIGRATION.getBytes(UTF_8);

  private ReservedKeys() {}

  /** Through a backup or a standby, a finished migration could return and undo later writes. */
  public static boolean mayBeCopied(byte[] key) {
    return !Arrays.equals(key, MIGRATION_KEY);
  }
}
