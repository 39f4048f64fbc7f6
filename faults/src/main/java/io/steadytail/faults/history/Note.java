package io.steadytail.faults.history;

/** Something that happened beside the operations. */
public record Note(long time, Kind kind, String text) {
  public enum Kind {
    INFO,
    /** The text's first word names the fault. */
    FAULT,
    /** From here to {@link #PLANNED_END} only planned changes are made, so no request may fail. */
    PLANNED,
    PLANNED_END,
    /** A broken promise that operations don't show, such as a cluster that did not heal. */
    BROKEN,
    /** A node refused a request before it had shed its hedges and background work. */
    REFUSED_EARLY,
    /** What came before was an older release's doing, which made no promise for failed writes. */
    UPGRADED,
    /** Programs of 0.5.0 take part, whose conditional writes settle a key only by changing it. */
    MIXED,
    /** Every key has been read a last time. A record without this is incomplete. */
    END
  }

  @Override
  public String toString() {
    return "# " + time + " " + kind + " " + text.replace('\n', ' ');
  }

  static Note parse(String line) {
    String[] fields = line.split(" ", 4);
    if (fields.length != 4) {
      throw new IllegalArgumentException("not a note: " + line);
    }
    return new Note(Long.parseLong(fields[1]), Kind.valueOf(fields[2]), fields[3]);
  }
}
