package io.steadytail.replica.serve;

import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.engine.Entry;
import io.steadytail.engine.KeyOrder;
import io.steadytail.engine.Store;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Listed.State;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.ScanMark;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.replica.partition.Partition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Lists a whole replica's keys for a coordinator. */
public final class Scans {
  private static final int MAX_SCAN_KEYS = 1000;

  /** The store never parts keys that share a hash, and all of them may not fit a message. */
  private static final int MAX_REPLY_KEYS = 2 * MAX_SCAN_KEYS;

  private final Store store;
  private final Holdups holdups;
  private final Changes changes;

  Scans(Store store, Holdups holdups, Changes changes) {
    this.store = store;
    this.holdups = holdups;
    this.changes = changes;
  }

  void scan(Link link, Partition partition, Request.Scan scan) {
    if (!Holdups.mayVote(link, partition, scan.id())) {
      return;
    }
    Stamp stamp = partition.stampForReads();
    if (!partition.isWhole()) {
      Holdups.decline(link, scan.id(), Reason.CATCHING_UP);
    } else if (scan.toDelete() && !partition.isOpenTo(link)) {
      Holdups.decline(link, scan.id(), Reason.READ_ONLY);
    } else if (scan.toDelete()
        && (!partition.reservations.namesAllKeys() || partition.slots.claimedKeys() == null)) {
      Holdups.decline(link, scan.id(), Reason.ABSTAINS);
    } else if (stamp == null || (scan.toDelete() && partition.isSaving())) {
      holdups.await(link, scan.id(), partition::whenSaved, () -> scan(link, partition, scan));
    } else if (holdups.admitRead(link, scan.id(), false, false)) {
      link.send(list(partition, stamp, scan));
    }
  }

  private Reply.Keys list(Partition partition, Stamp stamp, Request.Scan scan) {
    Store.Page page =
        store.scan(
            partition.id,
            Math.min(scan.from().place(), KeyOrder.END - 1),
            Math.clamp(scan.limit(), 1, MAX_SCAN_KEYS));
    long nowMillis = partition.time.shown().millis();
    ScanMark end = ScanMark.startOf(page.nextPlace());
    TreeMap<ScanMark, Reply.Listed> listed = new TreeMap<>();
    for (Entry entry : page.entries()) {
      add(
          listed,
          entry.key(),
          entry.version(),
          stateOf(partition, entry, nowMillis),
          entry.type().packed());
    }
    partition
        .slots
        .keysOfTransactions()
        .forEach(key -> add(listed, key, Version.ABSENT, State.UNSURE, ValueType.STRING));
    if (scan.toDelete()) {
      changes.chains.onFlush(partition);
      List<byte[]> claimed = Objects.requireNonNull(partition.slots.claimedKeys());
      Stream.of(
              partition.reservations.keys(),
              changes.rounds.unfinishedKeys(partition),
              claimed.stream())
          .flatMap(keys -> keys)
          .forEach(key -> add(listed, key, Version.ABSENT, State.UNSURE, ValueType.STRING));
    }
    List<Reply.Listed> keys = new ArrayList<>();
    for (Reply.Listed key : listed.headMap(end).values()) {
      if (keys.size() == MAX_REPLY_KEYS) {
        return new Reply.Keys(scan.id(), stamp, keys, key.mark());
      } else if (!key.mark().isBefore(scan.from())) {
        keys.add(key);
      }
    }
    return new Reply.Keys(scan.id(), stamp, keys, end);
  }

  private static void add(
      Map<ScanMark, Reply.Listed> listed,
      byte[] key,
      Version version,
      State state,
      ValueType type) {
    var entry = new Reply.Listed(key, KeyOrder.place(KeyOrder.hash(key)), version, state, type);
    listed.put(entry.mark(), entry);
  }

  /** Only a read may say that a key has expired, since it first makes that final (R7, C8). */
  public static State stateOf(Partition partition, Entry entry, long nowMillis) {
    if ((partition.endsLives() && entry.hasExpiredBy(nowMillis))
        || Pins.hides(partition, entry, false)) {
      return State.UNSURE;
    }
    return entry.isTombstone() ? State.GONE : State.LIVE;
  }
}
