package io.steadytail.server.security;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import io.steadytail.core.TextFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Files that only their owner can read. */
public final class SecretFiles {
  private SecretFiles() {}

  /** Makes or replaces a file, which only its owner can read then. */
  public static void write(Path file, String text) throws IOException {
    replace(file, text, null);
  }

  /**
   * Like {@link #write}, but a file that exists keeps its owner, group and mode, and a link to it
   * stays one: a service may depend on them to read it.
   */
  public static void update(Path file, String text) throws IOException {
    if (Files.exists(file)) {
      replace(file.toRealPath(), text, Files.readAttributes(file, PosixFileAttributes.class));
    } else {
      write(file, text);
    }
  }

  /** A temporary file is private from its first byte, and renaming it leaves no half of one. */
  private static void replace(Path file, String text, @Nullable PosixFileAttributes kept)
      throws IOException {
    Path folder = Files.createDirectories(file.toAbsolutePath().getParent());
    if (!Files.isWritable(folder)) {
      throw new IOException("can't save " + file + ": that needs the right to write its folder");
    }
    Path draft = Files.createTempFile(folder, ".draft", "");
    try (var entries = FileChannel.open(folder)) {
      Files.writeString(draft, text, WRITE, SYNC);
      if (kept != null) {
        var view = Files.getFileAttributeView(draft, PosixFileAttributeView.class);
        try {
          view.setGroup(kept.group());
          view.setOwner(kept.owner());
        } catch (FileSystemException denied) {
          throw new IOException("can't keep the owner and group of " + file, denied);
        }
        view.setPermissions(kept.permissions());
      }
      Files.move(draft, file, ATOMIC_MOVE);
      entries.force(true);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /** The first line of a file, as clients send it. {@link PasswordHash} ignores its padding. */
  public static String readPassword(Path file) throws IOException {
    return TextFiles.readVerbatim(file).lines().findFirst().orElse("");
  }

  /** The first two lines that are not blank. */
  static List<String> readPasswords(Path file) throws IOException {
    List<String> lines =
        TextFiles.readVerbatim(file)
            .lines()
            .filter(line -> !PasswordHash.unpadded(line).isEmpty())
            .limit(2)
            .toList();
    if (lines.isEmpty()) {
      throw new IOException(file + " holds no password");
    }
    return lines;
  }
}
