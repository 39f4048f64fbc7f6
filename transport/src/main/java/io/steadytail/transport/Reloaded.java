package io.steadytail.transport;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What some files last said that made sense. Contents are compared rather than times, since copying
 * and swapping links keep or lose those.
 */
public final class Reloaded<T> {
  private static final Logger LOG = LoggerFactory.getLogger(Reloaded.class);

  /** Files count only if they stay the same for this long, since a copy may be under way. */
  private static final long SETTLE_NANOS = 200_000_000;

  /** Files that were refused may become right, as a certificate does whose time has yet to come. */
  private static final long RETRY_NANOS = 5_000_000_000L;

  /** Reads the files, and throws if they can't be used. */
  public interface Reader<T> {
    T read() throws IOException;
  }

  private final List<Path> files;
  private final Reader<T> reader;
  private final ReentrantLock lock = new ReentrantLock();
  private List<ByteBuffer> tried;
  private long triedNanos;
  private volatile T value;
  private volatile @Nullable String problem;

  /** Pipes are not followed. One that stands beside files must be read through {@link #bytesOf}. */
  public Reloaded(List<Path> files, Reader<T> reader) throws IOException {
    this.files = files.stream().filter(file -> !isPipe(file)).distinct().toList();
    this.reader = reader;
    tried = contents();
    value = reader.read();
  }

  /** What it said is gone once read, so the first reading must stand. */
  public static boolean isPipe(Path file) {
    return Files.exists(file) && !Files.isRegularFile(file);
  }

  /** Reads a file each time, but a pipe only now. */
  static Reader<byte[]> bytesOf(Path file) throws IOException {
    if (!isPipe(file)) {
      return () -> Files.readAllBytes(file);
    }
    byte[] said = Files.readAllBytes(file);
    return () -> said;
  }

  public T get() {
    return value;
  }

  /** Whether the files are not the ones in use, because they can't be used. */
  public boolean isRefused() {
    return problem != null;
  }

  /** Reads the files again, so it may block. */
  public T refresh() {
    lock.lock();
    try {
      reload();
    } catch (IOException | RuntimeException unusable) {
      String reason =
          unusable.getMessage()
              + (unusable instanceof NoSuchFileException ? " does not exist" : "");
      if (!reason.equals(problem)) {
        LOG.warn("Keeping what {} said before: {}", files, reason);
      }
      problem = reason;
    } finally {
      lock.unlock();
    }
    return value;
  }

  private void reload() throws IOException {
    List<ByteBuffer> found = contents();
    if (!found.equals(tried)) {
      LockSupport.parkNanos(SETTLE_NANOS);
    } else if (problem == null || System.nanoTime() - triedNanos < RETRY_NANOS) {
      return;
    }
    if (!found.equals(contents())) {
      return;
    }
    tried = found;
    triedNanos = System.nanoTime();
    T read = reader.read();
    if (found.equals(contents())) {
      value = read;
      problem = null;
      LOG.info("Reloaded {}", files);
    } else {
      tried = List.of();
    }
  }

  private List<ByteBuffer> contents() throws IOException {
    List<ByteBuffer> all = new ArrayList<>();
    for (Path file : files) {
      all.add(ByteBuffer.wrap(Files.readAllBytes(file)));
    }
    return all;
  }
}
