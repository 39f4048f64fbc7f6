package io.steadytail.redis;

import io.steadytail.core.Loop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds what one turn of a loop refuses. A refused command must still be parsed, and a crowd can
 * send more than a loop parses in seconds.
 *
 * <p>Once a turn has had its share, the loop is <em>crowded</em>. Connections with much input then
 * wait in line, and neither refuse nor read until they are called, so the rest stays in their
 * sockets. Those with little go on as usual.
 */
final class InputPace {
  /** Some tens of milliseconds of parsing. */
  private static final long TURN_BYTES = 1 << 20;

  /** A few tenths of a second. */
  private static final long MUCH_BYTES = 4 << 20;

  /** A connection that is called may also read, which the next turn pays for. */
  private static final int MOST_CALLED_A_TURN = 64;

  private final Loop loop;
  private final SequencedSet<Place> line = new LinkedHashSet<>();
  private long turnBytes;

  /** What has been refused since a turn last began with nobody in line. */
  private long spellBytes;

  private boolean nextTurnDue;

  /** A connection. */
  interface Waiter {
    /** Refuses some of its input within this call, if it has to, and reads on. */
    void onCalled(long waitedNanos);
  }

  InputPace(Loop loop) {
    this.loop = loop;
  }

  Place open(Waiter waiter) {
    return new Place(waiter);
  }

  private void awaitNextTurn() {
    if (!nextTurnDue) {
      nextTurnDue = true;
      loop.schedule(0, this::nextTurn); // Unlike a task, a timer lets the sockets go first.
    }
  }

  private void nextTurn() {
    nextTurnDue = false;
    turnBytes = 0;
    if (line.isEmpty()) {
      spellBytes = 0;
      return;
    }
    awaitNextTurn();
    for (int left = Math.min(line.size(), MOST_CALLED_A_TURN);
        left > 0 && turnBytes < TURN_BYTES && !line.isEmpty();
        left--) {
      line.getFirst().call();
    }
  }

  /** One connection's. */
  final class Place {
    private final Waiter waiter;
    private boolean waits;
    private boolean called;
    private long sinceNanos;

    private Place(Waiter waiter) {
      this.waiter = waiter;
    }

    boolean isCrowded() {
      return turnBytes >= TURN_BYTES || !line.isEmpty();
    }

    /** Whether refusals, those of all connections together, have kept the loop busy for long. */
    boolean isSwamped() {
      return spellBytes >= MUCH_BYTES;
    }

    boolean waits() {
      return waits;
    }

    /** The connection has much input. */
    void waitIfCrowded() {
      if (!waits && !called && isCrowded()) {
        waits = true;
        sinceNanos = loop.nowNanos();
        line.add(this);
      }
    }

    void refused(long bytes) {
      if (bytes > 0) {
        turnBytes += bytes;
        spellBytes += bytes;
        awaitNextTurn();
      }
    }

    void leave() {
      if (waits) {
        waits = false;
        line.remove(this);
      }
    }

    private void call() {
      leave();
      called = true;
      waiter.onCalled(loop.nowNanos() - sinceNanos);
      called = false;
    }
  }
}
