package io.steadytail.core;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a value's bytes mean. It is kept beside the value, never in it, so no string can pass for
 * anything else, and the index knows it without the disk.
 *
 * <p>Files and messages keep it in the top byte of the value's length, by its place in this list.
 * That byte is zero in all that earlier releases wrote.
 */
public enum ValueType {
  STRING("string"),
  HASH("hash"),
  SET("set"),
  SORTED_SET("zset");

  private static final ValueType[] ALL = values();
  private static final int LENGTH_BITS = 24;

  private final String redisName;

  ValueType(String redisName) {
    this.redisName = redisName;
  }

  /** What Redis's {@code TYPE} calls it. */
  public String redisName() {
    return redisName;
  }

  /** Null if Steadytail has no such type. */
  public static @Nullable ValueType ofRedisName(String name) {
    return Arrays.stream(ALL).filter(type -> type.redisName.equals(name)).findAny().orElse(null);
  }

  /** Joins it to a length. That of no value, -1, has no type. */
  public int pack(int valueBytes) {
    return valueBytes | ordinal() << LENGTH_BITS;
  }

  /**
   * The type in a {@link #pack packed} length.
   *
   * @throws IllegalArgumentException if there is no such type
   */
  public static ValueType of(int packed) {
    int place = packed == -1 ? 0 : packed >>> LENGTH_BITS;
    if (place >= ALL.length) {
      throw new IllegalArgumentException("impossible length " + packed);
    }
    return ALL[place];
  }

  /** The length in a {@link #pack packed} one. */
  public static int lengthOf(int packed) {
    return packed < 0 ? packed : packed & ((1 << LENGTH_BITS) - 1);
  }

  /** Whether some value, or none, is {@link #pack packed} so. */
  public static boolean isPacked(int packed) {
    return packed == -1
        || (packed >>> LENGTH_BITS < ALL.length && lengthOf(packed) <= Limits.MAX_VALUE_BYTES);
  }
}
