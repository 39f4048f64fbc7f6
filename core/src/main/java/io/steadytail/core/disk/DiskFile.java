package io.steadytail.core.disk;

import io.steadytail.core.pace.Work;
import java.lang.foreign.MemorySegment;

/** An open file. A buffer belongs to the disk until its operation completes. */
public interface DiskFile {
  /** The length at opening, as changed by finished operations. */
  long sizeBytes();

  /** Offsets and lengths of reads need only be multiples of this, if the alignment is coarser. */
  default int readUnitBytes() {
    return Integer.MAX_VALUE;
  }

  /** Completes with the bytes read, which are fewer only at the end of the file. */
  void read(long offset, MemorySegment into, Work work, Completion<Integer> done);

  /** Writes everything or fails. With {@code sync}, a sync of the file follows before it ends. */
  void write(long offset, MemorySegment from, boolean sync, Work work, Completion<Boolean> done);

  /** Two writes with a sync after each. The second begins only once the first is durable. */
  void commit(
      long offset,
      MemorySegment from,
      long markOffset,
      MemorySegment mark,
      Work work,
      Completion<Boolean> done);

  /** Makes finished writes durable. If it fails, they may be lost although reads return them. */
  void sync(Work work, Completion<Boolean> done);

  /** Durably gives up all past this length. Nothing else may be under way in the file. */
  void truncate(long bytes, Work work, Completion<Boolean> done);

  /** Closes the file once its operations have ended. */
  void close();
}
