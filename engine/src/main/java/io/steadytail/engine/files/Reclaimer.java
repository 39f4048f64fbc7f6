package io.steadytail.engine.files;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes a file's name at once, and frees its blocks a few at a time.
 *
 * <p>Freeing blocks may discard them on the device, and a virtual disk can serve nothing else
 * meanwhile. The file is held open after it has lost its name, so a crash frees the rest. That
 * takes space and a descriptor, so where either is short it is freed at once.
 */
final class Reclaimer {
  private static final Logger LOG = LoggerFactory.getLogger(Reclaimer.class);
  private static final int STEP_BYTES = 1 << 20;
  private static final int MAX_FILES = 1024;

  /** Deleted files may hold one part in so many of the free space, which other shards share. */
  private static final int FREE_OVER_HELD = 32;

  /** Pauses follow the steps' length, so they cost nothing on a disk where freeing is quick. */
  private static final int PAUSE_OVER_STEP = 20;

  private static final long LONGEST_PAUSE_NANOS = 100_000_000;

  private final ThreadPoolExecutor thread;
  private final LongSupplier freeBytes;
  private final IntSupplier mostFiles;
  private final AtomicLong heldBytes = new AtomicLong();

  Reclaimer(String name, LongSupplier freeBytes, IntSupplier mostFiles) {
    this.freeBytes = freeBytes;
    this.mostFiles = mostFiles;
    thread =
        new ThreadPoolExecutor(
            0,
            1,
            30,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_FILES),
            Thread.ofPlatform().name(name).daemon().factory());
  }

  /** It blocks. Says whether the file existed. */
  boolean delete(Path file) throws IOException {
    FileChannel channel;
    try {
      channel = FileChannel.open(file, StandardOpenOption.WRITE);
    } catch (NoSuchFileException _) {
      return false;
    }
    try {
      // Truncating would also empty a hard link, which may be somebody's copy (R11).
      boolean lastName = Files.getAttribute(file, "unix:nlink").equals(1);
      Files.delete(file);
      if (lastName && thread.getQueue().size() < mostFiles.getAsInt()) {
        long bytes = channel.size();
        thread.execute(() -> free(channel, bytes));
        heldBytes.addAndGet(bytes);
      } else {
        channel.close();
      }
    } catch (RejectedExecutionException _) {
      channel.close();
    } catch (IOException cause) {
      channel.close();
      throw cause;
    }
    return true;
  }

  /** What is left is freed without pauses. */
  void close() {
    thread.shutdown();
  }

  private void free(FileChannel channel, long bytes) {
    try (channel) {
      for (long size = bytes; size > 0 && mayTakeTime(); ) {
        size = (size - 1) / STEP_BYTES * STEP_BYTES;
        long startNanos = System.nanoTime();
        channel.truncate(size);
        long stepNanos = System.nanoTime() - startNanos;
        LockSupport.parkNanos(Math.min(PAUSE_OVER_STEP * stepNanos, LONGEST_PAUSE_NANOS));
      }
    } catch (IOException cause) {
      LOG.debug("a deleted file is freed all at once", cause);
    } finally {
      heldBytes.addAndGet(-bytes);
    }
  }

  private boolean mayTakeTime() {
    return !thread.isShutdown() && heldBytes.get() <= freeBytes.getAsLong() / FREE_OVER_HELD;
  }
}
