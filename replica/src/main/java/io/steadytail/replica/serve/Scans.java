package io.steadytail.replica.serve;

import io.steadytail.engine.Entry;
import io.steadytail.engine.KeyOrder;
import io.steadytail.engine.Store;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.partition.Partition;
import java.util.List;

/** Lists a whole replica's keys for a coordinator. */
final class Scans {
  private static final int MAX_SCAN_KEYS = 1000;

  private final Store store;
  private final Holdups holdups;
  private final Pins pins;

  Scans(Store store, Holdups holdups, Pins pins) {
    this.pins = pins;
    this.store = store;
    this.holdups = holdups;
  }

  void scan(Link link, Partition partition, Request.Scan scan, long arrivedNanos) {
    if (!Holdups.mayVote(link, partition, scan.id())) {
      return;
    }
    if (!partition.isWhole()) {
      Holdups.decline(link, scan.id(), Reason.CATCHING_UP);
    } else if (partition.isSaving()) {
      holdups.await(
          link, scan.id(), partition::whenSaved, () -> scan(link, partition, scan, arrivedNanos));
    } else if (holdups.admitRead(link, scan.id(), false, false)) {
      Store.Page page =
          store.scan(
              partition.id,
              Math.clamp(scan.fromPlace(), 0, KeyOrder.END - 1),
              Math.clamp(scan.limit(), 1, MAX_SCAN_KEYS));
      long now = partition.time.agreedMillis();
      for (Entry entry : page.entries()) {
        if (Pins.hides(partition, entry, entry.hasExpiredBy(now))) {
          awaitRound(link, partition, scan, entry.key(), arrivedNanos);
          return;
        }
      }
      List<Reply.Listed> keys =
          page.entries().stream()
              .map(
                  entry ->
                      new Reply.Listed(
                          entry.key(),
                          KeyOrder.place(KeyOrder.hash(entry.key())),
                          entry.version(),
                          !entry.isTombstone() && !entry.hasExpiredBy(now)))
              .toList();
      link.send(new Reply.Keys(scan.id(), partition.stamp(), keys, page.nextPlace()));
    }
  }

  private void awaitRound(
      Link link, Partition partition, Request.Scan scan, byte[] key, long arrivedNanos) {
    if (pins.isWorthWaiting(partition, key, arrivedNanos)) {
      holdups.await(
          link, scan.id(), pins.aMomentLater(), () -> scan(link, partition, scan, arrivedNanos));
    } else {
      Holdups.decline(link, scan.id(), Reason.ABSTAINS);
    }
  }
}
