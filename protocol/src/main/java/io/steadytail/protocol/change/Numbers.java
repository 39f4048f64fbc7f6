package io.steadytail.protocol.change;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** Values as numbers, in the forms that Redis reads and writes. */
public final class Numbers {
  private static final int LONGEST_INTEGER = 20;
  private static final int FRACTION_DIGITS = 17;

  /** About the range of a double. It bounds what one addition costs a replica's loop. */
  private static final int MOST_DIGITS = 309;

  /** No longer text counts as a number. */
  public static final int MAX_BYTES = 4 * MOST_DIGITS;

  static final BigDecimal OUT_OF_RANGE = BigDecimal.ONE.scaleByPowerOfTen(MOST_DIGITS);

  private Numbers() {}

  /** Null unless the bytes are exactly how a 64-bit integer is written. */
  public static @Nullable Long integer(byte[] bytes) {
    if (bytes.length > LONGEST_INTEGER) {
      return null;
    }
    String text = new String(bytes, ISO_8859_1);
    try {
      long number = Long.parseLong(text);
      return Long.toString(number).equals(text) ? number : null;
    } catch (NumberFormatException e) {
      return null;
    }
  }

  /** Null unless the bytes are a decimal number, with or without an exponent, that is in range. */
  public static @Nullable BigDecimal decimal(byte[] bytes) {
    if (bytes.length > MAX_BYTES) {
      return null;
    }
    try {
      var number = new BigDecimal(new String(bytes, ISO_8859_1));
      return isInRange(number) ? number : null;
    } catch (NumberFormatException e) {
      return null;
    }
  }

  /** Redis takes infinity for a number, and objects only to a sum with it. */
  public static boolean isInfinite(byte[] bytes) {
    return bytes.length <= "+infinity".length()
        && new String(bytes, ISO_8859_1).matches("(?i)[+-]?inf(inity)?");
  }

  public static byte[] bytes(long number) {
    return Long.toString(number).getBytes(ISO_8859_1);
  }

  /** Rounds to 17 places, and writes no exponent. */
  public static byte[] bytes(BigDecimal number) {
    BigDecimal rounded = number.setScale(FRACTION_DIGITS, RoundingMode.HALF_EVEN);
    return rounded.stripTrailingZeros().toPlainString().getBytes(ISO_8859_1);
  }

  public static boolean isInRange(BigDecimal number) {
    return number.scale() <= 2 * MOST_DIGITS
        && (long) number.precision() - number.scale() <= MOST_DIGITS;
  }
}
