package io.steadytail.engine.log;

import io.steadytail.engine.format.Label;
import io.steadytail.engine.io.Sectors;
import java.util.function.IntUnaryOperator;

/**
 * What is left of some blank files once the largest are set aside for runs.
 *
 * <p>A full disk lives by one rule: the blank files can always take an image of every entry. An
 * image frees all other runs and every log file without a live value, so whatever deletes and
 * states have used up comes back.
 *
 * @param spareFiles negative if that many more would be needed
 * @param spareBytes the size of the spare files but for one
 */
record Reserve(int spareFiles, long spareBytes) {
  /**
   * @param sizes of the files, each once, largest first
   * @param countOf says how many files have a size
   * @param newFileBytes the size of a file that is yet to be made
   */
  static Reserve of(
      Iterable<Integer> sizes, IntUnaryOperator countOf, long runBytes, int newFileBytes) {
    long lacking = runBytes;
    int spareFiles = 0;
    long spareBytes = 0;
    int smallest = 0;
    for (int size : sizes) {
      int count = countOf.applyAsInt(size);
      long room = Math.max(1, size - Label.SECTORS * Sectors.BYTES);
      int taken = lacking <= 0 ? 0 : (int) Math.min(count, Math.ceilDiv(lacking, room));
      lacking -= taken * room;
      spareFiles += count - taken;
      spareBytes += (long) (count - taken) * size;
      smallest = count > taken ? size : smallest;
    }
    return lacking > 0
        ? new Reserve((int) -Math.ceilDiv(lacking, newFileBytes), 0)
        : new Reserve(spareFiles, spareBytes - smallest);
  }
}
