package io.steadytail.cluster;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.steadytail.cluster.wire.Control;
import io.steadytail.core.Loop;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;

/**
 * A node's note that it is about to be stopped. A drain only waits until a command claims that the
 * node may stop. Each claim is withdrawn only by its own command, and never once that has
 * succeeded.
 */
final class DrainMark {
  /** A drain that no stop follows must not hold up moves for ever. */
  private static final long LIFE_NANOS = MINUTES.toNanos(10);

  private final Loop loop;
  private final Set<Long> claims = new HashSet<>();
  private long endNanos;

  DrainMark(Loop loop) {
    this.loop = loop;
    endNanos = loop.nowNanos();
  }

  void hear(Control.Drain drain) {
    if (!isOn()) {
      if (drain.renewal()) {
        return;
      }
      claims.clear();
    }
    endNanos = loop.nowNanos() + (drain.on() ? LIFE_NANOS : 0);
    long claim = Objects.requireNonNullElse(drain.claim(), 0L);
    if (Boolean.TRUE.equals(drain.waits())) {
      claims.remove(claim);
    } else {
      claims.add(claim);
    }
  }

  boolean isOn() {
    return endNanos - loop.nowNanos() > 0;
  }

  boolean onlyWaits() {
    return isOn() && claims.isEmpty();
  }
}
