package io.steadytail.replica.serve;

import io.steadytail.engine.Entry;
import io.steadytail.engine.KeyOrder;
import io.steadytail.engine.Store;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Listed.State;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.partition.Partition;
import java.util.List;

/** Lists a whole replica's keys for a coordinator. */
final class Scans {
  private static final int MAX_SCAN_KEYS = 1000;

  private final Store store;
  private final Holdups holdups;

  Scans(Store store, Holdups holdups) {
    this.store = store;
    this.holdups = holdups;
  }

  void scan(Link link, Partition partition, Request.Scan scan) {
    if (!Holdups.mayVote(link, partition, scan.id())) {
      return;
    }
    if (!partition.isWhole()) {
      Holdups.decline(link, scan.id(), Reason.CATCHING_UP);
    } else if (partition.isSaving()) {
      holdups.await(link, scan.id(), partition::whenSaved, () -> scan(link, partition, scan));
    } else if (holdups.admitRead(link, scan.id(), false, false)) {
      Store.Page page =
          store.scan(
              partition.id,
              Math.clamp(scan.fromPlace(), 0, KeyOrder.END - 1),
              Math.clamp(scan.limit(), 1, MAX_SCAN_KEYS));
      long nowMillis = partition.time.shown().millis();
      List<Reply.Listed> keys =
          page.entries().stream()
              .map(
                  entry ->
                      new Reply.Listed(
                          entry.key(),
                          KeyOrder.place(KeyOrder.hash(entry.key())),
                          entry.version(),
                          stateOf(partition, entry, nowMillis)))
              .toList();
      link.send(new Reply.Keys(scan.id(), partition.stamp(), keys, page.nextPlace()));
    }
  }

  /** Only a read may say that a key has expired, since it first makes that final (R7, C8). */
  private static State stateOf(Partition partition, Entry entry, long nowMillis) {
    if (entry.hasExpiredBy(nowMillis) || Pins.hides(partition, entry, false)) {
      return State.UNSURE;
    }
    return entry.isTombstone() ? State.GONE : State.LIVE;
  }
}
