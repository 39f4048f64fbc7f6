package io.steadytail.bench.single;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.steadytail.bench.check.Ledger;
import io.steadytail.bench.load.Proc;
import io.steadytail.client.SteadytailClient;
import io.steadytail.client.SteadytailException;
import io.steadytail.client.UncertainException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Little but a client: threads that sleep until a Poisson arrival, and then read or write one of a
 * few keys, five reads to a write. Every answer is checked.
 */
final class Application {
  /** How the client is called. */
  enum Calls {
    /** One thread, with futures. */
    ASYNC,
    PLATFORM,
    VIRTUAL
  }

  /** The process's CPU and context switches are for each operation. */
  record Figures(
      long operations, long failed, double micros, double compilerMicros, double switches) {
    /** What is left once an application has run for long. */
    double settledMicros() {
      return micros - compilerMicros;
    }
  }

  private static final int KEYS = 10_000;
  private static final int VALUE_BYTES = 1024;
  private static final int WARM_UP_RATE = 8_000;
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final List<ProcessHandle> SELF = List.of(ProcessHandle.current());

  private final SteadytailClient client;
  private final int callers;
  private final List<byte[]> names =
      IntStream.range(0, KEYS).mapToObj(i -> "trip:%011d".formatted(i).getBytes(US_ASCII)).toList();
  private final Ledger ledger;
  private final LongAdder failed = new LongAdder();
  private final LongAdder wrong = new LongAdder();

  Application(SteadytailClient client, int callers) {
    this.client = client;
    this.callers = callers;
    long originMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    long originNanos = System.nanoTime();
    ledger =
        new Ledger(
            new Ledger.Terms(KEYS, _ -> true, false, () -> false, () -> 1, true),
            () -> originMicros + (System.nanoTime() - originNanos) / 1000);
  }

  void preload() {
    for (int from = 0; from < KEYS; from += 200) {
      CompletableFuture.allOf(
              IntStream.range(from, from + 200)
                  .mapToObj(this::putAsync)
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    }
  }

  /** At the measured rates, the compiler would still be at work many minutes later. */
  void warmUp(Calls calls, int seconds) throws InterruptedException {
    call(calls, WARM_UP_RATE, seconds);
  }

  Figures call(Calls calls, int rate, int seconds) throws InterruptedException {
    return run(calls, rate, seconds, calls == Calls.ASYNC ? this::callAsync : this::callBlocking);
  }

  /** The same threads wake as often, and call nothing. */
  Figures pace(Calls calls, int rate, int seconds) throws InterruptedException {
    return run(calls, rate, seconds, () -> {});
  }

  long wrongAnswers() {
    return wrong.sum();
  }

  private Figures run(Calls calls, int rate, int seconds, Runnable operation)
      throws InterruptedException {
    int count = calls == Calls.ASYNC ? 1 : callers;
    Thread.Builder builder = calls == Calls.VIRTUAL ? Thread.ofVirtual() : Thread.ofPlatform();
    // The threads' start and end are outside the measured time.
    long margin = SECOND_NANOS / 10;
    long end = System.nanoTime() + seconds * SECOND_NANOS + 2 * margin;
    LongAdder begun = new LongAdder();
    List<Thread> threads =
        IntStream.range(0, count)
            .mapToObj(
                _ -> builder.start(() -> arrive((double) rate / count, end, begun, operation)))
            .toList();
    sleepUntil(end - seconds * SECOND_NANOS - margin);
    var before = Proc.runs(SELF);
    begun.reset();
    failed.reset();
    sleepUntil(end - margin);
    long operations = Math.max(1, begun.sum());
    var after = Proc.runs(SELF);
    Proc.Run used = Proc.since(before, after);
    Proc.Run compiled = Proc.since(before, Proc.compilers(after));
    for (Thread thread : threads) {
      thread.join();
    }
    return new Figures(
        operations,
        failed.sum(),
        used.nanos() / 1e3 / operations,
        compiled.nanos() / 1e3 / operations,
        (double) used.switches() / operations);
  }

  private static void arrive(double rate, long end, LongAdder begun, Runnable operation) {
    for (long due = System.nanoTime(); ; ) {
      due += (long) (ThreadLocalRandom.current().nextExponential() * SECOND_NANOS / rate);
      sleepUntil(Math.min(due, end));
      if (System.nanoTime() >= end) {
        return;
      }
      begun.increment();
      operation.run();
    }
  }

  private static void sleepUntil(long nanos) {
    for (long left = nanos - System.nanoTime(); left > 0; left = nanos - System.nanoTime()) {
      LockSupport.parkNanos(left);
    }
  }

  @SuppressWarnings("NullAway") // It does not see @Nullable on an array type in another jar.
  private void callAsync() {
    int key = ThreadLocalRandom.current().nextInt(KEYS);
    if (writes()) {
      var _ = putAsync(key);
      return;
    }
    Ledger.Read read = ledger.beginRead(key);
    var _ =
        client
            .getAsync(names.get(key))
            .whenComplete(
                (value, error) -> {
                  if (error == null) {
                    check(read, value);
                  } else {
                    failed.increment();
                  }
                });
  }

  private CompletableFuture<?> putAsync(int key) {
    Ledger.Write write = ledger.begin(key, Ledger.Change.PUT);
    return client
        .putAsync(names.get(key), ledger.value(write, VALUE_BYTES))
        .handle((_, error) -> settle(write, error));
  }

  private void callBlocking() {
    int key = ThreadLocalRandom.current().nextInt(KEYS);
    if (writes()) {
      Ledger.Write write = ledger.begin(key, Ledger.Change.PUT);
      try {
        client.put(names.get(key), ledger.value(write, VALUE_BYTES));
        settle(write, null);
      } catch (SteadytailException error) {
        settle(write, error);
      }
      return;
    }
    Ledger.Read read = ledger.beginRead(key);
    try {
      check(read, client.get(names.get(key)));
    } catch (SteadytailException _) {
      failed.increment();
    }
  }

  private static boolean writes() {
    return ThreadLocalRandom.current().nextInt(6) == 0;
  }

  private Ledger.Write settle(Ledger.Write write, @Nullable Throwable error) {
    if (error == null) {
      ledger.acknowledged(write);
    } else {
      ledger.failed(write, error instanceof UncertainException);
      failed.increment();
    }
    return write;
  }

  private void check(Ledger.Read read, byte @Nullable [] value) {
    String fault = ledger.fault(read, value);
    if (fault != null) {
      wrong.increment();
      System.err.println("WRONG ANSWER for key " + read.key() + ": " + fault);
    }
  }
}
