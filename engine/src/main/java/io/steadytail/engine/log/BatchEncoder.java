package io.steadytail.engine.log;

import io.steadytail.engine.format.Change;
import io.steadytail.engine.format.Change.Put;
import io.steadytail.engine.format.ChangeCodec;
import io.steadytail.engine.io.Pieces;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.function.ToLongFunction;

/** Lays out one batch at a time. Values stay where they are, and the rest goes to one array. */
final class BatchEncoder {
  static final int LEFT_OUT = -1;

  static final int MAX_CHANGES = 2048;

  final Pieces payload = new Pieces();
  private ByteBuffer heads = ByteBuffer.allocate(1024).order(ByteOrder.LITTLE_ENDIAN);

  /** The array that the batch began in, which it may have outgrown. */
  private ByteBuffer header = heads;

  private int[] ends = new int[MAX_CHANGES];

  /**
   * Takes the oldest changes that fit in a length, but no part of a joined run, and says how many.
   * A put is left out if a later one of its key is in the batch too, since a crash keeps both or
   * neither.
   */
  int encode(ArrayDeque<Change> changes, int mostBytes, ToLongFunction<Put> newestSequence) {
    int count = 0;
    int maxBytes = Batch.HEADER_BYTES;
    long lastSequence = 0;
    int fitting = 0;
    long lastFitting = 0;
    for (Change change : changes) {
      maxBytes += ChangeCodec.maxBytes(change);
      if ((fitting >= MAX_CHANGES && count > 0) || maxBytes > mostBytes) {
        break;
      }
      fitting++;
      lastFitting = change instanceof Put put ? put.sequence() : lastFitting;
      if (!change.joined()) {
        count = fitting;
        lastSequence = lastFitting;
      }
    }
    // A whole value's pages are one run, however many they are.
    int room = Math.max(count, MAX_CHANGES);
    ends = ends.length == room ? ends : new int[room];
    payload.clear();
    header = heads.position(Batch.HEADER_BYTES);
    payload.add(heads.array(), 0, Batch.HEADER_BYTES);
    Iterator<Change> next = changes.iterator();
    for (int i = 0; i < count; i++) {
      Change change = next.next();
      boolean overtaken = false;
      if (change instanceof Put put) {
        long newest = newestSequence.applyAsLong(put);
        overtaken = newest > put.sequence() && newest <= lastSequence;
      }
      ends[i] = overtaken ? LEFT_OUT : add(change);
    }
    return count;
  }

  void setHeader(Batch batch) {
    batch.writeAtStart(header);
  }

  /** The offset in the batch at which a change ends, or {@link #LEFT_OUT}. */
  int endOf(int change) {
    return ends[change];
  }

  private int add(Change change) {
    byte[] value = change instanceof Put put ? put.loggedValue() : null;
    int headBytes = ChangeCodec.maxBytes(change) - (value == null ? 0 : value.length);
    if (heads.remaining() < headBytes) {
      heads = ByteBuffer.allocate(2 * heads.capacity() + headBytes).order(ByteOrder.LITTLE_ENDIAN);
    }
    int start = heads.position();
    ChangeCodec.write(change, heads);
    payload.add(heads.array(), start, heads.position());
    if (value != null) {
      payload.add(value, 0, value.length);
    }
    return payload.length();
  }
}
