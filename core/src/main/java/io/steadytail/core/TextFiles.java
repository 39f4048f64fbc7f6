package io.steadytail.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the files that people write or edit. They are UTF-8, and no other encoding is guessed. */
public final class TextFiles {
  private static final int MOST_BYTES = 64 << 20;

  private TextFiles() {}

  /** Drops byte-order marks, also those where one file was appended to another. */
  public static String read(Path file) throws IOException {
    return readVerbatim(file).replaceAll("(?m)^\uFEFF+", "");
  }

  /** Keeps a byte-order mark, which a password's hash from release 0.5.0 may include. */
  public static String readVerbatim(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a folder, not a file");
    }
    try (var in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(MOST_BYTES + 1);
      if (bytes.length > MOST_BYTES) {
        throw new IOException(file + " is larger than " + (MOST_BYTES >> 20) + " MiB");
      }
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      // UTF-16 without a mark would pass for UTF-8, with a zero beside each letter.
      if (text.indexOf(0) >= 0) {
        throw new CharacterCodingException();
      }
      return text;
    } catch (CharacterCodingException cause) {
      throw new IOException(file + " is not UTF-8 text; save it as UTF-8", cause);
    }
  }

  /** Takes the blanks off both ends of each line, where pasting leaves them. */
  public static String stripLines(String text) {
    return String.join("\n", text.lines().map(String::strip).toList());
  }
}
