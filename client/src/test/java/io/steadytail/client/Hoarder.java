package io.steadytail.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** An application that fills its heap for good while a call waits. */
final class Hoarder {
  static final int ENDED = 42;
  static final int STILL_OPEN = 43;

  private static Object[] hoard = {};

  private Hoarder() {}

  public static void main(String[] arguments) {
    // Ending the process must not have to load a class.
    Runtime runtime = Runtime.getRuntime();
    runtime.addShutdownHook(new Thread(() -> {}));
    var settings = ClientSettings.of(arguments[0]).withLoops(1).withTimeout(Duration.ofSeconds(20));
    SteadytailClient client = SteadytailClient.connect(settings);
    boolean blocks = Boolean.parseBoolean(arguments[1]);
    Thread caller = Thread.currentThread();
    var held = new CompletableFuture<Boolean>();
    client.lanes().getFirst().loop().execute(() -> fillOnceWaiting(caller, held));
    while (!held.isDone()) {
      Thread.onSpinWait();
    }
    if (!blocks) {
      runtime.halt(watch(client.withTimeout(Duration.ofSeconds(1)).getAsync(new byte[1])));
    }
    try {
      client.withTimeout(Duration.ofSeconds(1)).get(new byte[1]);
    } catch (OutOfMemoryError | SteadytailException ended) {
      runtime.halt(ENDED);
    }
  }

  /** It takes no memory. */
  private static int watch(CompletableFuture<?> call) {
    for (int tenths = 0; tenths < 60 && !call.isDone(); tenths++) {
      LockSupport.parkNanos(call, 100_000_000);
    }
    return call.isDone() ? ENDED : STILL_OPEN;
  }

  private static void fillOnceWaiting(Thread caller, CompletableFuture<Boolean> held) {
    held.complete(true);
    while (LockSupport.getBlocker(caller) == null) {
      Thread.onSpinWait();
    }
    for (int size = 1 << 18; size > 0; ) {
      try {
        Object[] more = new Object[size];
        more[0] = hoard;
        hoard = more;
      } catch (OutOfMemoryError full) {
        size /= 8;
      }
    }
    while (true) {
      LockSupport.park();
    }
  }
}
