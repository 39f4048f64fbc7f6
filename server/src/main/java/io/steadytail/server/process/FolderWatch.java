package io.steadytail.server.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Notices when a node's folder is no longer the one that its next start would open: it was deleted,
 * moved, replaced or mounted over. Open files go on working, so nothing else would.
 *
 * <p>Each store watches the files within its own folder, since it can write them again.
 */
final class FolderWatch {
  private static final Duration INTERVAL = Duration.ofMillis(500);

  private final Map<Path, Object> inodes = new LinkedHashMap<>();
  private final List<Path> rewritten;
  private final Set<Path> seen = new TreeSet<>();

  /**
   * @param fixed files and folders that must stay the very ones that they are now
   * @param rewritten files that are replaced as they are saved, and must stay once they exist
   */
  FolderWatch(List<Path> fixed, List<Path> rewritten) throws IOException {
    this.rewritten = rewritten;
    for (Path path : fixed) {
      inodes.put(path, inodeOf(path));
    }
  }

  /** Looks on a thread of its own, since a disk may hang, until it has a reason to give. */
  void start(Consumer<String> lost) {
    Thread.ofPlatform().daemon().name("folder-watch").start(() -> watch(lost));
  }

  /** It blocks. */
  Optional<Path> firstLost() {
    for (Map.Entry<Path, Object> fixed : inodes.entrySet()) {
      if (isReplaced(fixed.getKey(), fixed.getValue())) {
        return Optional.of(fixed.getKey());
      }
    }
    rewritten.stream().filter(Files::exists).forEach(seen::add);
    return seen.stream().filter(Files::notExists).findFirst();
  }

  private void watch(Consumer<String> lost) {
    try {
      Optional<Path> gone = firstLost();
      for (; gone.isEmpty(); gone = firstLost()) {
        Thread.sleep(INTERVAL);
      }
      lost.accept(
          gone.get()
              + " was deleted, moved or replaced while the node ran. Put the data folder back if"
              + " you can, and start the node again. It takes what it lacks from its peers");
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static boolean isReplaced(Path path, Object inode) {
    try {
      return !inodeOf(path).equals(inode);
    } catch (NoSuchFileException _) {
      return true;
    } catch (IOException _) {
      // A disk that fails may recover, and the stores step aside meanwhile (R12).
      return false;
    }
  }

  private static Object inodeOf(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }
}
