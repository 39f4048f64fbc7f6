package io.steadytail.client.quorum;

import io.steadytail.protocol.map.Slots;

/** Remembers the slots whose reads often find replicas disagreeing. A mistake costs a request. */
final class Flux {
  private final int step;
  private final byte[] scores = new byte[Slots.COUNT];

  /** A slot is in flux while more than about one read in {@code oneIn} disagrees, at most 32. */
  Flux(int oneIn) {
    step = oneIn - 1;
  }

  boolean isInFlux(int slot) {
    return scores[slot] >= 2 * step;
  }

  void record(int slot, boolean disagreed) {
    scores[slot] = (byte) Math.clamp(scores[slot] + (disagreed ? step : -1), 0, 4 * step);
  }
}
