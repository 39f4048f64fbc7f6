package io.steadytail.protocol.map;

/** Redis Cluster's key slots: CRC16 of the key, or of its {@code {tag}}. */
public final class Slots {
  public static final int COUNT = 16_384;

  private static final char[] CRC16_XMODEM = crcTable();

  private Slots() {}

  public static int of(byte[] key) {
    int open = indexOf(key, '{', 0);
    int close = indexOf(key, '}', open + 1);
    boolean tagged = close < key.length && close > open + 1;
    int crc = 0;
    for (int i = tagged ? open + 1 : 0, end = tagged ? close : key.length; i < end; i++) {
      crc = (crc << 8) ^ CRC16_XMODEM[((crc >>> 8) ^ key[i]) & 0xff];
    }
    return crc & (COUNT - 1);
  }

  private static int indexOf(byte[] key, char wanted, int from) {
    int i = from;
    while (i < key.length && key[i] != wanted) {
      i++;
    }
    return i;
  }

  private static char[] crcTable() {
    char[] table = new char[256];
    for (int i = 0; i < table.length; i++) {
      int crc = i << 8;
      for (int bit = 0; bit < 8; bit++) {
        crc = (crc & 0x8000) != 0 ? (crc << 1) ^ 0x1021 : crc << 1;
      }
      table[i] = (char) crc;
    }
    return table;
  }
}
