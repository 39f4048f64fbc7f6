package io.steadytail.redis.resp;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits a line that a person typed, with the quotes and escapes that Redis accepts. */
final class InlineWords {
  private final byte[] line;
  private final int end;
  private final ByteArrayOutputStream word = new ByteArrayOutputStream();
  private int at;

  private InlineWords(byte[] line, int end) {
    this.line = line;
    this.end = end;
  }

  /** Null if the quotes don't balance. */
  static byte @Nullable [][] split(byte[] line, int length) {
    return new InlineWords(line, length).all();
  }

  private byte @Nullable [][] all() {
    List<byte[]> words = new ArrayList<>();
    while (at < end) {
      if (atSpaceOrEnd()) {
        at++;
      } else if (readWord()) {
        words.add(word.toByteArray());
        word.reset();
      } else {
        return null;
      }
    }
    return words.toArray(byte[][]::new);
  }

  private boolean readWord() {
    while (!atSpaceOrEnd()) {
      byte next = line[at++];
      if (next == '"' || next == '\'') {
        return readQuoted(next) && atSpaceOrEnd();
      }
      word.write(next);
    }
    return true;
  }

  private boolean readQuoted(byte quote) {
    while (at < end) {
      byte next = line[at++];
      if (next == quote) {
        return true;
      }
      boolean escape = next == '\\' && at < end && (quote == '"' || line[at] == quote);
      word.write(escape ? readEscaped() : next);
    }
    return false;
  }

  private int readEscaped() {
    byte next = line[at++];
    if (next == 'x'
        && at + 1 < end
        && HexFormat.isHexDigit(line[at])
        && HexFormat.isHexDigit(line[at + 1])) {
      at += 2;
      return HexFormat.fromHexDigit(line[at - 2]) << 4 | HexFormat.fromHexDigit(line[at - 1]);
    }
    return switch (next) {
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'b' -> '\b';
      case 'a' -> 7;
      default -> next;
    };
  }

  private boolean atSpaceOrEnd() {
    return at == end || line[at] == ' ' || line[at] == '\t' || line[at] == '\r';
  }
}
