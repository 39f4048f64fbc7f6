package io.steadytail.protocol.map;

/** Redis Cluster's key slots: CRC16 of the key, or of its {@code {tag}}. */
public final class Slots {
  public static final int COUNT = 16_384;

  /** Row n has the CRC16-XMODEM of each byte followed by n zeros, so four bytes take one step. */
  private static final char[] CRC = crcTable();

  private Slots() {}

  public static int of(byte[] key) {
    int open = indexOf(key, '{', 0);
    int close = indexOf(key, '}', open + 1);
    boolean tagged = close < key.length && close > open + 1;
    int crc = 0;
    int i = tagged ? open + 1 : 0;
    int end = tagged ? close : key.length;
    for (; i + 4 <= end; i += 4) {
      crc =
          row(3, (crc >>> 8) ^ key[i])
              ^ row(2, crc ^ key[i + 1])
              ^ row(1, key[i + 2])
              ^ row(0, key[i + 3]);
    }
    for (; i < end; i++) {
      crc = (crc << 8) ^ row(0, (crc >>> 8) ^ key[i]);
    }
    return crc & (COUNT - 1);
  }

  private static int row(int zeros, int lowByte) {
    return CRC[(zeros << 8) | (lowByte & 0xff)];
  }

  private static int indexOf(byte[] key, char wanted, int from) {
    int i = from;
    while (i < key.length && key[i] != wanted) {
      i++;
    }
    return i;
  }

  private static char[] crcTable() {
    char[] table = new char[4 * 256];
    for (int i = 0; i < table.length; i++) {
      int crc = i < 256 ? i << 8 : table[i - 256];
      for (int bit = 0; bit < 8; bit++) {
        crc = (crc & 0x8000) != 0 ? (crc << 1) ^ 0x1021 : crc << 1;
      }
      table[i] = (char) crc;
    }
    return table;
  }
}
