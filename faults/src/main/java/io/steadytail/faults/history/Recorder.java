package io.steadytail.faults.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;

/** Writes a record, one line for each operation or note. Thread-safe. */
public final class Recorder implements AutoCloseable {
  private final long origin = System.nanoTime();
  private final Writer out;
  private long succeeded;
  private long failed;
  private long lastSuccessSent;

  public Recorder(Path file) throws IOException {
    out = Files.newBufferedWriter(file);
    note(Note.Kind.INFO, "began at " + Instant.now());
  }

  public long now() {
    return System.nanoTime() - origin;
  }

  public void add(Op op) {
    add(op.outcome(), op.toString());
  }

  public void add(Call call) {
    add(call.outcome(), call.toString());
  }

  private synchronized void add(Op.Outcome outcome, String line) {
    if (outcome == Op.Outcome.OK) {
      succeeded++;
    } else if (outcome.isFailure()) {
      failed++;
    }
    write(line);
  }

  public synchronized void note(Note.Kind kind, String text) {
    write(new Note(now(), kind, text).toString());
    System.out.printf(
        "%7.1f s  %,d ok, %,d failed  %s %s%n", now() / 1e9, succeeded, failed, kind, text);
  }

  /**
   * A pipeline is recorded when its last reply comes, which may be long after its first success.
   */
  public synchronized void noteSuccessSentAt(long time) {
    lastSuccessSent = Math.max(lastSuccessSent, time);
  }

  public synchronized long lastSuccessSent() {
    return lastSuccessSent;
  }

  public synchronized long succeeded() {
    return succeeded;
  }

  public synchronized long failed() {
    return failed;
  }

  private void write(String line) {
    try {
      out.append(line).append('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    out.close();
  }
}
