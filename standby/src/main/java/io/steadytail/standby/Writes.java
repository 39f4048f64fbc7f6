package io.steadytail.standby;

import static java.util.Objects.requireNonNull;

import io.steadytail.client.Coordinator;
import io.steadytail.client.Expiry;
import io.steadytail.client.feed.FeedEvent;
import io.steadytail.core.Item;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A mirror's writes. Each key has one at a time, which is repeated until it is acknowledged. Of the
 * states that wait behind it, only the last is written.
 *
 * <p>A write that keeps failing is <i>stuck</i>, and gives up its place. In each {@link Line} one
 * of those keeps trying, and the rest stand back until it succeeds. The trouble may be that key's
 * alone, so each of its attempts also gives another a turn.
 */
final class Writes {
  /** They may all wait at one shard that paces them, and with 512 it would take itself for full. */
  private static final int MOST_AT_ONCE = 448;

  private static final int INTERVALS_UNTIL_STUCK = 20;

  /** With more, the trouble is taken to be the line's, and its new writes don't even try. */
  private static final int MOST_STUCK_KEYS = 64;

  /** Hears of one state that was added. */
  interface Waiter {
    /** The standby has that state, or one that was added later. */
    void onWritten();

    /** That may take long. */
    default void onStuck() {}
  }

  /** A key's next state, null for absent, and who waits for it. */
  private static final class Next {
    final List<Waiter> waiters = new ArrayList<>(1);
    final byte[] key;
    FeedEvent.@Nullable Put put;

    Next(byte[] key) {
      this.key = key;
    }
  }

  /** Deletes don't wait for puts, since a full standby takes none until deletes have made room. */
  private record Line(int partition, boolean ofDeletes) {}

  private final Site standby;
  private final Coordinator writer;
  private final Map<ByteBuffer, Next> waiting = new HashMap<>();
  private final Set<ByteBuffer> underWay = new HashSet<>();

  /** The keys that wait, and are not under way. */
  private final Queue<ByteBuffer> ready = new ArrayDeque<>();

  /** For each line that has a write that keeps trying, those that stand back. */
  private final Map<Line, Queue<Flight>> stuck = new HashMap<>();

  private int stuckWrites;

  /** Those whose line is no longer stuck, or whose turn it is. */
  private final Queue<Flight> freed = new ArrayDeque<>();

  Writes(Site standby, Coordinator writer) {
    this.standby = standby;
    this.writer = writer;
  }

  void add(byte[] key, FeedEvent.@Nullable Put put, Waiter waiter) {
    ByteBuffer name = ByteBuffer.wrap(key);
    Next next = waiting.computeIfAbsent(name, absent -> new Next(key));
    if (next.waiters.isEmpty() && !underWay.contains(name)) {
      ready.add(name);
    }
    next.put = put;
    next.waiters.add(waiter);
    startMore();
  }

  boolean isWriting(ByteBuffer key) {
    return underWay.contains(key) || waiting.containsKey(key);
  }

  private void startMore() {
    while (underWay.size() - stuckWrites < MOST_AT_ONCE && !(ready.isEmpty() && freed.isEmpty())) {
      if (freed.isEmpty()) {
        ByteBuffer name = ready.remove();
        underWay.add(name);
        new Flight(requireNonNull(waiting.remove(name))).start();
      } else {
        stuckWrites--;
        freed.remove().start();
      }
    }
  }

  /** One state, from its first attempt until it is acknowledged. */
  private final class Flight {
    private final Next state;
    private final byte[] key;
    private final Line line;
    private long startNanos;
    private boolean probes;
    private boolean hasTurn;

    Flight(Next state) {
      this.state = state;
      key = state.key;
      line = new Line(standby.map().partitionOf(key), state.put == null);
    }

    void start() {
      startNanos = standby.loop.nowNanos();
      write(state.put, this::end);
    }

    private void end() {
      if (probes) {
        stuckWrites--;
        freed.addAll(requireNonNull(stuck.remove(line)));
      }
      ByteBuffer name = ByteBuffer.wrap(key);
      underWay.remove(name);
      if (waiting.containsKey(name)) {
        ready.add(name);
      }
      state.waiters.forEach(Waiter::onWritten);
      startMore();
    }

    /** It makes no more attempts once it has stood back. It is started again when it is freed. */
    private <T> void insist(Site.Attempt<T> attempt, Consumer<T> done) {
      standby.<T>insist(
          (deadline, outcome) -> {
            if (!standsBack()) {
              attempt.make(deadline, outcome);
            }
          },
          done);
    }

    private boolean standsBack() {
      Queue<Flight> behind = stuck.get(line);
      if (probes) {
        giveTurn(requireNonNull(behind).poll());
        return false;
      }
      long triedNanos = standby.loop.nowNanos() - startNanos;
      boolean overdue = triedNanos >= INTERVALS_UNTIL_STUCK * standby.interval.toNanos();
      boolean hopeless = !hasTurn && behind != null && 1 + behind.size() >= MOST_STUCK_KEYS;
      if (!(overdue || hopeless)) {
        return false;
      }
      hasTurn = false;
      probes = behind == null;
      if (behind == null) {
        stuck.put(line, new ArrayDeque<>());
      } else {
        behind.add(this);
      }
      stuckWrites++;
      state.waiters.forEach(Waiter::onStuck);
      standby.loop.execute(Writes.this::startMore);
      return !probes;
    }

    private void giveTurn(@Nullable Flight next) {
      if (next != null) {
        next.hasTurn = true;
        freed.add(next);
        standby.loop.execute(Writes.this::startMore);
      }
    }

    private void write(FeedEvent.@Nullable Put put, Runnable done) {
      if (put == null) {
        this.<Boolean>insist(
            (deadline, outcome) -> writer.delete(key, deadline, outcome), existed -> done.run());
        return;
      }
      Expiry expiry =
          put.expiresAtMillis() == Item.NEVER ? Expiry.NEVER : new Expiry.At(put.expiresAtMillis());
      this.<Boolean>insist(
          (deadline, outcome) ->
              writer.copy(key, put.value(), put.type(), expiry, deadline, outcome),
          existed -> done.run());
    }
  }
}
