package io.steadytail.transport;

import io.steadytail.core.ByteQueue;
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
 *
 * <p>While memory is wanted, it closes those that hold some and have stalled.
 */
final class ValueRoom {
  /** The rest of the budget is for each line's first value, and for what waiters have read. */
  static final long ROOM_BYTES = 48 << 20;

  /** Large replies may go further, so that slow uploads don't stop reads. */
  private static final long REPLY_ROOM_BYTES = 54 << 20;

  /** Outgoing values may go this far, if little but incoming ones takes the memory. */
  private static final long BESIDE_UPLOADS_BYTES = 52 << 20;

  private static final long LITTLE_BYTES = 4 << 20;

  /** Up to this size, values have a line of their own, so that slow large ones can't stop them. */
  private static final int MODEST_BYTES = 2 << 20;

  /** Closing a connection that buffers less would free too little. */
  private static final int BUFFERING_BYTES = 128 << 10;

  /** Time is counted in ticks, so that a pause of this process is not blamed on its peers. */
  private static final int STALL_TICKS = 20;

  private final Loop loop;
  private final BufferBudget budget;
  private final Line dialled = new Line();
  private final Line accepted = new Line();
  private final Line modest = new Line();
  private final List<Line> lines = List.of(dialled, accepted, modest);
  private final SequencedSet<Place> buffering = new LinkedHashSet<>();
  private boolean tickDue;
  private volatile boolean heldBackSinceTick;

  /** A connection. */
  interface Taker {
    /** It must count the bytes in its budget within this call. */
    void begin(int valueBytes);

    /** Its wait is over. */
    void readOn();

    /** Called at each tick of a wait. */
    void onKeptWaiting();

    /** It has stalled with memory that others wait for. */
    void close();
  }

  private final class Line {
    final SequencedSet<Place> taking = new LinkedHashSet<>();
    final ByteQueue<Place> waiting = new ByteQueue<>(this::fits);

    private boolean fits(long valueBytes) {
      boolean yields = equals(modest) && !accepted.waiting.isEmpty(); // Or those would starve.
      return taking.isEmpty() || (!yields && budget.heldBytes() + valueBytes <= ROOM_BYTES);
    }

    long heldBytes() {
      return taking.stream().mapToLong(place -> place.valueBytes).sum();
    }
  }

  ValueRoom(Loop loop, BufferBudget budget) {
    this.loop = loop;
    this.budget = budget;
  }

  Place open(Taker taker, boolean isDialled) {
    return new Place(taker, isDialled);
  }

  /** Whether a value may go out on an idle link, though slow uploads may hold most memory. */
  boolean fitsBesideUploads() {
    long held = budget.heldBytes();
    return held < BESIDE_UPLOADS_BYTES && held - accepted.heldBytes() < LITTLE_BYTES;
  }

  /** An outgoing value found no room. It stands in no line, but waits for the same memory. */
  void onHeldBack() {
    heldBackSinceTick = true;
  }

  /** Whether large replies fit. If not, they count as held back. Any thread may ask. */
  boolean fitsReplies(long bytes) {
    boolean fits = budget.heldBytes() + bytes <= REPLY_ROOM_BYTES;
    if (!fits) {
      onHeldBack();
    }
    return fits;
  }

  private boolean isWanted() {
    return heldBackSinceTick || lines.stream().anyMatch(line -> !line.waiting.isEmpty());
  }

  private void admit() {
    for (Line line : lines) {
      line.waiting.admit(
          next -> {
            next.begin();
            next.taker.readOn();
          });
    }
  }

  private void keepTicking() {
    if (!tickDue
        && !(lines.stream().allMatch(line -> line.taking.isEmpty()) && buffering.isEmpty())) {
      tickDue = true;
      loop.schedule(DialledLink.TICK_NANOS, this::tick);
    }
  }

  private void tick() {
    admit();
    for (Line line : lines) {
      for (Place place : List.copyOf(line.taking)) {
        if (++place.idleTicks > STALL_TICKS && isWanted()) {
          place.taker.close();
        }
      }
      line.waiting.waiters().forEach(place -> place.taker.onKeptWaiting());
    }
    for (Place place : List.copyOf(buffering)) {
      if (!place.isWaiting() && ++place.stillTicks > STALL_TICKS && isWanted()) {
        place.taker.close();
      }
    }
    heldBackSinceTick = false;
    tickDue = false;
    keepTicking();
  }

  /** One connection's. */
  final class Place {
    private final Taker taker;
    private final boolean isDialled;
    private Line line = dialled;
    private int valueBytes;
    private int movedBytes;
    private int idleTicks;
    private boolean isBuffering;
    private int stillTicks;

    private Place(Taker taker, boolean isDialled) {
      this.taker = taker;
      this.isDialled = isDialled;
    }

    /** Begins a value at once, or else returns false and does so in its turn. */
    boolean enter(int bytes) {
      valueBytes = bytes;
      line = isDialled ? dialled : bytes <= MODEST_BYTES ? modest : accepted;
      if (line.waiting.admitsAtOnce(bytes)) {
        begin();
        return true;
      }
      line.waiting.join(this, bytes);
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

    /** Says how much it holds of unsent output and unfinished frames. */
    void buffers(long bytes) {
      if (isBuffering != (bytes >= BUFFERING_BYTES)) {
        isBuffering = !isBuffering;
        if (isBuffering) {
          stillTicks = 0;
          buffering.add(this);
          keepTicking();
        } else {
          buffering.remove(this);
        }
      }
    }

    /** Its peer has sent something, or has taken something. */
    void stirred() {
      stillTicks = 0;
    }

    /** Its value is whole or given up, and has left the budget. */
    void leave() {
      if (line.taking.remove(this) || line.waiting.leave(this)) {
        admit();
      }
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
