package io.steadytail.replica.chain;

import io.steadytail.core.Version;
import io.steadytail.replica.peer.ChainMessage;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The least version of a key that a request may start from (S3). A result ranks just above its
 * base, so an earlier plain write with a higher version would undo it. Of any two replicas, one
 * holds or has reserved each such write.
 */
final class Bar {
  private @Nullable Version own;
  private @Nullable Version seconds;

  /** {@code read} is what its coordinator has found at two replicas, if it looked. */
  Bar(@Nullable Version read) {
    own = read;
    seconds = read;
  }

  /** Any one look at a replica after the request began is enough, so the lowest counts. */
  boolean isPastOwn(Version base, Version reserved) {
    own = lower(own, reserved);
    return base.isAtLeast(own);
  }

  void hearSecond(ChainMessage.Known known) {
    seconds = lower(seconds, known.highest());
  }

  boolean isPastSeconds(Version base) {
    return seconds != null && base.isAtLeast(seconds);
  }

  /** The writes that it still waits for. */
  Stream<Version> above(Version held) {
    return Stream.concat(Stream.ofNullable(own), Stream.ofNullable(seconds))
        .filter(bar -> !held.isAtLeast(bar));
  }

  private static Version lower(@Nullable Version bar, Version other) {
    return bar != null && other.isAtLeast(bar) ? bar : other;
  }
}
