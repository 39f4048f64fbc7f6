package io.steadytail.core;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a value's bytes mean. It is kept beside the value, never in it, so no string can pass for
 * anything else, and the index knows it without the disk.
 *
 * <p>Files and messages keep its number in the top byte of the value's length. That byte is zero in
 * data from before there were types. A scan's reply has only four bits for the number. Each feature
 * takes numbers from its own range: 4 and 5 for lists, 6 to 9 for collections in pages, and 10 to
 * 12 for the records of transactions.
 */
public enum ValueType {
  STRING(0, "string"),
  HASH(1, "hash"),
  SET(2, "set"),
  SORTED_SET(3, "zset"),

  // Only nodes see these, whose value is a Patch.
  PAGED_HASH(6, "hash"),
  PAGED_SET(7, "set"),
  PAGED_SORTED_SET(8, "zset"),

  /** In place of a collection, the reply of the command that was sent to read it. */
  REPLY(9, "none");

  private static final ValueType[] ALL = values();
  private static final Numbering<ValueType> NUMBERS = new Numbering<>(ALL, ValueType::number, 16);
  private static final int LENGTH_BITS = 24;

  private final int number;
  private final String redisName;

  ValueType(int number, String redisName) {
    this.number = number;
    this.redisName = redisName;
  }

  /** Throws an {@link IllegalArgumentException} if there is no such type. */
  public static ValueType ofNumber(int number) {
    return NUMBERS.get(number);
  }

  public int number() {
    return number;
  }

  public boolean isPaged() {
    return this != packed();
  }

  /** Whether a client or a file may give a value this type. */
  public boolean isPublic() {
    return !isPaged() && this != REPLY;
  }

  /** The type of the same value as one array, which is how clients know it. */
  public ValueType packed() {
    return switch (this) {
      case PAGED_HASH -> HASH;
      case PAGED_SET -> SET;
      case PAGED_SORTED_SET -> SORTED_SET;
      default -> this;
    };
  }

  /** The type of the same collection in pages. */
  public ValueType paged() {
    return switch (this) {
      case HASH -> PAGED_HASH;
      case SET -> PAGED_SET;
      case SORTED_SET -> PAGED_SORTED_SET;
      default -> throw new IllegalStateException("only a collection has pages");
    };
  }

  /** What Redis's {@code TYPE} calls it. */
  public String redisName() {
    return redisName;
  }

  /** Null if Steadytail has no such type. */
  public static @Nullable ValueType ofRedisName(String name) {
    return Arrays.stream(ALL)
        .filter(type -> type.isPublic() && type.redisName.equals(name))
        .findAny()
        .orElse(null);
  }

  /** Joins it to a length. That of no value, -1, has no type. */
  public int pack(int valueBytes) {
    return valueBytes | number << LENGTH_BITS;
  }

  /**
   * The type in a {@link #pack packed} length.
   *
   * @throws IllegalArgumentException if there is no such type
   */
  public static ValueType of(int packed) {
    int number = packed == -1 ? 0 : packed >>> LENGTH_BITS;
    if (!NUMBERS.has(number)) {
      throw new IllegalArgumentException("impossible length " + packed);
    }
    return NUMBERS.get(number);
  }

  /** The length in a {@link #pack packed} one. */
  public static int lengthOf(int packed) {
    return packed < 0 ? packed : packed & ((1 << LENGTH_BITS) - 1);
  }

  /** Whether some value, or none, is {@link #pack packed} so. */
  public static boolean isPacked(int packed) {
    return packed == -1
        || (NUMBERS.has(packed >>> LENGTH_BITS) && lengthOf(packed) <= Limits.MAX_VALUE_BYTES);
  }
}
