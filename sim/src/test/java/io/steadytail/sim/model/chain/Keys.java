package io.steadytail.sim.model.chain;

import java.util.stream.IntStream;

/** A set of keys is a mask. In some runs key 0 is a collection, whose members are keys 3 and 4. */
final class Keys {
  static final int USERS = 3;
  static final int ALL = 5;
  static final int OF_USERS = 0b00111;
  static final int MEMBERS = 0b11000;

  private static final int[][] IN =
      IntStream.range(0, 1 << ALL)
          .mapToObj(mask -> IntStream.range(0, ALL).filter(key -> has(mask, key)).toArray())
          .toArray(int[][]::new);

  private Keys() {}

  static int[] in(int mask) {
    return IN[mask];
  }

  static boolean has(int mask, int key) {
    return (mask >> key & 1) == 1;
  }

  static long mix(long x) {
    long y = (x ^ (x >>> 30)) * 0xbf58476d1ce4e5b9L;
    long z = (y ^ (y >>> 27)) * 0x94d049bb133111ebL;
    return (z ^ (z >>> 31)) >>> 1;
  }
}
