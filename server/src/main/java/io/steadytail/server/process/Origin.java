package io.steadytail.server.process;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;

/**
 * Tells a folder from a copy of its files, by a file that holds its own time of creation. No tool
 * can copy that time, and no restart, rename, remount or change of owner alters it.
 */
final class Origin {
  static final String FILE = "origin";

  /** Java gives the time of the last change where there is none of creation, so we fix that one. */
  private static final FileTime UNKNOWN = FileTime.fromMillis(0);

  private Origin() {}

  /** Without the file, a folder is from an older release, or an operator vouches for it. */
  static boolean isCopy(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    if (!Files.exists(file)) {
      return false;
    }
    // If only one of the two is unknown, the file has come from another file system.
    return !new String(Files.readAllBytes(file), US_ASCII).equals(creationOf(file));
  }

  /** Makes the folder count as the original. It blocks. */
  static void mark(Path folder) throws IOException {
    if (Files.exists(folder.resolve(FILE)) && !isCopy(folder)) {
      return;
    }
    Path draft = folder.resolve(FILE + ".new");
    Files.deleteIfExists(draft);
    Files.setLastModifiedTime(Files.createFile(draft), UNKNOWN);
    Files.setLastModifiedTime(Files.writeString(draft, creationOf(draft)), UNKNOWN);
    sync(draft);
    Files.move(draft, folder.resolve(FILE), ATOMIC_MOVE);
    sync(folder);
  }

  private static String creationOf(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).creationTime().toMillis() + "\n";
  }

  private static void sync(Path path) throws IOException {
    try (var channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }
}
