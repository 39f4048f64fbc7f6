package io.steadytail.replica.chain;

import io.steadytail.core.Item;
import io.steadytail.replica.peer.ChainEntry;
import io.steadytail.replica.peer.ChainMessage.Base;
import io.steadytail.replica.peer.Receipt;
import java.util.List;

/**
 * What some confirmed requests make of some keys. It goes into one entry whole, or into none.
 *
 * @param bases one for each key that was read or written
 * @param items the results. An unchanged base is among them unless two replicas are known to hold
 *     it
 * @param receipts one for each request
 */
record Draft(Author author, List<Base> bases, List<Item> items, List<Receipt> receipts) {
  List<byte[]> keys() {
    return bases.size() == 1
        ? List.of(bases.getFirst().key())
        : bases.stream().map(Base::key).toList();
  }

  /** Its share of an entry, and a little more. */
  long bytes() {
    return ChainEntry.bytes(keys(), items, receipts);
  }
}
