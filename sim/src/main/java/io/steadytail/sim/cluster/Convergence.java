package io.steadytail.sim.cluster;

import static java.util.Objects.requireNonNull;

import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.engine.KeyOrder;
import io.steadytail.engine.PagedValues;
import io.steadytail.engine.Records;
import io.steadytail.engine.Store;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.collection.PagedRows;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.slot.SlotLogs;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Looks inside the nodes for whatever should have been put right once faults have stopped. */
final class Convergence {
  private final SimCluster cluster;

  Convergence(SimCluster cluster) {
    this.cluster = cluster;
  }

  /** Every node runs and has the newest map, nothing moves, and every replica is whole. */
  Optional<String> whatIsNotWhole() {
    ClusterMap map = cluster.map();
    for (SimNode node : cluster.members()) {
      if (node.mapVersion() != map.version()) {
        return Optional.of(node + " has not started, or has an old map: " + node.mapVersion());
      }
      if (!map.equals(node.map())) {
        return Optional.of(node + " holds another map of the same version");
      }
      if (node.isFull()) {
        return Optional.of(node + " still takes its disk for full");
      }
      if (!node.isWhole()) {
        return Optional.of(node + " is not whole: " + node.behind());
      }
    }
    for (Placement placement : map.placements()) {
      if (placement.phase() != Placement.Phase.STABLE) {
        return Optional.of("a move does not end: " + placement);
      }
      for (int id : placement.members()) {
        Member member = map.member(id);
        if (member == null || member.status() != Member.Status.ACTIVE) {
          return Optional.of(member + " still holds " + placement);
        }
      }
    }
    return Optional.empty();
  }

  /**
   * The same, and the three copies and their chains are equal, with no tombstone or record, and no
   * other node has one.
   */
  Optional<String> whatIsNotSettled() {
    return whatIsNotSettled(0);
  }

  /** The same for disks that were rebuilt while idle. A chain without an entry is never copied. */
  Optional<String> whatIsNotRebuilt() {
    return whatIsNotSettled(1);
  }

  private Optional<String> whatIsNotSettled(long leastPosition) {
    Optional<String> trouble = whatIsNotWhole();
    for (int p = 0; trouble.isEmpty() && p < cluster.map().placements().size(); p++) {
      trouble = whatDiffers(p, leastPosition);
    }
    return trouble;
  }

  /** Reads every copy of every value. A damaged one is reported to its node by being read. */
  Optional<String> whatIsUnreadable() {
    List<String> unread = new ArrayList<>();
    Map<String, byte[]> firstCopies = new TreeMap<>();
    for (SimNode node : cluster.members()) {
      for (int p = 0; p < cluster.map().placements().size(); p++) {
        Store store = node.storeOf(p);
        for (Entry entry : entries(store, p)) {
          String key = Values.decode(entry.key());
          String copy = node + " can't read its copy of " + key;
          unread.add(copy);
          store.readValue(
              p,
              entry.key(),
              Work.SCRUB,
              node.nowNanos() + Duration.ofMinutes(1).toNanos(),
              value -> {
                if (value != null && !cluster.values.mayBeWritten(key, entry.valueBytes(), value)) {
                  throw new Violation(key, node + " holds a mangled value of " + key);
                }
                if (value != null) {
                  unread.remove(copy);
                  byte[] packed = PagedRows.packed(entry.with(value)).value();
                  byte[] other = firstCopies.putIfAbsent(key + " " + entry.version(), packed);
                  if (other != null && !Arrays.equals(other, packed)) {
                    throw new Violation(key, "two copies of one version of " + key + " differ");
                  }
                }
              });
        }
      }
    }
    cluster.world().runUntil(unread::isEmpty, Duration.ofMillis(200));
    return unread.stream().findFirst();
  }

  /** Throws a {@link Violation} unless a read found what the settled copies hold. */
  void checkAgainstTheCopies(Operation read) {
    byte[] key = Values.encode(read.key());
    int partition = cluster.map().partitionOf(key);
    SimNode member = cluster.withId(cluster.map().placements().get(partition).members().getFirst());
    Entry held = member.storeOf(partition).get(partition, key);
    Content found = requireNonNull(read.found());
    byte[] value = found.value();
    boolean mayHaveExpired = found.expires() || (held != null && held.hasExpiry());
    if ((!mayHaveExpired
            && found.valueBytes() != (held == null ? Entry.TOMBSTONE : held.valueBytes()))
        || (value != null && !cluster.values.mayBeWritten(read.key(), value.length, value))) {
      throw new Violation(read.key(), "found what no copy holds: " + read);
    }
  }

  private Optional<String> whatDiffers(int partition, long leastPosition) {
    List<Integer> holders = cluster.map().placements().get(partition).members();
    Map<String, List<String>> copies = new TreeMap<>();
    for (SimNode node : cluster.members()) {
      if (node.storeOf(partition).size(Records.of(partition)).values() > 0) {
        return Optional.of(node + " keeps records of partition " + partition);
      }
      if (strayPages(node.storeOf(partition), partition) != 0) {
        return Optional.of(node + " keeps pages that no key of partition " + partition + " has");
      }
      List<String> copy = new ArrayList<>();
      SlotLogs.savedIn(node.storeOf(partition), partition).entrySet().stream()
          .filter(slot -> slot.getValue().position() >= leastPosition)
          .forEach(slot -> copy.add("slot " + slot.getKey() + " " + slot.getValue().position()));
      if (!copy.isEmpty() && !holders.contains(node.id())) {
        return Optional.of(node + " keeps " + copy + " of a partition that has left");
      }
      for (Entry entry : entries(node.storeOf(partition), partition)) {
        String held = Values.decode(entry.key()) + " " + entry.version() + " " + entry.type();
        if (!holders.contains(node.id())) {
          return Optional.of(node + " keeps " + held + " of a partition that has left");
        }
        if (entry.isTombstone()) {
          return Optional.of(node + " keeps the tombstone " + held);
        }
        if (entry.hasExpiry() && entry.expiresAtMillis() < cluster.world().wallMillis()) {
          return Optional.of(node + " keeps the expired " + held);
        }
        copy.add(held);
      }
      if (holders.contains(node.id())) {
        copies.put(node.name(), copy);
      }
    }
    return copies.values().stream().distinct().count() == 1
        ? Optional.empty()
        : Optional.of("the copies of partition " + partition + " differ: " + copies);
  }

  private static long strayPages(Store store, int partition) {
    Store.PartitionSize held = store.size(Records.pagesOf(partition));
    long stray = held.values() + held.tombstones();
    for (Entry entry : entries(store, partition)) {
      var layout = store.paged().layout(partition, entry.key(), PagedValues.View.DURABLE);
      stray -= layout == null ? 0 : layout.pageCount() + 1;
    }
    return stray;
  }

  static List<Entry> entries(Store store, int partition) {
    List<Entry> entries = new ArrayList<>();
    for (long place = 0; place != KeyOrder.END; ) {
      Store.Page page = store.scan(partition, place, 1000);
      entries.addAll(page.entries());
      place = page.nextPlace();
    }
    return entries;
  }
}
