package io.steadytail.replica.peer;

import io.steadytail.core.Item;
import io.steadytail.core.Limits;
import io.steadytail.engine.Group;
import io.steadytail.protocol.map.Slots;
import java.util.List;

/**
 * One link of a slot's chain: the results of a batch of requests (S1).
 *
 * @param position one more than that of the entry before it. The first is 1
 * @param era its home's, when it was made (R7)
 * @param keys all that its requests read, or count as writing
 * @param items at most one for each key
 * @param joint whether some request has several keys, whose results must show together (S7, S13)
 */
public record ChainEntry(
    int slot,
    long position,
    int era,
    List<byte[]> keys,
    List<Item> items,
    List<Receipt> receipts,
    boolean joint) {
  /** So that it fits in one batch of the log. */
  public static final int MAX_ITEMS = Group.MAX_ITEMS;

  /** By {@link #bytes}, so that it fits in one frame. */
  public static final int MAX_BYTES = Limits.MAX_VALUE_BYTES / 4 * 3;

  private static final int BYTES_BESIDE_A_KEY = 80;

  public ChainEntry {
    if (slot < 0
        || slot >= Slots.COUNT
        || position < 1
        || items.size() > MAX_ITEMS
        || bytes(keys, items, receipts) > MAX_BYTES) {
      throw new IllegalArgumentException("an entry of the chain is past its limits");
    }
  }

  public ChainEntry(
      int slot,
      long position,
      int era,
      List<byte[]> keys,
      List<Item> items,
      List<Receipt> receipts) {
    this(slot, position, era, keys, items, receipts, false);
  }

  /** About what it takes in memory, which is more than in a message. */
  public int bytes() {
    return (int) bytes(keys, items, receipts);
  }

  public static long bytes(List<byte[]> keys, List<Item> items, List<Receipt> receipts) {
    long bytes = BYTES_BESIDE_A_KEY;
    for (byte[] key : keys) {
      bytes += BYTES_BESIDE_A_KEY + key.length;
    }
    for (Item item : items) {
      byte[] value = item.value();
      bytes += BYTES_BESIDE_A_KEY + item.key().length + (value == null ? 0 : value.length);
    }
    for (Receipt receipt : receipts) {
      bytes += receipt.bytes();
    }
    return bytes;
  }
}
