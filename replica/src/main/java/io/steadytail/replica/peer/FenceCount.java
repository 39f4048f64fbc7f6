package io.steadytail.replica.peer;

/**
 * How many fences a node's processes have taken, on whichever disk. A disk that lacks one of them
 * is an old copy.
 *
 * @param lastBy the life that took the last. A disk may have counted one that nobody heard of
 */
public record FenceCount(long count, long lastBy) {
  public static final FenceCount NONE = new FenceCount(0, 0);

  FenceCount oneMoreBy(long life) {
    return new FenceCount(count + 1, life);
  }

  /** Of two equal counts, the one heard first stays. */
  FenceCount merged(FenceCount heard) {
    return heard.count > count ? heard : this;
  }

  public boolean includes(FenceCount other) {
    return count > other.count || equals(other);
  }
}
