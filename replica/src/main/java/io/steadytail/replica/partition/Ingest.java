package io.steadytail.replica.partition;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Group;
import io.steadytail.engine.Staging;
import io.steadytail.engine.Store;
import io.steadytail.engine.WritableStore;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.map.Slots;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.KeyCopy;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import io.steadytail.replica.peer.Standing;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The only way for an item or a record to enter a replica's store.
 *
 * <p>Invariant: no version enters that the other members may have gone on without. They go on
 * without a deleted value once they have purged its tombstone (R7), and without a failed write once
 * they have found that no voter holds it (R1). A restart is such a finding, and so is a lapse.
 * Neither asks a member that is sealed out.
 */
public final class Ingest {
  private static final int MEMBERS = 3;

  /** Carries the store's put methods past the rest of the shard, which can't get at them. */
  public static final class Access {
    private final WritableStore store;

    public Access(WritableStore store) {
      this.store = store;
    }
  }

  /** What became of an item. */
  public enum Result {
    /** It, or a newer one, is held or on its way to the disk. */
    STORED,
    BUSY,
    DISK_FULL,
    INDEX_FULL,
    /** It may be a value whose tombstone has been purged since it was read. */
    OLD_ERA,
    /** Its reservation has ended. */
    LAPSED,
    /** It was not reserved or read among the voters that this replica is now one of. */
    OTHER_FENCE,
    /** This replica is sealed out, and only one of the other two is known to have reached it. */
    UNSHARED,
    /** It is a patch of a version that this replica does not have. */
    NO_BASE;

    public boolean isFull() {
      return this == DISK_FULL || this == INDEX_FULL;
    }

    /** Whether the source is at fault, so that the same item will never do. */
    public boolean isRefusal() {
      return this != STORED && this != BUSY && !isFull();
    }
  }

  private final Partition partition;
  private final PartitionState state;
  private final WritableStore store;
  private Consumer<Item> onExpiry = _ -> {};
  private boolean hasCopied;

  Ingest(Partition partition) {
    this.partition = partition;
    this.state = partition.state;
    this.store = partition.shard.ingestAccess().store;
  }

  /** The one watcher hears of each expiry tombstone before it is put. */
  public void watchExpiries(Consumer<Item> watcher) {
    onExpiry = watcher;
  }

  /** Whether it has taken a peer's item, which the store shows only once it is durable. */
  public boolean hasCopied() {
    return hasCopied;
  }

  public Result take(Item item, ItemSource source, Work work) {
    return take(item, null, source, work);
  }

  /** With a staging, the item is the last part of a copy whose pages that holds (P6). */
  public Result take(Item item, @Nullable Staging staged, ItemSource source, Work work) {
    Result refusal = refusal(partition.id, item, source);
    if (refusal != null) {
      return refusal;
    } else if (staged == null && store.paged().lacksBaseOf(partition.id, item)) {
      return Result.NO_BASE;
    }
    hasCopied |= source instanceof ItemSource.Copy;
    if (!(source instanceof ItemSource.Own)) {
      partition.proxy.onTaking(item);
    }
    if (item.version().isExpiry()) {
      onExpiry.accept(item);
    }
    if (staged != null) {
      return resultOf(store.putStaged(item, staged, work));
    }
    boolean isReadFirst = Placement.firstToRead(Slots.of(item.key()), MEMBERS) == partition.place();
    return resultOf(
        isReadFirst
            ? store.put(partition.id, item, work)
            : store.putStandby(partition.id, item, work));
  }

  /** Stores the item, and only then the record (C7). */
  public Result take(KeyCopy copy, ItemSource source, Work work) {
    Item item = copy.item();
    Item record = copy.record();
    Result result =
        item == null
            ? Result.STORED
            : partition.records.closing(item.key(), () -> take(item, source, work));
    return result != Result.STORED || record == null ? result : takeRecord(record, source, work);
  }

  /** Stores a decided entry's items with its position, or nothing (S5). */
  public Result take(Group group, ItemSource.Decided source, boolean admitted) {
    Result refusal = state.isSetAside() ? Result.OTHER_FENCE : refusal(source);
    if (refusal != null) {
      return refusal;
    }
    if (!holdsBasesOf(group.items())) {
      return Result.NO_BASE;
    }
    group.items().forEach(partition.proxy::onTaking);
    // An order may follow only the patches whose base has been checked.
    List<Item> patches = group.items().stream().filter(this::isNewPatch).toList();
    Result result = resultOf(store.putTogether(group, admitted));
    if (result == Result.STORED) {
      patches.forEach(patch -> partition.shard.orders().onPatch(partition, patch));
    }
    return result;
  }

  private boolean isNewPatch(Item item) {
    return item.type().isPaged()
        && !store.newestAccepted(partition.id, item.key()).isAtLeast(item.version());
  }

  /** Whether it has the version that each patch among them was made on, or needs none (P2). */
  public boolean holdsBasesOf(List<Item> items) {
    return items.stream().noneMatch(item -> store.paged().lacksBaseOf(partition.id, item));
  }

  /** Stores a peer's items all at once, or none (S13). They may draw on the reserve. */
  public Result take(Group group, ItemSource.Copy source) {
    for (Item item : group.items()) {
      Result refusal = refusal(partition.id, item, source);
      if (refusal != null) {
        return refusal;
      }
    }
    hasCopied = true;
    group.items().forEach(partition.proxy::onTaking);
    group.items().stream().filter(item -> item.version().isExpiry()).forEach(onExpiry);
    return resultOf(store.putTogether(group, true));
  }

  /** Whether only a lack of room would keep the item out now. */
  public boolean admits(Item item, ItemSource source) {
    return refusal(partition.id, item, source) == null;
  }

  /** Whether anything at all may be taken from there now. */
  public boolean admits(ItemSource source) {
    return refusal(source) == null;
  }

  /**
   * Finds out what a replica that is sealed out needs to know before it takes a peer's items. For
   * any other, {@code done} runs within this call.
   */
  public void corroborate(int from, Standing shown, List<Item> items, Consumer<ItemSource> done) {
    ItemSource alone = new ItemSource.Copy(shown);
    List<byte[]> keys =
        items.stream()
            .filter(item -> refusal(partition.id, item, alone) == Result.UNSHARED)
            .map(Item::key)
            .toList();
    List<Integer> partners = partition.sources().stream().filter(node -> node != from).toList();
    if (keys.isEmpty() || partners.size() != 1) {
      done.accept(alone);
    } else {
      partition.call(
          partners.getFirst(),
          new Body.ListVersions(keys),
          answer -> done.accept(new ItemSource.Copy(shown, versionsIn(answer, shown))));
    }
  }

  /**
   * Only answers under one fence combine (R5). With a rebuild in between, each of the two may have
   * been alone with a failed write.
   */
  private Map<ByteBuffer, Version> versionsIn(@Nullable Exchange answer, Standing ofSource) {
    Map<ByteBuffer, Version> held = new HashMap<>();
    if (answer != null
        && partition.isGood(answer.standing())
        && answer.standing().fence().equals(ofSource.fence())
        && answer.body() instanceof Body.Versions versions) {
      versions.entries().forEach(entry -> held.put(ByteBuffer.wrap(entry.key()), entry.version()));
    }
    return held;
  }

  private Result takeRecord(Item record, ItemSource source, Work work) {
    HeldRecords records = partition.records;
    Result refusal = refusal(records.id, record, source);
    if (refusal != null) {
      return refusal;
    }
    Supplier<Store.Put> put =
        () -> {
          Store.Put taken = store.put(records.id, record, work);
          records.noteTaken();
          return taken;
        };
    // A peer that missed the end of a round can lift its pin only by another, which starts so.
    return resultOf(
        record.expiresAtMillis() == HeldRecords.PINNING && records.get(record.key()) != null
            ? store.drawingOnReserve(put)
            : records.closing(record.key(), put));
  }

  /** A version that the key has already reached changes nothing, so its fence does not matter. */
  private @Nullable Result refusal(int place, Item item, ItemSource source) {
    Result ofSource = refusal(source);
    if (ofSource != null) {
      return ofSource;
    }
    Result ifNew = refusalIfNew(place, item, source);
    return ifNew == null || store.newestAccepted(place, item.key()).isAtLeast(item.version())
        ? null
        : ifNew;
  }

  private @Nullable Result refusal(ItemSource source) {
    if (partition.isClosed()) {
      return Result.OTHER_FENCE;
    }
    return switch (source) {
      case ItemSource.Coordinator(int era, _) -> refusalOfEra(era);
      case ItemSource.Proposal(int era) -> refusalOfRound(era);
      case ItemSource.Commit(int era, _) -> refusalOfRound(era);
      // Not by admission, since eras leap at an accepted loss while entries are under way.
      case ItemSource.Decided(int era, long fence) ->
          era < state.eras().purged() ? Result.OLD_ERA : refusalOfFence(fence);
      case ItemSource.Copy(Standing peer, _) -> {
        if (state.eras().missedPurge() || partition.missedPurge(peer)) {
          yield Result.OLD_ERA;
        }
        yield peer.fence().rank() < state.fence().rank()
            ? Result.OTHER_FENCE
            : refusalOfEra(peer.eras().admission());
      }
      case ItemSource.Own _ -> null;
    };
  }

  private @Nullable Result refusalOfRound(int era) {
    return partition.votes() ? refusalOfEra(era) : Result.OTHER_FENCE;
  }

  private @Nullable Result refusalOfEra(int era) {
    return state.eras().admits(era) ? null : Result.OLD_ERA;
  }

  private @Nullable Result refusalIfNew(int place, Item item, ItemSource source) {
    if (state.isSetAside()) {
      return Result.OTHER_FENCE;
    }
    // Ballots order the records, so one that only this replica holds undoes nothing.
    boolean isRecord = place != partition.id;
    return switch (source) {
      case ItemSource.Coordinator(_, long fence) ->
          partition.reservations.hasLapsed(item.version()) ? Result.LAPSED : refusalOfFence(fence);
      case ItemSource.Proposal _ -> isRecord ? null : Result.OTHER_FENCE;
      case ItemSource.Commit(_, long fence) -> isRecord ? null : refusalOfFence(fence);
      case ItemSource.Decided _ -> null;
      case ItemSource.Copy copy -> isRecord || isShared(item, copy) ? null : Result.UNSHARED;
      case ItemSource.Own _ -> isExpiryOfHeld(place, item) ? null : Result.OLD_ERA;
    };
  }

  private @Nullable Result refusalOfFence(long fence) {
    return partition.isVoter() && fence == partition.stamp().fence() ? null : Result.OTHER_FENCE;
  }

  /** The source's fence counts, since a replica never moves to one that leaves it out. */
  private boolean isShared(Item item, ItemSource.Copy copy) {
    return copy.standing().fence().out() != partition.shard.self()
        || copy.ofPartner()
            .getOrDefault(ByteBuffer.wrap(item.key()), Version.ABSENT)
            .isAtLeast(item.version());
  }

  private boolean isExpiryOfHeld(int place, Item item) {
    return item.version().equals(store.newestAccepted(place, item.key()).expired());
  }

  private static Result resultOf(Store.Put put) {
    return switch (put) {
      case ACCEPTED -> Result.STORED;
      case BUSY -> Result.BUSY;
      case DISK_FULL -> Result.DISK_FULL;
      case INDEX_FULL -> Result.INDEX_FULL;
    };
  }
}
