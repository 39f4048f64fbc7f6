package io.steadytail.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintStream;
import java.time.Duration;

/** What makes a node or a gateway end when it should, whatever has hung. */
public final class Daemon {
  /** With the JVM's own exit, it is within the 30 s that Kubernetes allows by default. */
  static final Duration LONGEST_STOP = Duration.ofSeconds(25);

  private Daemon() {}

  /** From now on, a log that nobody reads holds nothing up. */
  public static void guardOutput() {
    System.setOut(new PrintStream(new ImpatientStream(System.out), true, UTF_8));
    System.setErr(new PrintStream(new ImpatientStream(System.err), true, UTF_8));
  }

  /** Runs {@code stop} as the process ends, but not for ever. It may be cut short at any point. */
  public static void onExit(Runnable stop) {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> runAtMost(LONGEST_STOP, stop), "exit"));
  }

  static void runAtMost(Duration limit, Runnable stop) {
    try {
      if (!Thread.ofPlatform().name("stop").daemon().start(stop).join(limit)) {
        System.err.println("steadytail: ending now, since the stop has taken too long");
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
