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
  private final Map<Kind, Flight> flights = new HashMap<>();
  private int waiting;

  /** Starts one quorum write of a value. */
  interface Writer {
    void put(byte[] key, byte[] value, Expiry expiry, long deadlineNanos, Outcome<Boolean> outcome);
  }

  /** Puts share only if they would be refused alike, and one with a life needs the time. */
  private record Kind(OwnKey key, boolean needsTime) {}

  private record Put(byte[] value, Expiry expiry, long deadlineNanos) {}

  SharedPuts(Loop loop, Writer writer, Runnable onShared) {
    this.loop = loop;
    this.writer = writer;
    this.onShared = onShared;
  }

  void put(byte[] key, byte[] value, Expiry expiry, long deadlineNanos, Outcome<Boolean> outcome) {
    var kind = new Kind(new OwnKey(key), expiry instanceof Expiry.After);
    Flight flight = flights.computeIfAbsent(kind, Flight::new);
    var put = new Put(value, expiry, deadlineNanos);
    if (flight.puts.count() < MOST_AT_ONCE
        || !flight.puts.oneEndsBy(deadlineNanos)
        || waiting >= MAX_WAITING) {
      flight.start(put, outcome);
    } else {
      flight.await(put, outcome);
    }
  }

  /** The puts of one kind that are under way. */
  private final class Flight {
    private final Kind kind;
    private final UnderWay puts = new UnderWay();
    private List<Caller<Boolean>> next = new ArrayList<>();
    private @Nullable Put last;

    Flight(Kind kind) {
      this.kind = kind;
    }

    void await(Put put, Outcome<Boolean> outcome) {
      if (last != null) {
        onShared.run();
      }
      if (last == null || put.deadlineNanos() - last.deadlineNanos() >= 0) {
        last = put;
      }
      waiting++;
      next.add(new Caller<>(put.deadlineNanos(), again(put, outcome)));
    }

    void start(Put put, Outcome<Boolean> outcome) {
      long number = puts.start(put.deadlineNanos());
      writer.put(
          kind.key().bytes(),
          put.value(),
          put.expiry(),
          put.deadlineNanos(),
          new Relay<>(outcome) {
            @Override
            public void succeeded(Boolean existed) {
              onPutEnded(number);
              super.succeeded(existed);
            }

            @Override
            public void failed(Failure failure, String reason) {
              onPutEnded(number);
              super.failed(failure, reason);
            }
          });
    }

    /** Starts over if the shared put is refused only because its owner has gone. */
    private Outcome<Boolean> again(Put put, Outcome<Boolean> outcome) {
      return new Relay<>(outcome) {
        @Override
        public void failed(Failure failure, String reason) {
          if (failure == Failure.REFUSED && reason.equals(Outcome.GONE) && isAwaited()) {
            put(kind.key().bytes(), put.value(), put.expiry(), put.deadlineNanos(), outcome);
          } else {
            super.failed(failure, reason);
          }
        }
      };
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
        flights.remove(kind);
      }
    }
  }
}
