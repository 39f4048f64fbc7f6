package io.steadytail.server.process;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Gives a file's name to a draft that has been synced. Its methods block.
 *
 * <p>Without a journal, a folder and its files reach the disk in any order. So the old file must
 * outlast the sync of the folder, or a power cut can leave its name on whichever file is made next.
 */
final class Replacement {
  /** Makes a folder's names durable. */
  interface Sync {
    void of(Path folder) throws IOException;
  }

  private Replacement() {}

  /** A power cut leaves the old file, the new one, or neither. */
  static void put(Path draft, Path file, Sync sync) throws IOException {
    try (var _ = Files.isReadable(file) ? FileChannel.open(file) : null) {
      Files.move(draft, file, ATOMIC_MOVE);
      sync.of(file.resolveSibling("."));
    }
  }

  /**
   * A power cut leaves the old file or the new one, since a second name keeps the old from being
   * marked as deleted. That name touches it.
   */
  static void putWithoutGap(Path draft, Path file, Sync sync) throws IOException {
    Path second = file.resolveSibling(file.getFileName() + ".old");
    Files.deleteIfExists(second);
    try {
      Files.createLink(second, file);
    } catch (IOException | UnsupportedOperationException _) {
      // There is no old file, no room for the name, or no such thing as a hard link here.
    }
    put(draft, file, sync);
    Files.deleteIfExists(second);
  }
}
