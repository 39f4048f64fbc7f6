package io.steadytail.sim.model.plain;

import java.util.Arrays;

/** What a replica keeps through a crash. A new one is empty, and known bad. */
final class Disk {
  Copy copy = Copy.ABSENT;

  /** Where in the log the copy was stored. */
  int storedAt;

  Position head = Position.START;
  Position[] cursors = noCursors();

  /** The latest start of each holder that it has heard of (R5). */
  int[] starts = new int[Phase.HOLDERS.size()];

  int era;
  int clean;
  int purged;
  long floor;
  long ceiling;
  Phase phase = Phase.BEFORE;
  boolean bad = true;

  /** A place in one history of a log. A disk that is wiped or put back begins another. */
  static final class Position {
    static final Position START = new Position(null);

    final int length;
    private final Position previous;

    Position(Position previous) {
      this.previous = previous;
      length = previous == null ? 0 : previous.length + 1;
    }

    Position backTo(int shorter) {
      return length <= shorter ? this : previous.backTo(shorter);
    }

    boolean follows(Position other) {
      return backTo(other.length) == other;
    }
  }

  void append() {
    head = new Position(head);
  }

  void loseCopy() {
    copy = Copy.ABSENT;
    bad = true;
  }

  void forgetCursors() {
    cursors = noCursors();
  }

  Disk snapshot() {
    Disk same = new Disk();
    same.copy = copy;
    same.storedAt = storedAt;
    same.head = head;
    same.cursors = cursors.clone();
    same.starts = starts.clone();
    same.era = era;
    same.clean = clean;
    same.purged = purged;
    same.floor = floor;
    same.ceiling = ceiling;
    same.phase = phase;
    same.bad = bad;
    return same;
  }

  private static Position[] noCursors() {
    Position[] none = new Position[Phase.HOLDERS.size()];
    Arrays.fill(none, Position.START);
    return none;
  }
}
