package io.steadytail.engine.index;

import java.util.function.IntConsumer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The keys that writes have moved out of a range of one partition's sequence numbers, before a walk
 * of that range got to them. Each is noted at most once, by its tag.
 */
public final class Overtaken {
  private final Index index;
  private final int partition;
  private final @Nullable PartitionIndex in;
  private final long upTo;
  private final IntArrayList tags = new IntArrayList();
  private long walkedTo;
  private boolean hasLostOne;

  /** It costs each put a little until it is closed. */
  public Overtaken(Index index, int partition, long after, long upTo) {
    this.index = index;
    this.partition = partition;
    this.walkedTo = after;
    this.upTo = upTo;
    in = index.at(partition);
    if (in != null) {
      in.addWatcher(this);
    }
  }

  public void close() {
    if (in != null) {
      in.removeWatcher(this);
    }
  }

  /** Whether each key that was in the rest of the range is still there, or is noted and held. */
  public boolean isIntact() {
    return !hasLostOne && (in == null || in.equals(index.at(partition)));
  }

  public void noteWalkedTo(long sequence) {
    walkedTo = sequence;
  }

  public int size() {
    return tags.size();
  }

  /** Forgets one key, and visits its entry unless the walk has. Others may share its tag. */
  public void takeOne(IntConsumer visitor) {
    int tag = tags.removeAt(tags.size() - 1);
    if (in == null) {
      return;
    }
    for (int ref = in.table.first(tag); ref != Pages.NONE; ref = in.table.next()) {
      if (index.entries.sequence(ref) > walkedTo) {
        visitor.accept(ref);
      }
    }
  }

  void onReplaced(int tag, long sequence) {
    if (sequence > walkedTo && sequence <= upTo) {
      tags.addInt(tag);
    }
  }

  void onRemoved(long sequence) {
    hasLostOne |= sequence > walkedTo;
  }
}
