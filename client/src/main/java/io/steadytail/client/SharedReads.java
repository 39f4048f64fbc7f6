package io.steadytail.client;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.core.Loop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what a hot key costs its replicas. Once a few reads of a key are under way, further ones
 * wait for one of those to end, and then share a single quorum read.
 *
 * <p>Invariant: a caller shares only a read that starts after its own call, so it is linearizable.
 */
final class SharedReads {
  static final int UNSHARED_AT_ONCE = 3;
  private static final int MAX_WAITING = 16_384;

  private final Loop loop;
  private final Reader reader;
  private final Runnable onShared;
  private final Map<ByteBuffer, Flight> flights = new HashMap<>();
  private int waiting;

  /** Starts one quorum read of a value. */
  interface Reader {
    void read(byte[] key, long deadlineNanos, Outcome<@Nullable Found> outcome);
  }

  private record Caller(long deadlineNanos, Outcome<@Nullable Found> outcome) {}

  SharedReads(Loop loop, Reader reader, Runnable onShared) {
    this.loop = loop;
    this.reader = reader;
    this.onShared = onShared;
  }

  void read(byte[] key, long deadlineNanos, Outcome<@Nullable Found> outcome) {
    // A flight outlives its first caller, who may then reuse the array.
    Flight flight = flights.computeIfAbsent(ByteBuffer.wrap(key.clone()), Flight::new);
    Caller caller = new Caller(deadlineNanos, outcome);
    // A caller waits only for a read that must end by the caller's own deadline.
    if (flight.reads < UNSHARED_AT_ONCE
        || deadlineNanos - flight.lastDeadlineNanos < 0
        || waiting >= MAX_WAITING) {
      flight.start(List.of(caller));
    } else {
      waiting++;
      flight.next.add(caller);
    }
  }

  /** The reads of one key that are under way. */
  private final class Flight {
    private final ByteBuffer key;
    private List<Caller> next = new ArrayList<>();
    private int reads;
    private long lastDeadlineNanos;

    Flight(ByteBuffer key) {
      this.key = key;
    }

    @SuppressWarnings("ByteBufferBackingArray") // It wraps exactly the key.
    void start(List<Caller> callers) {
      long earliest = callers.getFirst().deadlineNanos();
      for (int i = 1; i < callers.size(); i++) {
        earliest += Math.min(0, callers.get(i).deadlineNanos() - earliest);
        onShared.run();
      }
      reads++;
      lastDeadlineNanos = earliest;
      reader.read(key.array(), earliest, new Round(this, callers, earliest));
    }

    void onReadEnded(List<Caller> again) {
      reads--;
      if (next.isEmpty() && again.isEmpty()) {
        if (reads == 0) {
          flights.remove(key);
        }
        return;
      }
      List<Caller> callers = next;
      next = new ArrayList<>();
      waiting -= callers.size();
      callers.addAll(again);
      start(callers);
    }
  }

  /** One quorum read, and those who get its outcome. */
  private final class Round implements Outcome<@Nullable Found> {
    private final Flight flight;
    private final List<Caller> callers;
    private final long deadlineNanos;

    Round(Flight flight, List<Caller> callers, long deadlineNanos) {
      this.flight = flight;
      this.callers = callers;
      this.deadlineNanos = deadlineNanos;
    }

    @Override
    public void succeeded(@Nullable Found found) {
      flight.onReadEnded(List.of());
      for (int i = 1; i < callers.size(); i++) {
        // Each gets its own array, in its own task, so that no caller's mistake reaches another.
        Found copy = copy(found);
        Outcome<@Nullable Found> outcome = callers.get(i).outcome();
        loop.execute(() -> outcome.succeeded(copy));
      }
      callers.getFirst().outcome().succeeded(found);
    }

    @Override
    public void failed(Failure failure, String reason) {
      long now = loop.nowNanos();
      List<Caller> again = new ArrayList<>();
      for (Caller caller : callers) {
        if (now - deadlineNanos >= 0 && caller.deadlineNanos() - now > 0) {
          again.add(caller);
        } else if (callers.size() > 1) {
          loop.execute(() -> caller.outcome().failed(failure, reason));
        }
      }
      flight.onReadEnded(again);
      if (callers.size() == 1) {
        callers.getFirst().outcome().failed(failure, reason);
      }
    }
  }

  private static @Nullable Found copy(@Nullable Found found) {
    return found == null || found.value() == null
        ? found
        : new Found(
            found.value().clone(), found.valueBytes(), found.expiresAtMillis(), found.ttlMillis());
  }
}
