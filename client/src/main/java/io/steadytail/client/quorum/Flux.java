package io.steadytail.client.quorum;

import io.steadytail.protocol.map.Slots;

/** Remembers the slots whose reads often find replicas disagreeing. A mistake costs a request. */
final class Flux {
  private static final int IN_FLUX = 6;
  private static final int MOST = 12;

  private final byte[] scores = new byte[Slots.COUNT];

  /** Holds while more than about a quarter of the slot's reads disagree. */
  boolean isInFlux(int slot) {
    return scores[slot] >= IN_FLUX;
  }

  void record(int slot, boolean disagreed) {
    scores[slot] = (byte) Math.clamp(scores[slot] + (disagreed ? 3 : -1), 0, MOST);
  }
}
