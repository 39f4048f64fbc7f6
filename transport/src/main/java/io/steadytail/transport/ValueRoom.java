package io.steadytail.transport;

import io.steadytail.core.Loop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Decides when one loop's connections may begin to take in a large value, whose whole memory they
 * need from its first piece. One that has to wait stops reading, so TCP holds its sender back.
 *
 * <p>Invariant: dialled connections wait only while another dialled one is taking in a value, and
 * its sender depends on nobody. Accepted ones, which also wait for their peers to read, have a line
 * of their own. So no loops wait for each other in a circle.
 */
final class ValueRoom {
  /** The rest of the budget is for each line's first value, and for what waiters have read. */
  static final long ROOM_BYTES = 48 << 20;

  /** Time is counted in ticks, so that a pause of this process is not blamed on its peers. */
  private static final int STALL_TICKS = 20;

  private final Loop loop;
  private final BufferBudget budget;
  private final Line dialled = new Line();
  private final Line accepted = new Line();
  private boolean tickDue;
  private boolean heldBackSinceTick;

  /** A connection. */
  interface Taker {
    /** It must count the bytes in its budget within this call. */
    void begin(int valueBytes);

    /** Its wait is over. */
    void readOn();

    /** Called at each tick of a wait. */
    void onKeptWaiting();

    /** It has stalled within a value, and others wait. */
    void close();
  }

  private static final class Line {
    final SequencedSet<Place> waiting = new LinkedHashSet<>();
    final SequencedSet<Place> taking = new LinkedHashSet<>();
  }

  ValueRoom(Loop loop, BufferBudget budget) {
    this.loop = loop;
    this.budget = budget;
  }

  Place open(Taker taker, boolean isDialled) {
    return new Place(taker, isDialled ? dialled : accepted);
  }

  /** An outgoing value found no room. It stands in no line, but waits for the same memory. */
  void onHeldBack() {
    heldBackSinceTick = true;
  }

  private boolean isWanted() {
    return heldBackSinceTick || !dialled.waiting.isEmpty() || !accepted.waiting.isEmpty();
  }

  private void admit() {
    for (Line line : List.of(dialled, accepted)) {
      while (!line.waiting.isEmpty() && line.waiting.getFirst().fits()) {
        Place next = line.waiting.removeFirst();
        next.begin();
        next.taker.readOn();
      }
    }
  }

  private void keepTicking() {
    if (!tickDue && !(dialled.taking.isEmpty() && accepted.taking.isEmpty())) {
      tickDue = true;
      loop.schedule(DialledLink.TICK_NANOS, this::tick);
    }
  }

  private void tick() {
    admit();
    for (Line line : List.of(dialled, accepted)) {
      for (Place place : List.copyOf(line.taking)) {
        if (++place.idleTicks > STALL_TICKS && isWanted()) {
          place.taker.close();
        }
      }
      List.copyOf(line.waiting).forEach(place -> place.taker.onKeptWaiting());
    }
    heldBackSinceTick = false;
    tickDue = false;
    keepTicking();
  }

  /** One connection's. */
  final class Place {
    private final Taker taker;
    private final Line line;
    private int valueBytes;
    private int movedBytes;
    private int idleTicks;

    private Place(Taker taker, Line line) {
      this.taker = taker;
      this.line = line;
    }

    /** Begins a value at once, or else returns false and does so in its turn. */
    boolean enter(int bytes) {
      valueBytes = bytes;
      if (line.waiting.isEmpty() && fits()) {
        begin();
        return true;
      }
      line.waiting.add(this);
      return false;
    }

    boolean isWaiting() {
      return line.waiting.contains(this);
    }

    /** A trickle of tiny pieces is no progress. */
    void moved(int bytes) {
      movedBytes += bytes;
      if (movedBytes >= PieceSender.PIECE_BYTES) {
        movedBytes = 0;
        idleTicks = 0;
      }
    }

    /** Its value is whole or given up, and has left the budget. */
    void leave() {
      if (line.taking.remove(this) || line.waiting.remove(this)) {
        admit();
      }
    }

    private boolean fits() {
      return line.taking.isEmpty() || budget.heldBytes() + valueBytes <= ROOM_BYTES;
    }

    private void begin() {
      movedBytes = 0;
      idleTicks = 0;
      line.taking.add(this);
      keepTicking();
      taker.begin(valueBytes);
    }
  }
}
