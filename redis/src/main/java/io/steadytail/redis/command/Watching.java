package io.steadytail.redis.command;

import io.steadytail.protocol.change.Watch;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.WatchCall;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A connection's {@code WATCH}. Invariant: if one was refused or failed, no transaction runs. */
final class Watching {
  final byte[] key;
  private final boolean followsAFailure;
  private @Nullable Watch watch;
  private boolean reliedOn;
  private boolean overstretched;

  Watching(byte[] key, boolean followsAFailure) {
    this.key = key;
    this.followsAFailure = followsAFailure;
  }

  /** As in Redis, a second watch of the key leaves the first in force. */
  Call plan(byte[][] keys) {
    reliedOn = false;
    if (!Arrays.stream(keys).allMatch(each -> Arrays.equals(each, key))) {
      overstretched = true;
      throw Rejected.unlikeRedis(
          "ERR WATCH takes one key: Steadytail has no atomic commands on several keys");
    }
    return new WatchCall(
        key,
        found -> {
          watch = watch == null ? found : watch;
          reliedOn = true;
        });
  }

  boolean hasBegun() {
    return watch != null;
  }

  /** Whether its client's last {@code WATCH} was answered with OK. */
  boolean isReliedOn() {
    return reliedOn;
  }

  /** Null if no transaction may run under it. */
  @Nullable Watch watch() {
    return followsAFailure ? null : watch;
  }

  /** Whether it was asked to cover another key too. */
  boolean isOverstretched() {
    return overstretched;
  }
}
