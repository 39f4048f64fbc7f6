package io.steadytail.engine.format;

import io.steadytail.engine.format.Manifest.SegmentInfo;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The manifest's bytes, edited in place so that a save has few blocks to write.
 *
 * <p>A new segment's row goes after the last, and the last takes the place of one that goes. The
 * bytes change only in {@link #update}, so both copies of one save get the same.
 */
final class ManifestImage {

  private static final int NO_ROW = -1;

  private final Int2IntHashMap rowOf = new Int2IntHashMap(NO_ROW);

  /** By number, with null for a segment that goes. */
  private final Map<Integer, @Nullable SegmentInfo> edits = new TreeMap<>();

  private final int blockBytes;
  private ByteBuffer bytes = ByteBuffer.allocate(0);

  ManifestImage(int blockBytes) {
    this.blockBytes = blockBytes;
  }

  void edit(int number, @Nullable SegmentInfo segment) {
    edits.put(number, segment);
  }

  /**
   * Applies the edits, takes all but the segments from a manifest, and says which blocks changed.
   */
  BitSet update(Manifest manifest) {
    ByteBuffer rest = manifest.encodeAfterSegments();
    int most = startOf(rowOf.size() + edits.size()) + rest.remaining() + Integer.BYTES;
    if (most > bytes.capacity()) {
      bytes = ByteBuffer.wrap(Arrays.copyOf(bytes.array(), most + most / 2));
    }
    var changed = new BitSet();
    manifest.label().encode(bytes.order(ByteOrder.LITTLE_ENDIAN).clear());
    edits.forEach(
        (number, segment) -> {
          int row = segment == null ? remove(number) : put(segment);
          mark(changed, startOf(row), startOf(row + 1));
        });
    edits.clear();
    bytes.position(startOf(rowOf.size())).put(rest);
    bytes.putInt(Manifest.checksum(bytes)).flip();
    mark(changed, startOf(rowOf.size()), bytes.limit());
    return changed;
  }

  int blocks() {
    return Math.ceilDiv(bytes.limit(), blockBytes);
  }

  /** What there is of some blocks. */
  ByteBuffer slice(int fromBlock, int toBlock) {
    int start = fromBlock * blockBytes;
    return bytes.slice(start, Math.min(toBlock * blockBytes, bytes.limit()) - start);
  }

  private int put(SegmentInfo segment) {
    rowOf.putIfAbsent(segment.number(), rowOf.size());
    int row = rowOf.get(segment.number());
    segment.encode(bytes.position(startOf(row)));
    return row;
  }

  private int remove(int number) {
    int row = rowOf.remove(number);
    int last = rowOf.size();
    if (row == NO_ROW || row == last) {
      return last;
    }
    bytes.put(startOf(row), bytes.array(), startOf(last), SegmentInfo.BYTES);
    rowOf.put(bytes.getInt(startOf(row)), row);
    return row;
  }

  private void mark(BitSet blocks, int from, int to) {
    blocks.set(from / blockBytes, Math.ceilDiv(to, blockBytes));
  }

  private static int startOf(int row) {
    return Label.BYTES + row * SegmentInfo.BYTES;
  }
}
