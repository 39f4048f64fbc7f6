import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * One line of the record, about one group of keys. Times are in Unix microseconds.
 *
 * @param rank the place of a write among its owner's. A read that has one must see a lower rank
 * @param data a write's digest for each view of the group, or a read's pairs of view and digest
 */
record Entry(
    int group, Kind kind, Outcome outcome, int route, int rank, long start, long end, long[] data) {
  static final long ABSENT = 0;
  static final long PRESENT = 1;
  static final int ANY_RANK = Integer.MAX_VALUE;

  /** Each key is seen whole, by one member, by its size, and by its lowest scores. */
  static final int VIEWS = 4;

  enum Kind {
    WRITE,
    EXPIRY,
    READ,
    /** What a write's reply says that it found. */
    FOUND,
    /** The reply that the owner's model gives, and the one that came. */
    REPLY,
    SCAN,
    EVENT,
    STANDBY,
    /** What the feed's consumer holds at the end. */
    COPY,
    FINAL,
    /** On shared lists: a token, a count, that many pairs of a list and its length, and sights. */
    APPEND,
    /** The same without pairs. A sight is a list, its length and its digest. */
    LOOK,
    /** A shared list at the end: its number, and its tokens. */
    LIST
  }

  enum Outcome {
    OK,
    REFUSED,
    UNCERTAIN,
    UNANSWERED,
    ERROR
  }

  void write(DataOutput out) throws IOException {
    out.writeInt(group);
    out.writeByte(kind.ordinal());
    out.writeByte(outcome.ordinal());
    out.writeByte(route);
    out.writeInt(rank);
    out.writeLong(start);
    out.writeLong(end);
    out.writeInt(data.length);
    for (long word : data) {
      out.writeLong(word);
    }
  }

  static Entry read(DataInput in) throws IOException {
    var entry =
        new Entry(
            in.readInt(),
            Kind.values()[in.readByte()],
            Outcome.values()[in.readByte()],
            in.readByte(),
            in.readInt(),
            in.readLong(),
            in.readLong(),
            new long[in.readInt()]);
    for (int i = 0; i < entry.data.length; i++) {
      entry.data[i] = in.readLong();
    }
    return entry;
  }

  static long mix(long digest, long next) {
    long z = (digest ^ next) * 0x9E3779B97F4A7C15L + 0x632BE59BD9B4E019L;
    z = (z ^ z >>> 30) * 0xBF58476D1CE4E5B9L;
    return z ^ z >>> 27;
  }

  @Override
  public String toString() {
    long[] some = java.util.Arrays.copyOf(data, Math.min(data.length, 12));
    return "group %d %s %s route %d rank %d from %d to %d %s"
        .formatted(group, kind, outcome, route, rank, start, end, java.util.Arrays.toString(some));
  }
}
