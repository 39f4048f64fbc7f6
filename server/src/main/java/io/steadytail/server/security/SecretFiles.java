package io.steadytail.server.security;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;

/** Files that only their owner can read. */
public final class SecretFiles {
  private SecretFiles() {}

  /** A temporary file is private from its first byte, and renaming it leaves no half of one. */
  public static void write(Path file, String text) throws IOException {
    Path folder = Files.createDirectories(file.toAbsolutePath().getParent());
    Path draft = Files.writeString(Files.createTempFile(folder, ".draft", ""), text);
    Files.move(draft, file, ATOMIC_MOVE);
  }

  /** The first line of a file. */
  public static String readPassword(Path file) throws IOException {
    return Files.readString(file).lines().findFirst().orElse("");
  }

  /** The first two lines that are not empty. */
  static List<String> readPasswords(Path file) throws IOException {
    List<String> lines =
        Files.readString(file).lines().filter(line -> !line.isEmpty()).limit(2).toList();
    if (lines.isEmpty()) {
      throw new IOException(file + " holds no password");
    }
    return lines;
  }

  public static String newPassword() {
    byte[] bytes = new byte[16];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
