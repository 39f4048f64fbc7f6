package io.steadytail.engine.runs;

import io.steadytail.engine.format.Change;
import io.steadytail.engine.format.Change.State;
import io.steadytail.engine.format.ChangeCodec;
import io.steadytail.engine.index.Index;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableSet;

/**
 * Feeds a run from memory, a block at a time: for each partition its edits, then its entries in a
 * range of sequence numbers.
 *
 * <p>The index goes on changing meanwhile. An entry that is replaced or removed before its turn is
 * left out, which is safe because the change that did so is later in the log.
 */
final class RunContents {
  final long upToSequence;

  private final Index index;
  private final Edits edits;
  private final long afterSequence;
  private final NavigableSet<Integer> partitionsLeft;
  private final int[] refs = new int[32];
  private final int[] spare = new int[refs.length];
  private int gathered;
  private int nextEdit;
  private long sequenceDone;
  private boolean blockIsFull;

  RunContents(Index index, Edits edits, long afterSequence, long upToSequence) {
    this.index = index;
    this.edits = edits;
    this.afterSequence = afterSequence;
    this.upToSequence = upToSequence;
    partitionsLeft = edits.partitions();
    for (int p = index.nextPartition(0); p != Index.NONE; p = index.nextPartition(p + 1)) {
      if (index.lastSequence(p) > afterSequence) {
        partitionsLeft.add(p);
      }
    }
    beginPartition();
  }

  /** Everything up to a sequence number, which makes all earlier runs needless. */
  static RunContents image(Index index, Map<Integer, byte[]> states, long upToSequence) {
    var edits = new Edits();
    states.forEach((partition, state) -> edits.add(new State(partition, state)));
    return new RunContents(index, edits, 0, upToSequence);
  }

  boolean isDone() {
    return partitionsLeft.isEmpty();
  }

  void fill(ByteBuffer block) {
    blockIsFull = false;
    while (!isDone()) {
      int partition = partitionsLeft.first();
      for (; nextEdit != Edits.NONE; nextEdit = edits.next(nextEdit)) {
        if (edits.length(nextEdit) > block.remaining()) {
          return;
        }
        edits.copy(nextEdit, block);
      }
      if (partition >= 0) {
        index.walkDurable(partition, sequenceDone, ref -> gather(partition, ref, block));
        addGathered(partition, block);
      }
      if (blockIsFull) {
        return;
      }
      partitionsLeft.removeFirst();
      beginPartition();
    }
  }

  private void beginPartition() {
    nextEdit = isDone() ? Edits.NONE : edits.first(partitionsLeft.first());
    sequenceDone = afterSequence;
  }

  private boolean gather(int partition, int ref, ByteBuffer block) {
    if (index.entries.sequence(ref) > upToSequence) {
      return false;
    }
    refs[gathered++] = ref;
    if (gathered == refs.length) {
      addGathered(partition, block);
    }
    return !blockIsFull;
  }

  /** A cached value keeps its own location, and one loop has those misses in flight together. */
  private void addGathered(int partition, ByteBuffer block) {
    System.arraycopy(refs, 0, spare, 0, gathered);
    index.entries.touchValues(spare, gathered);
    for (int i = 0; i < gathered && add(index.entries.indexed(partition, refs[i]), block); i++) {
      sequenceDone = index.entries.sequence(refs[i]);
    }
    gathered = 0;
  }

  private boolean add(Change change, ByteBuffer block) {
    blockIsFull = ChangeCodec.maxBytes(change) > block.remaining();
    if (!blockIsFull) {
      ChangeCodec.write(change, block);
    }
    return !blockIsFull;
  }
}
