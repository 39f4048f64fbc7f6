package io.steadytail.replica.partition;

import io.steadytail.core.Version;
import io.steadytail.replica.peer.Standing;
import java.nio.ByteBuffer;
import java.util.Map;

/** Where an item comes from, and what was true there when it was read. {@link Ingest} judges it. */
public sealed interface ItemSource {
  ItemSource OWN = new Own();

  /** A coordinator's store, under the era of its first step and the fence of its reservation. */
  record Coordinator(int era, long fence) implements ItemSource {}

  /** A round's pin or proposal. Its ballot names its fence, and the acceptor goes by that (C5). */
  record Proposal(int era) implements ItemSource {}

  /** A round's commit, under the era and the fence of its promises. */
  record Commit(int era, long fence) implements ItemSource {}

  /** A decided entry of a chain, made in this era and sent under this fence (S5). */
  record Decided(int era, long fence) implements ItemSource {}

  /**
   * Another node's copy, read under this standing.
   *
   * @param ofPartner what the source's partner holds, as far as {@link Ingest#corroborate} asked
   */
  record Copy(Standing standing, Map<ByteBuffer, Version> ofPartner) implements ItemSource {
    public Copy(Standing standing) {
      this(standing, Map.of());
    }
  }

  /** The replica itself: a value that it has read again, or the tombstone of one that expired. */
  record Own() implements ItemSource {}
}
