package io.steadytail.engine.log;

import io.steadytail.engine.format.Location;
import io.steadytail.engine.index.Entries;

/** Names one version of a value and its place in the log, however its index entry moves. */
public record StoredValue(int partition, int tag, long sequence, long location, int valueBytes) {
  public static StoredValue of(int partition, Entries entries, int ref) {
    return new StoredValue(
        partition,
        entries.tag(ref),
        entries.sequence(ref),
        entries.location(ref),
        entries.valueBytes(ref));
  }

  public int offset() {
    return Location.offset(location);
  }

  public boolean hasMark(int mark) {
    return isMark(mark, (int) sequence, tag);
  }

  static boolean isMark(int mark, int lowSequence, int tag) {
    return mark == lowSequence || mark == tag;
  }

  /** With its mark. */
  public int storedBytes() {
    return Location.MARK_BYTES + valueBytes;
  }
}
