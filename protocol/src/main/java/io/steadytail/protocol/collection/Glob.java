package io.steadytail.protocol.collection;

import io.steadytail.core.Limits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A Redis pattern over bytes: {@code *}, {@code ?}, {@code [a-z]}, {@code [^a]} and {@code \}.
 *
 * <p>It tracks every possible position at once as a bit, so no pattern can stall the loop by
 * backtracking.
 */
public final class Glob implements Predicate<byte[]> {
  public static final int MAX_BYTES = Limits.MAX_KEY_BYTES;
  public static final String TOO_LONG = "ERR pattern is over the limit of 1 KiB";

  /** The bytes that each step accepts. Position n means that n steps are matched. */
  private final List<BitSet> steps = new ArrayList<>();

  /** For each byte, the steps that accept it. Filled on use, so that compiling costs little. */
  private final long[] @Nullable [] accepting = new long[256][];

  /** The positions at which a star lets any byte pass. */
  private final long[] starred;

  private final boolean matchesEmpty;

  public Glob(byte[] pattern) {
    // In Redis no other run of stars does.
    matchesEmpty = pattern.length == 0 || (pattern.length == 1 && pattern[0] == '*');
    starred = new long[pattern.length / 64 + 1];
    for (int at = 0; at < pattern.length; at++) {
      if (pattern[at] == '*') {
        starred[steps.size() / 64] |= 1L << steps.size();
        continue;
      }
      var bytes = new BitSet(256);
      switch (pattern[at]) {
        case '?' -> bytes.set(0, 256);
        case '[' -> at = readClass(pattern, at + 1, bytes);
        case '\\' -> bytes.set(pattern[at + 1 < pattern.length ? ++at : at] & 0xff);
        default -> bytes.set(pattern[at] & 0xff);
      }
      steps.add(bytes);
    }
  }

  @Override
  public boolean test(byte[] text) {
    if (text.length == 0) {
      return matchesEmpty;
    }
    long[] positions = new long[starred.length];
    positions[0] = 1;
    for (byte each : text) {
      long[] accepted = stepsAccepting(each & 0xff);
      long carry = 0;
      for (int i = 0; i < positions.length; i++) {
        long advancing = positions[i] & accepted[i];
        positions[i] = (advancing << 1) | carry | (positions[i] & starred[i]);
        carry = advancing >>> 63;
      }
    }
    return (positions[steps.size() / 64] & (1L << steps.size())) != 0;
  }

  private long[] stepsAccepting(int value) {
    long[] known = accepting[value];
    if (known == null) {
      known = new long[starred.length];
      for (int step = 0; step < steps.size(); step++) {
        known[step / 64] |= steps.get(step).get(value) ? 1L << step : 0;
      }
      accepting[value] = known;
    }
    return known;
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
