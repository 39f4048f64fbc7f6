package io.steadytail.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Makes commands that change the same files take turns, so that none undoes another's work. */
public final class Exclusive {
  private Exclusive() {}

  /** Waits for the lock, and makes its file and folder if need be. */
  public static Closeable lock(Path file) throws IOException {
    Files.createDirectories(file.toAbsolutePath().getParent());
    var channel = FileChannel.open(file, CREATE, WRITE);
    channel.lock();
    return channel;
  }
}
