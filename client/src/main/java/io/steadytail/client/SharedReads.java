package io.steadytail.client;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.Sharers.Caller;
import io.steadytail.core.Loop;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Command;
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
 *
 * <p>A replica's answers to a query are of use to one caller only. So once they come in place of
 * the value, each caller of that key reads for itself.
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
    void read(
        byte[] key,
        List<Command> query,
        int callers,
        long deadlineNanos,
        Outcome<@Nullable Found> outcome);
  }

  SharedReads(Loop loop, boolean copies, Reader reader, Runnable onShared) {
    this.copy = copies ? SharedReads::copy : UnaryOperator.identity();
    this.loop = loop;
    this.reader = reader;
    this.onShared = onShared;
  }

  void read(byte[] key, List<Command> query, long deadlineNanos, Outcome<@Nullable Found> outcome) {
    Flight flight = flights.computeIfAbsent(new OwnKey(key), newFlight);
    boolean hasRoom = flight.reads.count() < MOST_AT_ONCE;
    if (flight.reads.count() == 0
        || (flight.isPaged && !query.isEmpty())
        || (!hasRoom && !flight.reads.oneEndsBy(deadlineNanos))
        || waiting >= MAX_WAITING) {
      flight.start(query, 1, deadlineNanos, outcome);
    } else {
      if (hasRoom && flight.next.isEmpty()) {
        loop.execute(flight::startNext);
      }
      if (flight.next.isEmpty()) {
        flight.next = new ArrayList<>();
      }
      waiting++;
      flight.next.add(
          new Caller<>(
              deadlineNanos,
              query.isEmpty() ? outcome : new Querier(key, query, deadlineNanos, outcome)));
    }
  }

  /** A caller with a query, which asks again if another's read brings it no value. */
  private final class Querier implements Outcome<@Nullable Found> {
    private final byte[] key;
    private final List<Command> query;
    private final long deadlineNanos;
    private final Outcome<@Nullable Found> outcome;
    private boolean wasSent;

    Querier(byte[] key, List<Command> query, long deadlineNanos, Outcome<@Nullable Found> outcome) {
      this.key = key;
      this.query = query;
      this.deadlineNanos = deadlineNanos;
      this.outcome = outcome;
    }

    @Override
    public void succeeded(@Nullable Found found) {
      if (wasSent || !lacksTheValue(found)) {
        outcome.succeeded(found);
      } else {
        Flight flight = flights.computeIfAbsent(new OwnKey(key), newFlight);
        flight.isPaged = true;
        flight.start(query, 1, deadlineNanos, outcome);
      }
    }

    @Override
    public void failed(Failure failure, String reason) {
      outcome.failed(failure, reason);
    }

    @Override
    public void waited(String account) {
      outcome.waited(account);
    }
  }

  /** Whether it has a query's answers, or only the type of a collection that is too large. */
  private static boolean lacksTheValue(@Nullable Found found) {
    return found != null && (found.type() == ValueType.REPLY || found.type().isPaged());
  }

  /** The reads of one key that are under way. */
  private final class Flight {
    private final OwnKey key;
    private final UnderWay reads = new UnderWay();
    private List<Caller<@Nullable Found>> next = List.of();
    private boolean isPaged;

    Flight(OwnKey key) {
      this.key = key;
    }

    void start(
        List<Command> query, int callers, long deadlineNanos, Outcome<@Nullable Found> outcome) {
      long number = reads.start(deadlineNanos);
      reader.read(
          key.bytes(),
          query,
          callers,
          deadlineNanos,
          new Outcome<>() {
            @Override
            public void succeeded(@Nullable Found found) {
              isPaged = query.isEmpty() ? isPaged : lacksTheValue(found);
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
        start(queryFor(callers), callers.size(), sharers.deadlineNanos(), sharers);
      }
    }

    /** None if a caller needs the value itself. */
    private static List<Command> queryFor(List<Caller<@Nullable Found>> callers) {
      if (callers.getLast().outcome() instanceof Querier owner
          && callers.stream().allMatch(caller -> caller.outcome() instanceof Querier)) {
        owner.wasSent = true;
        return owner.query;
      }
      return List.of();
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
