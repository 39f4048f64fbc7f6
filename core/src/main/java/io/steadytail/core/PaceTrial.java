package io.steadytail.core;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Switches for a trial, which a run's name sets: s80-d1-t30-a1-u0. */
public final class PaceTrial {
  public static final Path FILE = Path.of("/tmp/steadytail-pace-trial");

  /** The most busy share in hundredths, or 0 for the rule by windows. */
  public static volatile int share = 80;

  /** A slow disk cuts at once (2), if it lasts (1), or never (0). */
  public static volatile int disk = 2;

  /** Clients' tails up to so many tenths of a millisecond are harmless. */
  public static volatile int tail = 30;

  public static volatile int ahead = 1;
  public static volatile int unthrottled;
  public static volatile String name = "";
  public static final long[] COUNTS = new long[3];

  static {
    read();
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              while (true) {
                java.util.concurrent.locks.LockSupport.parkNanos(1_000_000_000);
                read();
              }
            });
  }

  private PaceTrial() {}

  private static void read() {
    try {
      name = Files.readString(FILE);
      for (String word : name.split("-", -1)) {
        int value = Integer.parseInt(word.substring(1));
        switch (word.charAt(0)) {
          case 's' -> share = value;
          case 'd' -> disk = value;
          case 't' -> tail = value;
          case 'a' -> ahead = value;
          case 'u' -> unthrottled = value;
          default -> {}
        }
      }
    } catch (IOException | RuntimeException e) {
      // No trial.
    }
  }
}
