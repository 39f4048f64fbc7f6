package io.steadytail.linux;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * An exclusive {@code flock} on a folder itself. Java's own locks need a file that is open for
 * writing, and such a file shuts out everybody but the user who made it.
 */
public final class FolderLock implements Closeable {
  private final Descriptor folder;

  private FolderLock(Descriptor folder) {
    this.folder = folder;
  }

  /** Waits for the lock, and first makes the folder if need be. */
  public static FolderLock take(Path folder) throws IOException {
    var lock = new FolderLock(new Descriptor(Files.createDirectories(folder.toAbsolutePath())));
    if (!lock.folder.lock()) {
      lock.close();
      throw new IOException("can't lock the folder " + folder);
    }
    return lock;
  }

  @Override
  public void close() {
    folder.close();
  }
}
