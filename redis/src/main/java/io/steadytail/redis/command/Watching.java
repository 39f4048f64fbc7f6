package io.steadytail.redis.command;

import io.steadytail.protocol.change.Watch;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.WatchCall;
import io.steadytail.redis.resp.Resp;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A connection's {@code WATCH}. Invariant: if one was refused or failed, no transaction runs. */
final class Watching {
  final byte[] key;
  private @Nullable Watch watch;
  private boolean overstretched;

  Watching(byte[] key) {
    this.key = key;
  }

  /** As in Redis, a second watch of the key leaves the first in force. */
  Call plan(byte[][] keys) {
    if (!Arrays.stream(keys).allMatch(each -> Arrays.equals(each, key))) {
      overstretched = true;
      throw Rejected.unlikeRedis(
          "ERR WATCH takes one key: Steadytail has no atomic commands on several keys");
    }
    return watch == null
        ? new WatchCall(key, found -> watch = watch == null ? found : watch)
        : Call.answered(Resp.OK);
  }

  /** Null unless it has succeeded. */
  @Nullable Watch watch() {
    return watch;
  }

  /** Whether it was asked to cover another key too. */
  boolean isOverstretched() {
    return overstretched;
  }
}
