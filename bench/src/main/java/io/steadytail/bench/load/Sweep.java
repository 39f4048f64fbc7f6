package io.steadytail.bench.load;

import io.steadytail.bench.check.Ledger.Change;
import io.steadytail.bench.driver.Target.Answer;
import io.steadytail.bench.result.Cost;
import io.steadytail.bench.result.Kind;
import io.steadytail.bench.result.Window;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Untimed passes over all of this generator's keys, in a closed loop. */
public final class Sweep {
  private static final int READS_IN_FLIGHT = 256;
  private static final int LEAST_WRITES_IN_FLIGHT = 1024;
  private static final int MOST_WRITES_IN_FLIGHT = 4096;

  /** Each write waits for a commit, so it takes more small ones to keep the nodes busy. */
  private static final int BYTES_IN_FLIGHT = 256 << 10;

  private static final long PATIENCE_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long PROGRESS_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Requests requests;
  private final Workload workload;
  private final Draws draws;
  private final int writesInFlight;
  private final Semaphore room;
  private final Queue<Integer> retries = new ConcurrentLinkedQueue<>();
  private volatile long lastSuccessNanos = System.nanoTime();
  private volatile String lastFailure = "";

  public Sweep(Requests requests) {
    this.requests = requests;
    this.workload = requests.workload();
    draws = new Draws(workload, new SplittableRandom(workload.seed));
    long fitting = (long) (BYTES_IN_FLIGHT / workload.meanValueBytes());
    writesInFlight = Math.clamp(fitting, LEAST_WRITES_IN_FLIGHT, MOST_WRITES_IN_FLIGHT);
    room = new Semaphore(writesInFlight);
  }

  /** Writes each key once, retrying until that succeeds. */
  public void preload() throws InterruptedException {
    long start = System.nanoTime();
    long shown = start;
    for (int key = workload.generator; key < workload.keys; key += workload.generators) {
      retryFailed();
      put(key);
      if (System.nanoTime() - shown > PROGRESS_NANOS) {
        shown = System.nanoTime();
        System.out.printf("preloading: %d%%%n", 100L * key / workload.keys);
      }
    }
    finish();
    System.out.printf(
        "preloaded %,d keys in %.1f s%n",
        workload.keys / workload.generators, (System.nanoTime() - start) / 1e9);
  }

  /** Writes keys as the workload draws them, so that the log fills with garbage as it would. */
  public void overwrite(int count) throws InterruptedException {
    for (int i = 0; i < count; i++) {
      retryFailed();
      put(draws.writeKey(0));
    }
    finish();
  }

  /** Checks every {@code stride}th key, which finds lost writes that the traffic did not read. */
  public Window readBack(int stride) throws InterruptedException {
    Tally tally = new Tally();
    for (int key = workload.generator; key < workload.keys; key += workload.generators * stride) {
      while (tally.unfinished(Kind.READ) >= READS_IN_FLIGHT) {
        Thread.sleep(1);
      }
      tally.begin(Kind.READ);
      requests.read(key, Kind.READ, tally, System.nanoTime());
    }
    while (tally.unfinished(Kind.READ) > 0) {
      Thread.sleep(1);
    }
    return tally.close(0, 1, Cost.NONE);
  }

  private void finish() throws InterruptedException {
    do {
      retryFailed();
      room.acquire(writesInFlight);
      room.release(writesInFlight);
    } while (!retries.isEmpty());
  }

  private void retryFailed() throws InterruptedException {
    for (Integer key = retries.poll(); key != null; key = retries.poll()) {
      if (System.nanoTime() - lastSuccessNanos > PATIENCE_NANOS) {
        throw new IllegalStateException("no write has succeeded for a minute: " + lastFailure);
      }
      TimeUnit.MICROSECONDS.sleep(50);
      put(key);
    }
  }

  private void put(int key) throws InterruptedException {
    room.acquire();
    requests.write(
        key,
        Change.PUT,
        draws.valueBytes(),
        new Answer<@Nullable Object>() {
          @Override
          public void succeeded(@Nullable Object result) {
            lastSuccessNanos = System.nanoTime();
            room.release();
          }

          @Override
          public void failed(String reason, boolean mayApply) {
            lastFailure = reason;
            retries.add(key);
            room.release();
          }
        });
  }
}
