package io.steadytail.cli.data;

import java.time.Duration;

/** Counts keys, and prints a line about once a second. */
public final class Progress {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final long startNanos = System.nanoTime();
  private long printedNanos = startNanos;
  private long keys;
  private long bytes;

  public long keys() {
    return keys;
  }

  public void add(byte[] key, byte[] value) {
    keys++;
    bytes += key.length + value.length;
  }

  long bytes() {
    return bytes;
  }

  void show() {
    if (isDue()) {
      System.err.println(summary());
    }
  }

  public void say(String doing) {
    if (isDue()) {
      System.err.println(doing);
    }
  }

  public void show(double fractionDone) {
    if (isDue()) {
      System.err.printf("%3d%%  %s%n", (int) (100 * fractionDone), summary());
    }
  }

  private boolean isDue() {
    long now = System.nanoTime();
    boolean due = now - printedNanos >= INTERVAL_NANOS;
    printedNanos = due ? now : printedNanos;
    return due;
  }

  public String summary() {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    return "%,d keys (%,.1f MiB) in %.1f s".formatted(keys, bytes / (double) (1 << 20), seconds);
  }
}
