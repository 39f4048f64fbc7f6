package io.steadytail.engine;

import io.steadytail.core.Invariant;
import io.steadytail.core.Item;
import io.steadytail.core.Limits;
import io.steadytail.engine.format.ChangeCodec;
import io.steadytail.engine.log.LogWriter;
import java.util.List;

/**
 * Items and a state, of which a crash keeps all or none.
 *
 * @param items no key comes twice
 * @param stateNumber as for {@link Replication#putState}
 */
public record Group(
    int partition, List<Item> items, boolean expectsReads, int stateNumber, byte[] state) {
  public static final int MAX_ITEMS = LogWriter.MAX_CHANGES_IN_A_BATCH - 1;

  public Group {
    Invariant.check(
        partition < Records.FIRST
            && items.size() <= MAX_ITEMS
            && items.stream().allMatch(item -> item.key().length <= Limits.MAX_KEY_BYTES)
            && valueBytesOf(items) <= Limits.MAX_VALUE_BYTES
            && state.length <= ChangeCodec.MAX_STATE_BYTES,
        "a group fits in one batch");
  }

  static int valueBytesOf(List<Item> items) {
    return Math.toIntExact(
        items.stream().mapToLong(item -> item.value() == null ? 0 : item.value().length).sum());
  }
}
