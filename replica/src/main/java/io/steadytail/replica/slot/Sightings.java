package io.steadytail.replica.slot;

import io.steadytail.core.Version;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Where a slot stood when a key was last read for a change. A request that was read first has only
 * that version for a birth, and no entry up to there can have applied it (S6).
 */
final class Sightings {
  private static final int MOST = 4096;

  /** A disk that forgets its positions has new logs, so these then count no more. */
  private record Sight(SlotLog log, ByteBuffer key, Version version) {}

  private final SequencedMap<Sight, Long> positions = new LinkedHashMap<>();

  void note(SlotLog log, byte[] key, Version version, long position) {
    positions.putLast(new Sight(log, ByteBuffer.wrap(key), version), position);
    if (positions.size() > MOST) {
      positions.pollFirstEntry();
    }
  }

  long positionAt(SlotLog log, byte[] key, Version version) {
    return positions.getOrDefault(new Sight(log, ByteBuffer.wrap(key), version), 0L);
  }
}
