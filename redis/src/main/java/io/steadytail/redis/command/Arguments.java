package io.steadytail.redis.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.core.Limits;
import io.steadytail.protocol.change.Numbers;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** A command's words, the name first. A word that doesn't fit ends in {@link Rejected}. */
final class Arguments {
  private static final int MAX_QUOTED_BYTES = 128;

  private final byte[][] words;

  Arguments(byte[][] words) {
    this.words = words;
  }

  int count() {
    return words.length;
  }

  byte[] bytes(int index) {
    return words[index];
  }

  List<byte[]> from(int index) {
    return Arrays.asList(Arrays.copyOfRange(words, index, words.length));
  }

  String text(int index) {
    return new String(words[index], UTF_8);
  }

  /** The start of a word, byte for byte, to quote in an error. */
  String quoted(int index) {
    return new String(words[index], 0, Math.min(words[index].length, MAX_QUOTED_BYTES), ISO_8859_1);
  }

  String keyword(int index) {
    return quoted(index).toLowerCase(Locale.ROOT);
  }

  long integer(int index) {
    String digits = quoted(index);
    try {
      long value = Long.parseLong(digits);
      if (Long.toString(value).equals(digits)) {
        return value;
      }
    } catch (NumberFormatException _) {
      // Rejected below, along with forms such as "+1" and "01".
    }
    throw new Rejected("ERR value is not an integer or out of range");
  }

  long positive(int index, String error) {
    Long number = Numbers.integer(words[index]);
    if (number == null || number <= 0) {
      throw new Rejected(error);
    }
    return number;
  }

  byte[] key(int index) {
    byte[] key = words[index];
    if (key.length > Limits.MAX_KEY_BYTES) {
      throw Rejected.unlikeRedis("ERR key of " + key.length + " bytes is over the limit of 1 KiB");
    }
    return key;
  }

  /** Every word after the name. */
  byte[][] keys() {
    byte[][] keys = new byte[words.length - 1][];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = key(i + 1);
    }
    return keys;
  }

  /** Checks the number of words of a subcommand. */
  void expectCount(int least, int most) {
    if (words.length < least || words.length > most) {
      throw Rejected.wrongCount(keyword(0) + "|" + keyword(1));
    }
  }

  Rejected unknownSubcommand() {
    return new Rejected(
        "ERR unknown subcommand '%s'. Try %s HELP."
            .formatted(quoted(1), keyword(0).toUpperCase(Locale.ROOT)));
  }

  Rejected unknownCommand() {
    var start = new StringBuilder();
    for (int i = 1; i < words.length && start.length() < MAX_QUOTED_BYTES; i++) {
      String word = quoted(i);
      int room = MAX_QUOTED_BYTES - start.length();
      start.append('\'').append(word, 0, Math.min(word.length(), room)).append("' ");
    }
    return new Rejected(
        "ERR unknown command '" + quoted(0) + "', with args beginning with: " + start);
  }
}
