package io.steadytail.cli.rehearsal;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Callers that send requests as fast as they are answered, until it is closed. */
final class ScratchLoad {
  private static final Logger LOG = LoggerFactory.getLogger(ScratchLoad.class);
  private static final int HEAD_START = 100;
  private static final double MOST_OVER_THE_MEAN = 1.7;

  private final List<Thread> threads = new CopyOnWriteArrayList<>();
  private final LongAdder answered = new LongAdder();

  interface Caller {
    /** It is called again and again on a thread of its own, until that is interrupted. */
    void call(Share share) throws InterruptedException;
  }

  /** One caller's part of the load. */
  final class Share {
    private final LongAdder own = new LongAdder();

    /** Pipelined reads would otherwise be nearly all of the requests, and writes stay cold. */
    void awaitTurn() throws InterruptedException {
      while (own.sum() > HEAD_START + MOST_OVER_THE_MEAN * answered.sum() / threads.size()) {
        Thread.sleep(20);
      }
    }

    void count(@Nullable Throwable failure) {
      if (failure == null) {
        own.increment();
        answered.increment();
      } else {
        LOG.debug("a request failed: {}", failure.getMessage());
      }
    }
  }

  void add(Caller caller) {
    var share = new Share();
    Runnable untilClosed =
        () -> {
          try {
            while (!Thread.interrupted()) {
              caller.call(share);
            }
          } catch (InterruptedException _) {
            // Closed.
          }
        };
    threads.add(Thread.ofPlatform().name("scratch-load").daemon().unstarted(untilClosed));
    threads.getLast().start();
  }

  long answered() {
    return answered.sum();
  }

  /** It waits, so that no caller dials a port that another program may have by then. */
  void close() throws InterruptedException {
    threads.forEach(Thread::interrupt);
    for (Thread thread : threads) {
      thread.join();
    }
  }
}
