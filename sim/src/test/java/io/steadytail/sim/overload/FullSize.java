package io.steadytail.sim.overload;

import io.steadytail.engine.EngineSettings;

/** For tests whose subject is one of the store's real limits. */
public final class FullSize {
  private FullSize() {}

  /** The defaults, but on the heap, since a simulated node never closes its store. */
  public static EngineSettings engine() {
    EngineSettings real = EngineSettings.defaults(32 << 20, 256 << 20);
    return new EngineSettings(
        real.cacheBytes(),
        real.indexBytes(),
        false,
        real.slabBytes(),
        real.sliceBytes(),
        real.minSegmentBytes(),
        real.maxSegmentBytes(),
        real.maxPendingBytes(),
        real.commitIntervalNanos(),
        real.maxTailBytes(),
        real.spaceRatio(),
        real.tickNanos(),
        real.scrubPauseNanos(),
        real.scrubBytesPerSecond());
  }
}
