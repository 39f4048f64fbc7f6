package io.steadytail.replica.peer;

import io.steadytail.engine.KeyOrder;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter, which may overstate a set of keys but never misses one. It is saved and sent, so
 * its size and its hashes are part of the formats.
 *
 * @param bits null if it stands for every key. They never change
 */
public record KeyFilter(@Nullable BitSet bits) {
  public static final int BYTES = 2 << 10;
  public static final KeyFilter NONE = new KeyFilter(new BitSet());
  public static final KeyFilter ALL = new KeyFilter(null);

  private static final int BITS = BYTES * Byte.SIZE;
  private static final int PROBES = 4;

  public static KeyFilter of(List<byte[]> keys) {
    BitSet bits = new BitSet();
    keys.forEach(key -> probes(key).forEach(bits::set));
    return new KeyFilter(bits);
  }

  static KeyFilter decode(byte @Nullable [] bytes) {
    return bytes == null || bytes.length > BYTES ? ALL : new KeyFilter(BitSet.valueOf(bytes));
  }

  byte @Nullable [] encode() {
    return bits == null ? null : bits.toByteArray();
  }

  public boolean mayHold(byte[] key) {
    return bits == null || probes(key).allMatch(bits::get);
  }

  /** The more there are, the more keys it takes for its own. */
  public int bitsSet() {
    return bits == null ? BITS : bits.cardinality();
  }

  public KeyFilter union(KeyFilter other) {
    if (bits == null || other.bits == null) {
      return ALL;
    }
    BitSet both = (BitSet) bits.clone();
    both.or(other.bits);
    return new KeyFilter(both);
  }

  private static IntStream probes(byte[] key) {
    long hash = KeyOrder.hash(key);
    return IntStream.range(0, PROBES).map(i -> (int) (hash >>> (i * Short.SIZE)) & (BITS - 1));
  }
}
