package io.steadytail.replica.serve;

import io.steadytail.engine.Entry;
import io.steadytail.engine.KeyOrder;
import io.steadytail.engine.Store;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Listed.State;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.ScanMark;
import io.steadytail.replica.partition.Partition;
import java.util.ArrayList;
import java.util.List;

/** Lists a whole replica's keys for a coordinator. */
final class Scans {
  private static final int MAX_SCAN_KEYS = 1000;

  /** The store never parts keys that share a hash, and all of them may not fit a message. */
  private static final int MAX_REPLY_KEYS = 2 * MAX_SCAN_KEYS;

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
      link.send(list(partition, scan));
    }
  }

  private Reply.Keys list(Partition partition, Request.Scan scan) {
    Store.Page page =
        store.scan(
            partition.id,
            Math.min(scan.from().place(), KeyOrder.END - 1),
            Math.clamp(scan.limit(), 1, MAX_SCAN_KEYS));
    long nowMillis = partition.time.shown().millis();
    ScanMark next = ScanMark.startOf(page.nextPlace());
    List<Reply.Listed> keys = new ArrayList<>();
    for (Entry entry : page.entries()) {
      var mark = new ScanMark(KeyOrder.place(KeyOrder.hash(entry.key())), entry.key());
      if (keys.size() == MAX_REPLY_KEYS) {
        next = mark;
        break;
      }
      if (!mark.isBefore(scan.from())) {
        State state = stateOf(partition, entry, nowMillis);
        keys.add(new Reply.Listed(entry.key(), mark.place(), entry.version(), state));
      }
    }
    return new Reply.Keys(scan.id(), partition.stamp(), keys, next);
  }

  /** Only a read may say that a key has expired, since it first makes that final (R7, C8). */
  private static State stateOf(Partition partition, Entry entry, long nowMillis) {
    if (entry.hasExpiredBy(nowMillis) || Pins.hides(partition, entry, false)) {
      return State.UNSURE;
    }
    return entry.isTombstone() ? State.GONE : State.LIVE;
  }
}
