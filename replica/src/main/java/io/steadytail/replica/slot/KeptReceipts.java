package io.steadytail.replica.slot;

import io.netty.buffer.ByteBuf;
import io.steadytail.protocol.net.Wire;
import io.steadytail.replica.peer.ChainCodec;
import io.steadytail.replica.peer.Receipt.Kept;
import java.util.List;

/**
 * Walks back through a slot's receipts (S6). Only a repeated request needs one, so they have no
 * index: each record of the ring names the slot's record before it.
 */
final class KeptReceipts {
  private final Ring ring;
  private long next;
  private int stepsLeft;
  private long from;
  private List<Kept> batch = List.of();

  /** {@code position} is the slot's, and {@code newest} its last record. */
  KeptReceipts(Ring ring, long newest, long position, int mostSteps) {
    this.ring = ring;
    next = newest;
    from = position + 1;
    stepsLeft = mostSteps;
  }

  /** Adds all the receipts from a position on that no earlier record has, and names the record. */
  static long add(Ring ring, long earlier, long from, List<Kept> batch) {
    Wire.writeList(ring.begin().writeLong(earlier).writeLong(from), batch, ChainCodec::writeKept);
    return ring.finish();
  }

  /** Returns false if nothing older is kept. */
  boolean step() {
    ByteBuf record = stepsLeft-- > 0 ? ring.read(next) : null;
    if (record != null) {
      next = record.readLong();
      from = record.readLong();
      batch = Wire.readList(record, ChainCodec::readKept);
    }
    return record != null;
  }

  /** Those of the last step, oldest first. */
  List<Kept> batch() {
    return batch;
  }

  /** The steps so far have shown every receipt from this position on. */
  long from() {
    return from;
  }
}
