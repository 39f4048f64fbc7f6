package io.steadytail.engine;

import org.jspecify.annotations.Nullable;

/**
 * Stands for some entries and records that a store durably holds, so that a peer need not list
 * them. Keys fall into buckets, and each bucket has a sum of keyed hashes of its keys and versions.
 *
 * @param salt keys the hash. It is drawn after the entries were written, so no writer can choose
 *     keys whose sums collide
 * @param range if given, all entries of these keys count. Otherwise the latest changes do
 */
public record Digest(long salt, long[] sums, @Nullable Range range) {
  /** Places in {@link KeyOrder}, the second excluded. */
  public record Range(long from, long to) {
    public Range {
      if (from < 0 || to <= from || to > KeyOrder.END) {
        throw new IllegalArgumentException("no range of keys: " + from + " to " + to);
      }
    }
  }

  public Digest {
    if (sums.length == 0) {
      throw new IllegalArgumentException("a digest has no sums");
    }
  }
}
