package io.steadytail.protocol.collection;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.steadytail.protocol.change.Numbers;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteOrder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Doubles, in the forms that Valkey reads and writes. */
public final class Scores {
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?+(\\d++\\.?+\\d*+|\\.\\d++)([eE][+-]?+\\d++)?+");
  private static final int DEGREE_PLACES = 17;
  private static final int DISTANCE_PLACES = 4;

  private static final VarHandle DOUBLES =
      MethodHandles.byteArrayViewVarHandle(double[].class, ByteOrder.BIG_ENDIAN);

  private Scores() {}

  /** As a row of a sorted set holds it. */
  static byte[] payloadOf(double score) {
    byte[] payload = new byte[Double.BYTES];
    write(payload, 0, score + 0.0); // There is only one zero.
    return payload;
  }

  static double ofPayload(byte[] payload) {
    return read(payload, 0);
  }

  static void write(byte[] bytes, int at, double score) {
    DOUBLES.set(bytes, at, score);
  }

  static double read(byte[] bytes, int at) {
    return (double) DOUBLES.get(bytes, at);
  }

  /** NaN unless it is infinity by name, or a decimal number that neither overflows nor vanishes. */
  static double parse(byte[] word) {
    return parse(word, false);
  }

  /** The end of a range may do either. */
  static double parseBound(byte[] word) {
    return parse(word, true);
  }

  private static double parse(byte[] word, boolean anySize) {
    if (word.length > Numbers.MAX_BYTES) {
      return Double.NaN;
    }
    Matcher decimal = DECIMAL.matcher(new String(word, ISO_8859_1));
    if (decimal.matches()) {
      double number = Double.parseDouble(decimal.group());
      boolean vanished = number == 0 && decimal.group(1).chars().anyMatch(digit -> digit > '0');
      return !anySize && (vanished || Double.isInfinite(number)) ? Double.NaN : number;
    } else if (Numbers.isInfinite(word)) {
      return word[0] == '-' ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
    }
    return Double.NaN;
  }

  /** The fewest digits that give the score back, with an exponent where Valkey has one. */
  public static String text(double score) {
    if (Double.compare(score, 0.0) < 0) {
      return "-" + text(-score);
    } else if (Double.isInfinite(score)) {
      return "inf";
    } else if (score <= 0x1p62 && score == Math.rint(score)) {
      return Long.toString((long) score);
    }
    BigDecimal exact = BigDecimal.valueOf(score).stripTrailingZeros();
    int places = exact.scale();
    int exponent = exact.precision() - places - 1;
    if (places <= 0 ? places >= -7 : places < 7 || Math.abs(exponent) < 4) {
      return exact.toPlainString();
    }
    return exact.scaleByPowerOfTen(-exponent).toPlainString()
        + (exponent < 0 ? "e" : "e+")
        + exponent;
  }

  public static String degrees(double degrees) {
    return new BigDecimal(degrees)
        .setScale(DEGREE_PLACES, RoundingMode.HALF_EVEN)
        .stripTrailingZeros()
        .toPlainString();
  }

  static String distance(double distance) {
    long scaled = (long) Math.rint(distance * Math.pow(10, DISTANCE_PLACES));
    return BigDecimal.valueOf(scaled, DISTANCE_PLACES).toPlainString();
  }
}
