package io.steadytail.engine.log;

import io.steadytail.engine.format.Label;
import io.steadytail.engine.io.Sectors;
import java.util.stream.IntStream;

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
   * @param newFileBytes the size of a file that is yet to be made
   */
  static Reserve of(IntStream fileBytes, long runBytes, int newFileBytes) {
    int[] sizes = fileBytes.sorted().toArray();
    int spare = sizes.length;
    long lacking = runBytes;
    while (lacking > 0 && spare > 0) {
      lacking -= sizes[--spare] - Label.SECTORS * Sectors.BYTES;
    }
    return lacking > 0
        ? new Reserve((int) -Math.ceilDiv(lacking, newFileBytes), 0)
        : new Reserve(spare, IntStream.of(sizes).limit(spare).skip(1).asLongStream().sum());
  }
}
