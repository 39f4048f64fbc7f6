package io.steadytail.client;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.Sharers.Caller;
import io.steadytail.core.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what writing a hot key costs its replicas. With several puts of a key under way, further
 * ones wait for one to end. Then only the last is sent, and it overwrites the others.
 *
 * <p>Invariant: a put is overwritten only by one that asks for its version after that put's call,
 * and succeeds only with it. So it takes effect just before that one, within its own call.
 */
final class SharedPuts {
  static final int MOST_AT_ONCE = 8;

  private static final int MAX_WAITING = 16_384;

  private final Loop loop;
  private final Writer writer;
  private final Runnable onShared;
  private final Map<OwnKey, Flight> flights = new HashMap<>();
  private int waiting;

  /** Starts one quorum write of a value. */
  interface Writer {
    void put(byte[] key, byte[] value, Expiry expiry, long deadlineNanos, Outcome<Boolean> outcome);
  }

  private record Put(byte[] value, Expiry expiry, long deadlineNanos) {}

  SharedPuts(Loop loop, Writer writer, Runnable onShared) {
    this.loop = loop;
    this.writer = writer;
    this.onShared = onShared;
  }

  void put(byte[] key, byte[] value, Expiry expiry, long deadlineNanos, Outcome<Boolean> outcome) {
    Flight flight = flights.computeIfAbsent(new OwnKey(key), Flight::new);
    var put = new Put(value, expiry, deadlineNanos);
    if (flight.puts.count() < MOST_AT_ONCE
        || !flight.puts.oneEndsBy(deadlineNanos)
        || waiting >= MAX_WAITING) {
      flight.start(put, outcome);
    } else {
      flight.await(put, outcome);
    }
  }

  /** The puts of one key that are under way. */
  private final class Flight {
    private final OwnKey key;
    private final UnderWay puts = new UnderWay();
    private List<Caller<Boolean>> next = new ArrayList<>();
    private @Nullable Put last;

    Flight(OwnKey key) {
      this.key = key;
    }

    /** Keeps only the value of the caller who will own the shared put. */
    void await(Put put, Outcome<Boolean> outcome) {
      if (last != null) {
        onShared.run();
      }
      if (last == null || put.deadlineNanos() - last.deadlineNanos() >= 0) {
        last = put;
      }
      waiting++;
      next.add(new Caller<>(put.deadlineNanos(), outcome));
    }

    void start(Put put, Outcome<Boolean> outcome) {
      long number = puts.start(put.deadlineNanos());
      writer.put(
          key.bytes(),
          put.value(),
          put.expiry(),
          put.deadlineNanos(),
          new Outcome<>() {
            @Override
            public void succeeded(Boolean existed) {
              onPutEnded(number);
              outcome.succeeded(existed);
            }

            @Override
            public void failed(Failure failure, String reason) {
              onPutEnded(number);
              outcome.failed(failure, reason);
            }

            @Override
            public void waited(String account) {
              outcome.waited(account);
            }

            @Override
            public boolean holdsUpReads() {
              return outcome.holdsUpReads();
            }

            @Override
            public boolean isAwaited() {
              return outcome.isAwaited();
            }
          });
    }

    private void onPutEnded(long number) {
      puts.end(number);
      Put put = last;
      if (put != null) {
        List<Caller<Boolean>> callers = next;
        next = new ArrayList<>();
        last = null;
        waiting -= callers.size();
        start(put, new Sharers<>(loop, callers, existed -> existed));
      } else if (puts.count() == 0) {
        flights.remove(key);
      }
    }
  }
}
