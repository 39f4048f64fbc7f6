package io.steadytail.bench.rocks;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.engine.Entry;
import io.steadytail.engine.KeyOrder;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** How entries look in RocksDB. Keys sort by partition and place, which is the order of scans. */
final class Rows {
  private static final int PREFIX_BYTES = Long.BYTES;
  private static final int PLACE_BITS = 48;

  /** An entry with the sequence number that stored it. */
  record Row(Entry entry, long sequence, long place) {}

  private Rows() {}

  static byte[] start(int partition, long place) {
    return ByteBuffer.allocate(PREFIX_BYTES)
        .putLong(((long) partition << PLACE_BITS) + place)
        .array();
  }

  static byte[] key(int partition, byte[] key) {
    byte[] prefix = start(partition, KeyOrder.place(KeyOrder.hash(key)));
    return ByteBuffer.allocate(PREFIX_BYTES + key.length).put(prefix).put(key).array();
  }

  static byte[] encode(Item item, long sequence) {
    byte[] value = item.value();
    return ByteBuffer.allocate(40)
        .putLong(item.version().counter())
        .putLong(item.version().writer())
        .putInt(item.version().step())
        .putLong(item.expiresAtMillis())
        .putInt(value == null ? Entry.TOMBSTONE : value.length)
        .putLong(sequence)
        .array();
  }

  static Entry entry(byte[] key, byte[] encoded) {
    var in = ByteBuffer.wrap(encoded);
    return new Entry(
        key, new Version(in.getLong(), in.getLong(), in.getInt()), in.getLong(), in.getInt());
  }

  static Row row(byte[] rowKey, byte[] encoded) {
    return new Row(
        entry(Arrays.copyOfRange(rowKey, PREFIX_BYTES, rowKey.length), encoded),
        ByteBuffer.wrap(encoded).getLong(encoded.length - Long.BYTES),
        ByteBuffer.wrap(rowKey).getLong() & (KeyOrder.END - 1));
  }
}
