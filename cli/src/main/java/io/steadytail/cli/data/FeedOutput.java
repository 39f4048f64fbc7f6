package io.steadytail.cli.data;

import io.steadytail.cli.CommandFailure;
import io.steadytail.client.feed.FeedEvent;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Prints events so that each gets a line of its own, wherever an earlier run was stopped.
 *
 * <p>A kill or a full disk can tear a line. Its event comes again, since the cursor has not passed
 * it, but what is joined to the torn line would not. A file shows such a line, which is then ended.
 * A pipe does not, so the first line comes twice after any run that did not end by itself.
 */
final class FeedOutput {
  /** A pipe takes a write of this size whole or not at all. */
  private static final int PIPE_BUF = 4096;

  /** The reader of a pipe may have stalled. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

  private final ReentrantLock printing = new ReentrantLock(true);
  private final OutputStream out;
  private final @Nullable Path marker;
  private boolean mayBeTorn;
  private boolean isStopped;

  /**
   * @param written names what {@code to} writes to
   * @param cursorFile has a marker beside it, for as long as the output may end in a torn line
   */
  FeedOutput(OutputStream to, Path written, @Nullable Path cursorFile) throws IOException {
    out = new BufferedOutputStream(to, PIPE_BUF);
    if (endLastLine(written, to) || cursorFile == null) {
      marker = null;
    } else {
      marker = cursorFile.resolveSibling(cursorFile.getFileName() + ".printing");
      mayBeTorn = Files.exists(marker);
      Files.write(marker, new byte[0]);
    }
  }

  /** Returns false if it was stopped meanwhile. Some events are then left out. */
  boolean print(List<FeedEvent> events) {
    for (FeedEvent event : events) {
      if (!write(JsonLines.of(event))) {
        return false;
      }
    }
    return write(new byte[0]);
  }

  /** Call it once the reader has taken the last line. */
  void end() throws IOException {
    if (marker != null && !mayBeTorn) {
      Files.deleteIfExists(marker);
    }
  }

  /** Waits for the line that is being printed, and lets no other begin. Any thread may call it. */
  void stop() {
    try {
      if (printing.tryLock(LONGEST_WAIT.toNanos(), TimeUnit.NANOSECONDS)) {
        isStopped = true;
        printing.unlock();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** The buffer passes on whole lines only. An empty one flushes it. */
  private boolean write(byte[] line) {
    printing.lock();
    try {
      if (isStopped) {
        return false;
      } else if (line.length == 0) {
        out.flush();
      } else if (mayBeTorn) {
        out.write(line);
        out.write(line);
        out.flush();
        mayBeTorn = false;
      } else {
        out.write(line);
      }
      return true;
    } catch (IOException failure) {
      throw new CommandFailure("can't write the output: " + failure.getMessage());
    } finally {
      printing.unlock();
    }
  }

  /** Returns false if the output is no file that it can read. */
  private static boolean endLastLine(Path written, OutputStream to) throws IOException {
    if (!Files.isRegularFile(written) || !Files.isReadable(written)) {
      return false;
    }
    try (var file = new RandomAccessFile(written.toFile(), "r")) {
      file.seek(Math.max(0, file.length() - 1));
      int last = file.read();
      if (last >= 0 && last != '\n') {
        to.write('\n');
      }
    }
    return true;
  }
}
