package io.steadytail.engine.index;

/** Counts entries and their bytes, for a partition or for a whole index. */
public final class Tally {
  private long values;
  private long expiringValues;
  private long tombstones;
  private long keyBytes;
  private long liveBytes;

  public long values() {
    return values;
  }

  public long expiringValues() {
    return expiringValues;
  }

  public long tombstones() {
    return tombstones;
  }

  public long entries() {
    return values + tombstones;
  }

  /** The keys of values and of tombstones. */
  public long keyBytes() {
    return keyBytes;
  }

  /** The values and their keys. */
  public long liveBytes() {
    return liveBytes;
  }

  void count(int sign, int keyLength, int valueLength, boolean expires) {
    keyBytes += (long) sign * keyLength;
    if (valueLength < 0) {
      tombstones += sign;
    } else {
      values += sign;
      expiringValues += expires ? sign : 0;
      liveBytes += (long) sign * (keyLength + valueLength);
    }
  }

  void subtract(Tally other) {
    values -= other.values;
    expiringValues -= other.expiringValues;
    tombstones -= other.tombstones;
    keyBytes -= other.keyBytes;
    liveBytes -= other.liveBytes;
  }
}
