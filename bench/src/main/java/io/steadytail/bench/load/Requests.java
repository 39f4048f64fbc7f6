package io.steadytail.bench.load;

import io.steadytail.bench.check.Ledger;
import io.steadytail.bench.check.Ledger.Change;
import io.steadytail.bench.driver.Target;
import io.steadytail.bench.driver.Target.Answer;
import io.steadytail.bench.result.Kind;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends requests, and checks every answer against the ledger. Thread-safe. */
public final class Requests {
  private static final int WRONG_ANSWERS_SHOWN = 20;
  private static final long FAILURE_SHOWN_EVERY_NANOS = 5_000_000_000L;

  private final Workload workload;
  private final Target target;
  private final long originMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  private final long originNanos = System.nanoTime();
  private final Ledger ledger;
  private final AtomicInteger wrongAnswers = new AtomicInteger();

  private final LongAdder timedOut = new LongAdder();
  private final LongAdder uncertain = new LongAdder();

  /** By sort, so that writes which may fail don't hide why a read did, nor refusals a timeout. */
  private final Map<String, AtomicLong> nextFailureShown = new ConcurrentHashMap<>();

  /** With {@code preloaded}, a key that is absent and was not erased is a wrong answer. */
  public Requests(Workload workload, Target target, boolean preloaded) {
    this.workload = workload;
    this.target = target;

    ledger =
        new Ledger(
            new Ledger.Terms(
                workload.keys,
                workload::writesHere,
                preloaded,
                () -> workload.deleteShare + workload.expiringShare > 0,
                () -> workload.ttlMillis,
                target.monotonicReads()),
            () -> unixMicros(System.nanoTime()));
  }

  /** The share of all keys that have had a write acknowledged since then. */
  public double shareWrittenSince(long nanos) {
    long since = unixMicros(nanos);
    return (double)
            IntStream.range(0, workload.keys).filter(key -> ledger.floor(key) >= since).count()
        / workload.keys;
  }

  /** The failures that were no clean refusals. A write may count as both. */
  public record Unclean(long timedOut, long uncertain) {
    public Unclean since(Unclean earlier) {
      return new Unclean(timedOut - earlier.timedOut, uncertain - earlier.uncertain);
    }
  }

  public Unclean uncleanSoFar() {
    return new Unclean(timedOut.sum(), uncertain.sum());
  }

  private long unixMicros(long nanos) {
    return originMicros + (nanos - originNanos) / 1000;
  }

  Workload workload() {
    return workload;
  }

  void read(int key, Kind kind, Tally tally, long dueNanos) {
    Ledger.Read read = ledger.beginRead(key);
    target.get(
        name(key),
        new Timed<byte @Nullable []>(kind, tally, dueNanos) {
          @Override
          void check(byte @Nullable [] value) {
            verify(read, value, tally);
          }
        });
  }

  void lookUp(int[] keys, Tally tally, long dueNanos) {
    var reads = new Ledger.Read[keys.length];
    List<byte[]> names = new ArrayList<>(keys.length);
    for (int i = 0; i < keys.length; i++) {
      reads[i] = ledger.beginRead(keys[i]);
      names.add(name(keys[i]));
    }
    target.getAll(
        names,
        new Timed<List<byte @Nullable []>>(Kind.LOOKUP, tally, dueNanos) {
          @Override
          void check(List<byte @Nullable []> values) {
            for (int i = 0; i < keys.length; i++) {
              verify(reads[i], values.get(i), tally);
            }
          }
        });
  }

  void write(int key, Change change, int bytes, Tally tally, long dueNanos) {
    write(
        key,
        change,
        bytes,
        new Timed<@Nullable Object>(Kind.WRITE, tally, dueNanos) {
          @Override
          void check(@Nullable Object acknowledgement) {}
        });
  }

  void write(int key, Change change, int bytes, Answer<@Nullable Object> then) {
    Ledger.Write write = ledger.begin(key, change);
    Answer<@Nullable Object> answer =
        new Answer<@Nullable Object>() {
          @Override
          public void succeeded(@Nullable Object result) {
            ledger.acknowledged(write);
            then.succeeded(result);
          }

          @Override
          public void failed(String reason, boolean mayApply) {
            ledger.failed(write, mayApply);
            then.failed(reason, mayApply);
          }
        };
    if (change == Change.DELETE) {
      target.delete(name(key), answer);
    } else {
      long ttlMillis = change == Change.PUT_EXPIRING ? workload.ttlMillis : 0;
      target.put(name(key), ledger.value(write, bytes), ttlMillis, answer);
    }
  }

  private void verify(Ledger.Read read, byte @Nullable [] value, Tally tally) {
    String fault = ledger.fault(read, value);
    if (fault != null && target.keepsData()) {
      tally.wrong();
      if (wrongAnswers.incrementAndGet() <= WRONG_ANSWERS_SHOWN) {
        System.err.printf("WRONG ANSWER for rider:%010d: %s%n", read.key(), fault);
      }
    }
  }

  private static byte[] name(int key) {
    byte[] name = {'r', 'i', 'd', 'e', 'r', ':', 0, 0, 0, 0, 0, 0, 0, 0, 0, 0};
    for (int i = name.length - 1, rest = key; name[i] == 0; i--, rest /= 10) {
      name[i] = (byte) ('0' + rest % 10);
    }
    return name;
  }

  private abstract class Timed<T extends @Nullable Object> implements Answer<T> {
    private final Kind kind;
    private final Tally tally;
    private final long dueNanos;

    Timed(Kind kind, Tally tally, long dueNanos) {
      this.kind = kind;
      this.tally = tally;
      this.dueNanos = dueNanos;
    }

    abstract void check(T result);

    @Override
    public void succeeded(T result) {
      check(result);
      tally.succeeded(kind, dueNanos);
    }

    @Override
    public void failed(String reason, boolean mayApply) {
      tally.failed(kind);
      boolean late = reason.contains("deadline passed") || reason.contains("timed out");
      if (late) {
        timedOut.increment();
      }
      if (mayApply && kind == Kind.WRITE) {
        uncertain.increment();
      }
      AtomicLong due =
          nextFailureShown.computeIfAbsent(
              late ? "late" : kind.name(), _ -> new AtomicLong(Long.MIN_VALUE));
      long next = due.get();
      long now = System.nanoTime();
      if (now > next && due.compareAndSet(next, now + FAILURE_SHOWN_EVERY_NANOS)) {
        System.err.println("a " + kind + " failed: " + reason);
      }
    }
  }
}
