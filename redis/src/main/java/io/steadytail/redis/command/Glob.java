package io.steadytail.redis.command;

import java.util.BitSet;
import java.util.function.Predicate;

/**
 * A Redis pattern over bytes: {@code *}, {@code ?}, {@code [a-z]}, {@code [^a]} and {@code \}.
 *
 * <p>It tracks every possible position at once as a bit, so no pattern can stall the loop by
 * backtracking.
 */
final class Glob implements Predicate<byte[]> {
  /** For each byte, the steps that accept it. Position n means that n steps are matched. */
  private final long[][] accepting;

  /** The positions at which a star lets any byte pass. */
  private final long[] starred;

  private final int steps;

  Glob(byte[] pattern) {
    accepting = new long[256][pattern.length / 64 + 1];
    starred = new long[pattern.length / 64 + 1];
    int step = 0;
    for (int at = 0; at < pattern.length; at++) {
      if (pattern[at] == '*') {
        starred[step / 64] |= 1L << step;
        continue;
      }
      var bytes = new BitSet(256);
      switch (pattern[at]) {
        case '?' -> bytes.set(0, 256);
        case '[' -> at = readClass(pattern, at + 1, bytes);
        case '\\' -> bytes.set(pattern[at + 1 < pattern.length ? ++at : at] & 0xff);
        default -> bytes.set(pattern[at] & 0xff);
      }
      for (int each = bytes.nextSetBit(0); each >= 0; each = bytes.nextSetBit(each + 1)) {
        accepting[each][step / 64] |= 1L << step;
      }
      step++;
    }
    steps = step;
  }

  @Override
  public boolean test(byte[] text) {
    long[] positions = new long[starred.length];
    positions[0] = 1;
    for (byte each : text) {
      long carry = 0;
      for (int i = 0; i < positions.length; i++) {
        long advancing = positions[i] & accepting[each & 0xff][i];
        positions[i] = (advancing << 1) | carry | (positions[i] & starred[i]);
        carry = advancing >>> 63;
      }
    }
    return (positions[steps / 64] & (1L << steps)) != 0;
  }

  /** Returns the index of the closing bracket, or the pattern's length if there is none. */
  private static int readClass(byte[] pattern, int from, BitSet bytes) {
    boolean negated = from < pattern.length && pattern[from] == '^';
    int at = negated ? from + 1 : from;
    for (; at < pattern.length && pattern[at] != ']'; at++) {
      int first = pattern[at] & 0xff;
      if (first == '\\' && at + 1 < pattern.length) {
        bytes.set(pattern[++at] & 0xff);
      } else if (at + 2 < pattern.length && pattern[at + 1] == '-') {
        at += 2;
        int last = pattern[at] & 0xff;
        bytes.set(Math.min(first, last), Math.max(first, last) + 1);
      } else {
        bytes.set(first);
      }
    }
    if (negated) {
      bytes.flip(0, 256);
    }
    return at;
  }
}
