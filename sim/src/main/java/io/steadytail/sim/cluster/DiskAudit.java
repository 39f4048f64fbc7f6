package io.steadytail.sim.cluster;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.core.disk.Completion;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.engine.LsmStore;
import io.steadytail.engine.Records;
import io.steadytail.protocol.collection.PagedRows;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.Wire;
import io.steadytail.sim.history.Violation;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimWorld;
import io.steadytail.testkit.UnlimitedPacer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;

/**
 * Checks a verdict of health against what a node's folders hold. It opens copies of them, as the
 * next start would, in a world of their own, so the node learns nothing from it.
 */
public final class DiskAudit {
  private final SimWorld world = new SimWorld(0);
  private final SimCluster cluster;

  private DiskAudit(SimCluster cluster) {
    this.cluster = cluster;
  }

  /** Throws a {@link Violation} unless a start would find every key, and read every value. */
  public static void requireIntact(SimCluster cluster, SimNode node) {
    new DiskAudit(cluster).run(node);
    cluster.coverage().count("budget: a verdict of health checked against the disk");
  }

  /** Whether a start from these files would know of every key, if not of every value. */
  public static boolean knowsEveryKey(SimCluster cluster, SimDisk.Snapshot folder) {
    return !new DiskAudit(cluster).open(folder).integrity().hasLostKeys();
  }

  /** The values that a start could read, and the tombstones, whether or not the node runs. */
  static List<Item> readableItems(SimCluster cluster, SimNode node) {
    return new DiskAudit(cluster).items(node, IntUnaryOperator.identity());
  }

  /** What its unfinished rounds propose, by the layout in {@code docs/internals/formats.md}. */
  static List<Item> openProposals(SimCluster cluster, SimNode node) {
    List<Item> proposals = new ArrayList<>();
    for (Item record : new DiskAudit(cluster).items(node, Records::of)) {
      // Only an open record carries a mark in place of an expiry.
      if (record.expiresAtMillis() != Item.NEVER) {
        ByteBuf in = Unpooled.wrappedBuffer(Objects.requireNonNull(record.value())).skipBytes(1);
        Version proposed = Wire.readVersion(in);
        Wire.readVersion(in);
        proposals.add(Wire.readContent(in, record.key(), proposed));
      }
    }
    return proposals;
  }

  private List<Item> items(SimNode node, IntUnaryOperator placeOfPartition) {
    List<LsmStore> stores = openShards(node);
    List<Item> items = new ArrayList<>();
    for (int partition = 0; partition < cluster.map().placements().size(); partition++) {
      LsmStore store = stores.get(partition % stores.size());
      int place = placeOfPartition.applyAsInt(partition);
      for (Entry entry : Convergence.entries(store, place)) {
        read(store, place, entry).ifPresent(items::add);
      }
    }
    return items;
  }

  private void run(SimNode node) {
    List<LsmStore> stores = openShards(node);
    List<Placement> placements = cluster.map().placements();
    for (int partition = 0; partition < placements.size(); partition++) {
      if (placements.get(partition).voters().contains(node.id())) {
        LsmStore store = stores.get(partition % stores.size());
        require(node, !store.integrity().hasLostKeys(), "has lost keys");
        readAll(node, store, partition);
        readAll(node, store, Records.of(partition));
      }
    }
  }

  private List<LsmStore> openShards(SimNode node) {
    return node.disks().stream().skip(1).map(SimDisk::snapshot).map(this::open).toList();
  }

  private LsmStore open(SimDisk.Snapshot folder) {
    SimDisk copy = new SimDisk(0);
    copy.rollBack(folder);
    SimLoop loop = world.newLoop();
    var opened = new CompletableFuture<LsmStore>();
    LsmStore.open(
        loop,
        copy.mount(loop),
        new UnlimitedPacer(loop),
        cluster.blueprint().engine(),
        cluster.map().clusterId(),
        Completion.of(opened::complete, opened::completeExceptionally));
    world.await(opened::isDone);
    return opened.join();
  }

  private void readAll(SimNode node, LsmStore store, int place) {
    for (Entry entry : Convergence.entries(store, place)) {
      require(
          node,
          read(store, place, entry).isPresent(),
          "has lost the value of " + Values.decode(entry.key()));
    }
  }

  private Optional<Item> read(LsmStore store, int place, Entry entry) {
    if (entry.isTombstone()) {
      return Optional.of(Item.tombstone(entry.key(), entry.version()));
    }
    var value = new CompletableFuture<Optional<byte[]>>();
    store.readValue(
        place,
        entry.key(),
        Work.SCRUB,
        Long.MAX_VALUE,
        got -> value.complete(Optional.ofNullable(got)));
    world.await(value::isDone);
    return value.join().map(entry::with).map(PagedRows::packed);
  }

  private static void require(SimNode node, boolean holds, String otherwise) {
    if (!holds) {
      throw new Violation(node + " counts as whole, but its folder " + otherwise);
    }
  }
}
