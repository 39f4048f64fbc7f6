package io.steadytail.client;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.Sharers.Caller;
import io.steadytail.core.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what a hot key costs its replicas. While a key is being read, further callers in one turn
 * of the loop share a quorum read. With several of those under way, they wait for one to end.
 *
 * <p>Invariant: a caller shares only a read that starts after its own call, so it is linearizable.
 */
final class SharedReads {
  static final int MOST_AT_ONCE = 8;

  private static final int MAX_WAITING = 16_384;

  private final Loop loop;
  private final UnaryOperator<@Nullable Found> copy;
  private final Reader reader;
  private final Runnable onShared;
  private final Map<OwnKey, Flight> flights = new HashMap<>();
  private final Function<OwnKey, Flight> newFlight = Flight::new;
  private int waiting;

  /** Starts one quorum read of a value. */
  interface Reader {
    void read(byte[] key, int callers, long deadlineNanos, Outcome<@Nullable Found> outcome);
  }

  SharedReads(Loop loop, boolean copies, Reader reader, Runnable onShared) {
    this.copy = copies ? SharedReads::copy : UnaryOperator.identity();
    this.loop = loop;
    this.reader = reader;
    this.onShared = onShared;
  }

  void read(byte[] key, long deadlineNanos, Outcome<@Nullable Found> outcome) {
    Flight flight = flights.computeIfAbsent(new OwnKey(key), newFlight);
    boolean hasRoom = flight.reads.count() < MOST_AT_ONCE;
    if (flight.reads.count() == 0
        || (!hasRoom && !flight.reads.oneEndsBy(deadlineNanos))
        || waiting >= MAX_WAITING) {
      flight.start(1, deadlineNanos, outcome);
    } else {
      if (hasRoom && flight.next.isEmpty()) {
        loop.execute(flight::startNext);
      }
      if (flight.next.isEmpty()) {
        flight.next = new ArrayList<>();
      }
      waiting++;
      flight.next.add(new Caller<>(deadlineNanos, outcome));
    }
  }

  /** The reads of one key that are under way. */
  private final class Flight {
    private final OwnKey key;
    private final UnderWay reads = new UnderWay();
    private List<Caller<@Nullable Found>> next = List.of();

    Flight(OwnKey key) {
      this.key = key;
    }

    void start(int callers, long deadlineNanos, Outcome<@Nullable Found> outcome) {
      long number = reads.start(deadlineNanos);
      reader.read(
          key.bytes(),
          callers,
          deadlineNanos,
          new Outcome<>() {
            @Override
            public void succeeded(@Nullable Found found) {
              onReadEnded(number);
              outcome.succeeded(found);
            }

            @Override
            public void failed(Failure failure, String reason) {
              onReadEnded(number);
              outcome.failed(failure, reason);
            }

            @Override
            public void waited(String account) {
              outcome.waited(account);
            }
          });
    }

    private void onReadEnded(long number) {
      reads.end(number);
      if (reads.count() == 0 && next.isEmpty()) {
        flights.remove(key);
      } else {
        startNext();
      }
    }

    void startNext() {
      if (!next.isEmpty()) {
        List<Caller<@Nullable Found>> callers = next;
        next = List.of();
        waiting -= callers.size();
        for (int i = 1; i < callers.size(); i++) {
          onShared.run();
        }
        var sharers = new Sharers<@Nullable Found>(loop, callers, copy);
        start(callers.size(), sharers.deadlineNanos(), sharers);
      }
    }
  }

  private static @Nullable Found copy(@Nullable Found found) {
    return found == null || found.value() == null
        ? found
        : new Found(
            found.value().clone(),
            found.valueBytes(),
            found.expiresAtMillis(),
            found.ttlMillis(),
            found.type());
  }
}
