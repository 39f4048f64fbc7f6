package io.steadytail.transport;

/**
 * Finds out whether a caller's stack has room, by using it. An overflow then comes before work on
 * shared state, and not in the middle of it.
 */
public final class StackRoom {
  /** A compiled frame of {@link #descend} has at least 64 bytes, for what it needs afterwards. */
  private static final int FRAMES_PER_KIB = 16;

  private StackRoom() {}

  /** Throws {@link StackOverflowError} unless so much is free. */
  public static void require(int kib) {
    var unused = descend(kib * FRAMES_PER_KIB, kib, 2, 3, 4, 5, 6);
  }

  static boolean has(int kib) {
    try {
      require(kib);
      return true;
    } catch (StackOverflowError tooDeep) {
      return false;
    }
  }

  private static long descend(int frames, long a, long b, long c, long d, long e, long f) {
    return frames == 0 ? a : ((descend(frames - 1, b, c, d, e, f, a + 1) * a + b) * c + d) * e + f;
  }
}
