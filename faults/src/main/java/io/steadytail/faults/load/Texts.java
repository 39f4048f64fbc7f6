package io.steadytail.faults.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.steadytail.faults.history.Step;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The values of a key that takes conditional writes. The record has a short text, and the store has
 * each of its characters {@code stretch} times, so that values of many sizes can be appended to.
 */
record Texts(int stretch) {
  static Texts of(String key) {
    return new Texts(key.contains("/call-wide/") ? 2_500 : key.contains("/call-long/") ? 40 : 1);
  }

  byte[] bytes(String text) {
    byte[] bytes = new byte[text.length() * stretch];
    for (int i = 0; i < text.length(); i++) {
      Arrays.fill(bytes, i * stretch, (i + 1) * stretch, (byte) text.charAt(i));
    }
    return bytes;
  }

  String text(byte @Nullable [] bytes) {
    if (bytes == null) {
      return Step.ABSENT;
    }
    byte[] firsts = new byte[bytes.length / stretch];
    for (int i = 0; i < firsts.length; i++) {
      firsts[i] = bytes[i * stretch];
    }
    String text = new String(firsts, ISO_8859_1);
    return text.matches("[0-9,]+") && Arrays.equals(bytes, bytes(text)) ? text : Step.GARBLED;
  }

  String length(long bytes) {
    return bytes % stretch == 0 ? Long.toString(bytes / stretch) : Step.GARBLED;
  }

  static String whether(boolean done) {
    return done ? Step.YES : Step.NO;
  }
}
