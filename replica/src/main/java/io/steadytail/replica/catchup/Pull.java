package io.steadytail.replica.catchup;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Digest;
import io.steadytail.engine.Entry;
import io.steadytail.engine.Position;
import io.steadytail.engine.Store;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.partition.Ingest;
import io.steadytail.replica.partition.ItemSource;
import io.steadytail.replica.partition.MissingKeys;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import io.steadytail.replica.peer.SlotListing;
import io.steadytail.replica.peer.Standing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One pass over what a peer has changed since our cursor, page by page up to its head. It is all of
 * repair, catch-up, rebuilding and moving.
 *
 * <p>Invariant: the cursor passes a page only once each listed version, or a newer one, is durable
 * here. Pages have no upper bound, so a key that is overwritten meanwhile turns up in a later one.
 */
final class Pull {
  private static final int FETCH_BYTES = 64 << 10;

  /** Only values so small that the calls would cost more than they do come many at a time. */
  private static final int MANY_KEYS = 32;

  private static final int MANY_KEYS_BYTES = 16 << 10;

  static final long BUSY_RETRY_NANOS = 2_000_000;

  private final Partition partition;
  private final ShardContext shard;
  private final Store store;
  private final int source;
  private final Work work;
  private final @Nullable MissingKeys listOnly;
  private final boolean lossAccepted;
  private final BooleanSupplier wanted;
  private final Consumer<@Nullable Standing> done;
  private final FetchWindow window;

  private boolean keepsCursor;
  private boolean rescanning;
  private boolean onlyDeletes;
  private boolean onePage;
  private List<Integer> lenders = List.of();

  /** Only for a replica that is left out. */
  private boolean takesSmallerValues;

  /** Whether something that makes room was not on both of the pair yet. */
  private boolean cameEarly;

  /** If the source is no member: which of its entries may be taken. */
  private @Nullable Predicate<Entry> salvageable;

  /** Whether a value could not be had. The cursor then stays, so that repair asks for it again. */
  private boolean skipped;

  private Position listedTo = Position.START;

  /** One listing, and the entries of it that have not been looked at yet. */
  private record Page(Standing standing, Body.Listing listing, Queue<Entry> left) {}

  /**
   * @param listOnly if given, lacking keys are noted there and neither fetched nor passed. The pass
   *     goes on from the last page that was noted there
   * @param lossAccepted whether an operator has accepted that this source may have lost items
   * @param done gets the standing that came with the last page, or null if the pass failed
   */
  Pull(
      Partition partition,
      int source,
      Work work,
      @Nullable MissingKeys listOnly,
      boolean lossAccepted,
      BooleanSupplier wanted,
      Consumer<@Nullable Standing> done) {
    this.partition = partition;
    this.shard = partition.shard;
    this.store = shard.store();
    this.source = source;
    this.work = work;
    this.listOnly = listOnly;
    this.lossAccepted = lossAccepted;
    this.wanted = wanted;
    this.done = done;
    window = new FetchWindow(shard.loop(), shard.settings().retryInterval().toNanos());
  }

  void start() {
    startHolding(null);
  }

  /** The same, but the source need not list what a digest shows to be here. */
  void startHolding(@Nullable Digest held) {
    Position cursor = partition.state.cursorInto(source).position();
    list(listOnly == null ? cursor : listOnly.listedTo(source, cursor), held);
  }

  /**
   * The same, but takes what values it can from other peers' caches. Each peer caches other keys,
   * and every value that the source must read is a disk operation that its clients can't have.
   */
  void startBorrowingFrom(List<Integer> peers) {
    lenders = peers;
    start();
  }

  /**
   * Takes a page that the caller has listed, and ends once the cursor has passed it. It must start
   * at or before the cursor, and may leave out the entries that have been stored.
   */
  void takeOnePage(Standing shown, Body.Listing listing, List<Integer> peers) {
    onePage = true;
    lenders = peers;
    onListing(new Exchange(source, partition.id, 0, shown, listing));
  }

  /**
   * Compares everything, or a digest's range, and leaves the cursor alone, since purging rests on
   * it. It takes no tombstone for a key that is absent here, or purged ones would be handed back
   * and forth.
   */
  void rescan(@Nullable Digest held) {
    rescanning = true;
    takeRange(held);
  }

  /** Takes all that is lacking in a digest's range, and leaves the cursor alone. */
  void takeRange(@Nullable Digest held) {
    keepsCursor = true;
    list(Position.START, held);
  }

  /** Compares everything with a copy that the source only keeps, into which there is no cursor. */
  void salvage(Predicate<Entry> mayTake) {
    salvageable = mayTake;
    list(Position.START);
  }

  /**
   * For want of room, takes only the deletes of values that are held here, which make some. The
   * cursor stays, and the pass counts as failed.
   */
  private void takeDeletes() {
    onlyDeletes = true;
    list(
        partition.deletesTaken.getOrDefault(source, partition.state.cursorInto(source).position()));
  }

  /**
   * The same, and values that replace larger ones. Those draw on the reserve, so this is only for a
   * replica that is left out, whose reserve no read needs.
   */
  void takeWhatMakesRoom() {
    takesSmallerValues = true;
    takeDeletes();
  }

  boolean hasSkipped() {
    return skipped;
  }

  /** A point in the source's history, once the pass has ended well. */
  Position listedTo() {
    return listedTo;
  }

  private void call(Body body, Consumer<@Nullable Exchange> answered) {
    if (salvageable == null) {
      partition.call(source, body, answered);
    } else {
      partition.callKeeper(source, body, answered);
    }
  }

  private void list(Position after) {
    list(after, null);
  }

  private void list(Position after, @Nullable Digest held) {
    Body.Purpose purpose = listOnly == null ? Body.Purpose.FETCH : Body.Purpose.VOTE;
    call(new Body.ListChanges(after, work, purpose, held), this::onListing);
  }

  private void onListing(@Nullable Exchange answer) {
    if (answer == null
        || !wanted.getAsBoolean()
        || !(answer.body() instanceof Body.Listing listing)) {
      done.accept(null);
      return;
    }
    listedTo = listing.next();
    if (partition.missedPurge(answer.standing()) && onePage) {
      done.accept(null);
    } else if (partition.missedPurge(answer.standing())) {
      // It counts as an empty disk, unless it may be the best that is left. Then we wait until it
      // has sifted itself, or our own emptiness would pass for a good copy's word (R11).
      done.accept(lossAccepted || onlyDeletes ? null : answer.standing());
    } else {
      shard.counters().add(Event.REPAIR_KEYS_LISTED, listing.entries().size());
      if (listing.last() && !onlyDeletes) {
        partition.reservations.inherit(listing.stranded());
      }
      Page page = new Page(answer.standing(), listing, new ArrayDeque<>(listing.entries()));
      if (onlyDeletes) {
        keepAdmitted(
            deletesIn(listing),
            page.standing(),
            (deletes, from) -> storeAll(deletes, from, () -> fetchSmaller(page)));
      } else if (listOnly == null) {
        fetchNext(page);
      } else if (listing.entries().stream().filter(this::lacks).allMatch(listOnly::add)
          && lackingRecords(page).stream().allMatch(listOnly::addRecord)) {
        endPage(page);
      } else {
        done.accept(null);
      }
    }
  }

  private void keepAdmitted(
      List<Item> items, Standing shown, BiConsumer<List<Item>, ItemSource> take) {
    partition.ingest.corroborate(
        source,
        shown,
        items,
        from -> {
          List<Item> admitted =
              items.stream().filter(item -> partition.ingest.admits(item, from)).toList();
          cameEarly |= admitted.size() < items.size();
          take.accept(admitted, from);
        });
  }

  private List<Item> deletesIn(Body.Listing listing) {
    return listing.entries().stream()
        .filter(entry -> entry.isTombstone() && makesRoom(entry))
        .map(entry -> Item.tombstone(entry.key(), entry.version()))
        .toList();
  }

  /** What is not taken now is left for a later pass, and holds up no delete. */
  private void fetchSmaller(Page page) {
    List<byte[]> keys = new ArrayList<>();
    long bytes = 0;
    while (!skipped
        && !page.left().isEmpty()
        && keys.size() < Body.Fetch.MAX_KEYS
        && bytes < FETCH_BYTES) {
      Entry entry = page.left().remove();
      if (!entry.isTombstone() && makesRoom(entry)) {
        keys.add(entry.key());
        bytes += entry.key().length + entry.valueBytes();
        skipped = !takesSmallerValues;
      }
    }
    if (skipped || keys.isEmpty()) {
      endPageOfDeletes(page.listing());
      return;
    }
    Runnable fetch = () -> call(new Body.Fetch(keys, work), answer -> storeSmaller(answer, page));
    shard.pacer().submit(work, new Cost(0, 0, bytes, bytes), fetch);
  }

  private void storeSmaller(@Nullable Exchange answer, Page page) {
    if (answer == null || !(answer.body() instanceof Body.Items fetched)) {
      done.accept(null);
      return;
    }
    count(fetched.items());
    skipped = !fetched.complete();
    List<Item> items =
        fetched.items().stream()
            .filter(item -> item.value() != null && makesRoom(item.key(), item.value().length))
            .toList();
    keepAdmitted(
        items, answer.standing(), (admitted, from) -> storeInReserve(admitted, from, page));
  }

  private void storeInReserve(List<Item> items, ItemSource from, Page page) {
    Runnable put =
        () -> {
          for (Item item : items) {
            skipped |=
                !wanted.getAsBoolean()
                    || store.drawingOnReserve(() -> partition.ingest.take(item, from, work))
                        != Ingest.Result.STORED;
          }
          store.whenDurable(() -> fetchSmaller(page));
        };
    if (!store.drawingOnReserve(() -> store.writeAhead(items, work, put))) {
      put.run();
    }
  }

  private boolean makesRoom(Entry listed) {
    return lacks(listed)
        && (listed.isTombstone() ? !isNew(listed) : makesRoom(listed.key(), listed.valueBytes()));
  }

  private boolean makesRoom(byte[] key, int valueBytes) {
    Entry held = store.get(partition.id, key);
    return held != null && key.length + valueBytes < held.valueBytes();
  }

  private void endPageOfDeletes(Body.Listing listing) {
    if (!skipped && !cameEarly) {
      partition.deletesTaken.put(source, listing.next());
    }
    if (listing.last()) {
      done.accept(null);
    } else {
      store.whenDurable(() -> list(listing.next()));
    }
  }

  private boolean lacks(Entry listed) {
    Version held = store.newestAccepted(partition.id, listed.key());
    return !held.isAtLeast(listed.version())
        && (salvageable == null || salvageable.test(listed))
        && !(rescanning && listed.isTombstone() && held.equals(Version.ABSENT));
  }

  private void fetchNext(Page page) {
    List<Item> tombstones = new ArrayList<>();
    List<List<Entry>> fetches = new ArrayList<>();
    long bytes = 0;
    while (!page.left().isEmpty() && window.hasRoom(fetches.size(), bytes)) {
      List<Entry> values = nextValues(page, tombstones);
      if (!values.isEmpty()) {
        fetches.add(values);
        bytes += bytesOf(values);
      }
    }
    storeAll(tombstones, new ItemSource.Copy(page.standing()), () -> fetchAll(fetches, page));
  }

  /** Takes enough from the page for one fetch, and sets aside the tombstones among them. */
  private List<Entry> nextValues(Page page, List<Item> tombstones) {
    List<Entry> values = new ArrayList<>();
    long bytes = 0;
    while (!page.left().isEmpty()
        && values.size() < Body.Fetch.MAX_KEYS
        && bytes < (values.size() < MANY_KEYS ? FETCH_BYTES : MANY_KEYS_BYTES)) {
      Entry entry = page.left().remove();
      if (!lacks(entry)) {
        continue;
      }
      if (entry.isTombstone()) {
        tombstones.add(Item.tombstone(entry.key(), entry.version()));
      } else {
        values.add(entry);
        bytes += entry.key().length + entry.valueBytes();
      }
    }
    return values;
  }

  private static long bytesOf(List<Entry> values) {
    return values.stream().mapToLong(entry -> entry.key().length + entry.valueBytes()).sum();
  }

  private void fetchAll(List<List<Entry>> fetches, Page page) {
    if (fetches.isEmpty()) {
      fetchRecords(page);
      return;
    }
    window.open(fetches.size());
    for (List<Entry> values : fetches) {
      long bytes = bytesOf(values);
      shard.debt().noteFetch(work, partition.isWhole());
      shard.pacer().submit(work, new Cost(0, 0, bytes, bytes), () -> fetch(values, lenders, page));
    }
  }

  private void fail() {
    window.stop(() -> done.accept(null));
  }

  private void fetch(List<Entry> values, List<Integer> untried, Page page) {
    if (!wanted.getAsBoolean()) {
      fail();
      return;
    }
    if (!store.replication().hasRoomForCopy(values.stream().anyMatch(this::isNew))) {
      window.stop(this::starve);
      return;
    }
    if (!untried.isEmpty()) {
      borrow(values, untried, page);
      return;
    }
    partition.copies.fetch(
        this::call,
        new Body.Fetch(values.stream().map(Entry::key).toList(), work),
        _ -> wanted.getAsBoolean(),
        answer -> {
          if (answer == null || !(answer.body() instanceof Body.Items fetched)) {
            fail();
            return;
          }
          count(fetched.items());
          storeValues(
              fetched.items(),
              new ItemSource.Copy(answer.standing()),
              () -> {
                // If the source no longer has a listed version, only a new listing can tell what we
                // need.
                skipped |= values.stream().anyMatch(this::lacks);
                if (skipped && !lossAccepted) {
                  fail();
                } else {
                  window.succeed(() -> fetchNext(page));
                }
              });
        });
  }

  private void borrow(List<Entry> values, List<Integer> untried, Page page) {
    Runnable fetchTheRest =
        () -> {
          List<Entry> left = values.stream().filter(this::lacks).toList();
          if (left.isEmpty()) {
            window.succeed(() -> fetchNext(page));
          } else {
            fetch(left, untried.subList(1, untried.size()), page);
          }
        };
    partition.call(
        untried.getFirst(),
        new Body.Fetch(values.stream().map(Entry::key).toList(), work, true),
        answer -> {
          if (answer != null
              && answer.body() instanceof Body.Items lent
              && !lent.items().isEmpty()
              && partition.ingest.admits(new ItemSource.Copy(answer.standing()))) {
            count(lent.items());
            storeValues(lent.items(), new ItemSource.Copy(answer.standing()), fetchTheRest);
          } else {
            fetchTheRest.run();
          }
        });
  }

  private List<Entry> lackingRecords(Page page) {
    return RecordPull.lacking(partition, page.listing().records(), rescanning);
  }

  private void fetchRecords(Page page) {
    new RecordPull(
            partition,
            source,
            work,
            wanted,
            outcome -> {
              skipped |= outcome == RecordPull.Outcome.INCOMPLETE;
              if (outcome == RecordPull.Outcome.NO_ROOM) {
                starve();
              } else if (outcome == RecordPull.Outcome.FAILED || (skipped && !lossAccepted)) {
                done.accept(null);
              } else {
                endPage(page);
              }
            })
        .fetch(lackingRecords(page));
  }

  private void storeValues(List<Item> items, ItemSource from, Runnable then) {
    if (!store.writeAhead(items, work, () -> storeAll(items, from, then))) {
      shard.loop().schedule(BUSY_RETRY_NANOS, () -> storeValues(items, from, then));
    }
  }

  private void storeAll(List<Item> items, ItemSource from, Runnable then) {
    if (!wanted.getAsBoolean() || !partition.ingest.admits(from)) {
      fail();
      return;
    }
    for (int i = 0; i < items.size(); i++) {
      Ingest.Result result = partition.ingest.take(items.get(i), from, work);
      if (result == Ingest.Result.BUSY) {
        List<Item> rest = items.subList(i, items.size());
        shard.loop().schedule(BUSY_RETRY_NANOS, () -> storeAll(List.copyOf(rest), from, then));
        return;
      }
      if (result.isRefusal()) {
        fail();
        return;
      }
      if (result.isFull()) {
        window.stop(this::starve);
        return;
      }
    }
    then.run();
  }

  private boolean isNew(Entry listed) {
    return store.newestAccepted(partition.id, listed.key()).equals(Version.ABSENT);
  }

  private void starve() {
    partition.starvedOf.add(source);
    if (onlyDeletes || salvageable != null) {
      done.accept(null);
    } else {
      takeDeletes();
    }
  }

  /** Only a pass over all keys, up to the head, may take the chains' positions (S9). */
  private void endPage(Page page) {
    SlotListing listed = page.listing().slots();
    if (listed.equals(SlotListing.NONE) || keepsCursor || salvageable != null) {
      passPage(page);
      return;
    }
    SlotPull slots = new SlotPull(partition, source, listed);
    slots.fetchIntents(
        fetched -> {
          if (fetched
              && wanted.getAsBoolean()
              && partition.ingest.admits(new ItemSource.Copy(page.standing()))) {
            slots.finish(listOnly == null);
            passPage(page);
          } else {
            done.accept(null);
          }
        });
  }

  private void passPage(Page page) {
    store.whenDurable(
        () -> {
          if (!wanted.getAsBoolean()) {
            done.accept(null);
            return;
          }
          Position next = page.listing().next();
          if (listOnly == null && !keepsCursor && salvageable == null && !skipped) {
            partition.state.advanceCursor(source, next, page.standing());
            if (page.listing().last()) {
              partition.reservations.narrowTo(page.listing().stranded(), page.standing());
              partition.reservations.releaseAt(source, page.listing().stranded());
            }
          }
          if (listOnly != null) {
            listOnly.noteListed(source, next);
          }
          if (page.listing().last()) {
            if (listOnly == null && !keepsCursor) {
              partition.starvedOf.remove(source);
              partition.deletesTaken.remove(source);
            }
            done.accept(page.standing());
          } else if (onePage) {
            done.accept(page.standing());
          } else {
            list(next);
          }
        });
  }

  private void count(List<Item> items) {
    long bytes = items.stream().mapToLong(Source::bytesOf).sum();
    shard.counters().add(Event.REPAIR_KEYS_FETCHED, items.size());
    shard.counters().add(bytesFetchedBy(partition), bytes);
  }

  static Event bytesFetchedBy(Partition partition) {
    return partition.isNewcomer() ? Event.MOVE_BYTES_FETCHED : Event.REPAIR_BYTES_FETCHED;
  }
}
