package io.steadytail.client;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A copy of a key, to index what outlives its caller, who may then reuse the array. */
final class OwnKey implements Comparable<OwnKey> {
  private final byte[] bytes;
  private final int hash;

  OwnKey(byte[] borrowed) {
    hash = Arrays.hashCode(borrowed);
    bytes = borrowed.clone();
  }

  byte[] bytes() {
    return bytes;
  }

  /** Keeps a hash map quick when users' keys collide. */
  @Override
  public int compareTo(OwnKey other) {
    return Arrays.compare(bytes, other.bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof OwnKey key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
