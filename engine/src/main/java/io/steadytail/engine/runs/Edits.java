package io.steadytail.engine.runs;

import io.steadytail.engine.format.Change;
import io.steadytail.engine.format.ChangeCodec;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.agrona.collections.Int2IntHashMap;

/**
 * Changes that wait for a run, chained by partition in the order of their arrival.
 *
 * <p>They are kept encoded, in a few arrays. Cleaning adds one for each value that it moves, and as
 * objects they would live long enough for the collector to trace and copy them all.
 */
final class Edits {
  static final int NONE = -1;

  /** Holds the largest state. */
  private static final int CHUNK_BYTES = 8 << 10;

  // An edit is these and its bytes.
  private static final int NEXT = 0;
  private static final int LENGTH = 4;
  private static final int HEADER_BYTES = 6;

  private final List<ByteBuffer> chunks = new ArrayList<>();
  private final Int2IntHashMap first = new Int2IntHashMap(NONE);
  private final Int2IntHashMap last = new Int2IntHashMap(NONE);
  private int count;

  int count() {
    return count;
  }

  NavigableSet<Integer> partitions() {
    return new TreeSet<>(first.keySet());
  }

  void add(Change change) {
    ByteBuffer chunk = begin(change.partition(), ChangeCodec.maxBytes(change));
    int start = chunk.position();
    ChangeCodec.write(change, chunk);
    chunk.putChar(start - HEADER_BYTES + LENGTH, (char) (chunk.position() - start));
  }

  void addAll(Edits later) {
    for (int partition : later.partitions()) {
      for (int edit = later.first(partition); edit != NONE; edit = later.next(edit)) {
        ByteBuffer chunk = begin(partition, later.length(edit));
        chunk.putChar(chunk.position() - HEADER_BYTES + LENGTH, (char) later.length(edit));
        later.copy(edit, chunk);
      }
    }
  }

  int first(int partition) {
    return first.get(partition);
  }

  int next(int edit) {
    return chunkOf(edit).getInt(edit % CHUNK_BYTES + NEXT);
  }

  int length(int edit) {
    return chunkOf(edit).getChar(edit % CHUNK_BYTES + LENGTH);
  }

  void copy(int edit, ByteBuffer out) {
    out.put(chunkOf(edit).array(), edit % CHUNK_BYTES + HEADER_BYTES, length(edit));
  }

  /** Chains a new edit, and returns the chunk that its bytes go to. */
  private ByteBuffer begin(int partition, int maxBytes) {
    if (chunks.isEmpty() || chunks.getLast().remaining() < HEADER_BYTES + maxBytes) {
      chunks.add(ByteBuffer.allocate(CHUNK_BYTES).order(ByteOrder.LITTLE_ENDIAN));
    }
    ByteBuffer chunk = chunks.getLast();
    int edit = Math.multiplyExact(chunks.size() - 1, CHUNK_BYTES) + chunk.position();
    int previous = last.put(partition, edit);
    if (previous == NONE) {
      first.put(partition, edit);
    } else {
      chunkOf(previous).putInt(previous % CHUNK_BYTES + NEXT, edit);
    }
    count++;
    return chunk.putInt(NONE).putChar((char) 0);
  }

  private ByteBuffer chunkOf(int edit) {
    return chunks.get(edit / CHUNK_BYTES);
  }
}
