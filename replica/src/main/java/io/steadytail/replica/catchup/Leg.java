package io.steadytail.replica.catchup;

import io.steadytail.core.Item;
import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.engine.Lookups;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.partition.Ingest;
import io.steadytail.replica.partition.ItemSource;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Body;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import org.agrona.collections.IntArrayList;

/**
 * One page of each partition in a {@link Convoy}, all ending at one point in the source's history.
 * The pages are listed, then their values are shipped in the order of the source's log, and then
 * they are finished.
 *
 * <p>A value comes with the ticket of its entry, and is taken under the standing of its listing.
 * Shipments may be lost or incomplete: an entry stays in its page until it is stored.
 *
 * <p>Large values are stored as they come. Small ones wait until their page is finished, since
 * neighbours in a shipment are of different partitions, and each of those is a dozen cache misses.
 */
final class Leg {
  /**
   * How many listings, shipments and finishes are under way at once. A node that is rebuilt has no
   * clients yet. On one that takes moves, their writes share the commits.
   */
  private record Width(int listings, int shipments, int finishes) {
    static final Width REBUILD = new Width(16, 16, 32);
    static final Width MOVES = new Width(8, 8, 8);
  }

  private record Page(
      Rider rider,
      ItemSource.Copy from,
      long firstTicket,
      boolean atHead,
      PackedPage entries,
      Body.Listing withoutEntries) {
    Page(Rider rider, ItemSource.Copy from, long firstTicket, Body.Listing listing) {
      this(
          rider,
          from,
          firstTicket,
          listing.last(),
          new PackedPage(listing.entries()),
          listing.asPageOf(List.of()));
    }
  }

  /** The items that one slice stores, and where the entry of each is. */
  private static final class Cargo {
    final List<Item> items = new ArrayList<>();
    final List<Page> pages = new ArrayList<>();
    final IntArrayList places = new IntArrayList();
    long bytes;
    int stored;

    void add(Page page, int place, Item item) {
      pages.add(page);
      places.addInt(place);
      items.add(item);
      bytes += Source.bytesOf(item);
    }
  }

  private final ShardContext shard;
  private final Work work;
  private final Width width;
  private final long id;
  private final List<Page> pages = new ArrayList<>();
  private final Lookups lookups = new Lookups();
  private long[] firstTickets = {};
  private int pageEntries;
  private int valuesListed;
  private int valuesShipped;

  Leg(ShardContext shard, Work work, boolean isOfMoves, int pageEntries) {
    this.shard = shard;
    this.work = work;
    this.pageEntries = pageEntries;
    width = isOfMoves ? Width.MOVES : Width.REBUILD;
    id = shard.loop().random().nextLong();
  }

  int pageEntries() {
    return pageEntries;
  }

  /** How many more of its values were shipped than were not. */
  int shippedLead() {
    return 2 * valuesShipped - valuesListed;
  }

  /** The page of the one who is furthest says where all end. Others may be longer, to keep up. */
  void list(List<Rider> riders, Runnable done) {
    int most = Math.clamp(shard.settings().pageEntries() / 2, 1, pageEntries);
    pageEntries = Math.clamp(Convoy.LEG_ENTRIES / riders.size(), 1, most);
    Rider first =
        Collections.max(riders, Comparator.comparingLong(rider -> rider.listedTo.sequence()));
    List<Rider> others = riders.stream().filter(rider -> !rider.equals(first)).toList();
    list(
        first,
        Long.MAX_VALUE,
        pageEntries,
        () -> {
          long upTo = first.listedTo.sequence();
          inParallel(
              others,
              width.listings,
              (rider, then) -> list(rider, upTo, 2 * pageEntries, then),
              done);
        });
  }

  private void list(Rider rider, long upTo, int limit, Runnable then) {
    rider.call(
        new Body.ListToShip(id, rider.listedTo, upTo, limit),
        answer -> {
          if (answer != null && answer.body() instanceof Body.Ticketed(var listing, long first)) {
            pages.add(new Page(rider, new ItemSource.Copy(answer.standing()), first, listing));
            valuesListed += pages.getLast().entries.values();
            rider.listedTo = listing.next();
            rider.isListedToHead = listing.last();
          } else {
            rider.fail();
          }
          then.run();
        });
  }

  void ship(Runnable done) {
    // An empty page has the same first ticket as the next.
    pages.sort(
        Comparator.comparingLong(Page::firstTicket).thenComparingInt(page -> page.entries.size));
    firstTickets = pages.stream().mapToLong(Page::firstTicket).toArray();
    // Pages are short if the pace is slow, and calls must not time out in the source's queue.
    int lines = Math.clamp(pageEntries / 2, 2, width.shipments);
    Countdown all = new Countdown(lines, done);
    for (int i = 0; i < lines; i++) {
      askForMore(all::tick);
    }
    all.tick();
  }

  void finish(Runnable done) {
    inParallel(pages, width.finishes, (page, then) -> storeKept(page, () -> end(page, then)), done);
  }

  /** Any partition can make the call. */
  private void askForMore(Runnable done) {
    Rider caller = pages.stream().map(Page::rider).filter(Rider::isAboard).findFirst().orElse(null);
    if (caller == null || !shard.store().replication().hasRoomForCopy(true)) {
      done.run();
      return;
    }
    caller.call(
        new Body.Ship(id),
        answer -> {
          if (answer != null && answer.body() instanceof Body.Shipment sent && !sent.isEnd()) {
            unload(sent, () -> askForMore(done));
          } else {
            done.run();
          }
        });
  }

  private void unload(Body.Shipment sent, Runnable then) {
    valuesShipped += sent.values().size();
    Cargo large = new Cargo();
    for (int i = 0; i < sent.values().size(); i++) {
      byte[] value = sent.values().get(i);
      Page page = pageOf(sent.tickets()[i]);
      long place = sent.tickets()[i] - page.firstTicket;
      if (!page.entries.awaits(place, value)) {
        continue;
      }
      if (value.length < PackedPage.SMALL_VALUE_BYTES) {
        page.entries.keep((int) place, value);
      } else {
        large.add(page, (int) place, page.entries.entry((int) place).with(value));
      }
    }
    if (large.items.isEmpty()) {
      then.run();
    } else {
      paced(large.bytes, () -> writeAhead(large, then));
    }
  }

  /** The last that starts at or before a ticket, or else the first. */
  private Page pageOf(long ticket) {
    int low = 0;
    for (int span = firstTickets.length; span > 1; span -= span / 2) {
      low += firstTickets[low + span / 2] <= ticket ? span / 2 : 0;
    }
    return pages.get(low);
  }

  private void storeKept(Page page, Runnable then) {
    if (page.entries.keptBytes() == 0) {
      then.run();
      return;
    }
    paced(
        page.entries.keptBytes(),
        () -> {
          Cargo small = new Cargo();
          for (int place = 0; place < page.entries.size; place++) {
            if (page.entries.isKept(place)) {
              small.add(page, place, page.entries.keptItem(place));
            }
          }
          store(small, then);
        });
  }

  private void end(Page page, Runnable then) {
    List<Entry> left = page.entries.notStored();
    shard.counters().add(Event.REPAIR_KEYS_LISTED, page.entries.size - left.size());
    page.rider.finishPage(
        page.from.standing(), page.withoutEntries.asPageOf(left), page.atHead, then);
  }

  private void paced(long bytes, Runnable slice) {
    shard.debt().noteFetch(work, false);
    shard.pacer().submit(work, new Cost(0, 0, bytes, bytes), slice);
  }

  private void writeAhead(Cargo cargo, Runnable then) {
    if (!shard.store().writeAhead(cargo.items, work, () -> store(cargo, then))) {
      shard.loop().schedule(Pull.BUSY_RETRY_NANOS, () -> writeAhead(cargo, then));
    }
  }

  private void store(Cargo cargo, Runnable then) {
    for (; cargo.stored < cargo.items.size(); cargo.stored++) {
      if (cargo.stored % Lookups.MAX == 0) {
        prefetch(cargo);
      }
      Page page = cargo.pages.get(cargo.stored);
      if (!page.rider.isAboard()) {
        continue;
      }
      Ingest.Result result =
          page.rider.partition.ingest.take(cargo.items.get(cargo.stored), page.from, work);
      if (result == Ingest.Result.BUSY) {
        shard.loop().schedule(Pull.BUSY_RETRY_NANOS, () -> store(cargo, then));
        return;
      } else if (result == Ingest.Result.STORED) {
        page.entries.markStored(cargo.places.getInt(cargo.stored));
      } else {
        page.rider.fail();
      }
    }
    shard.counters().add(Event.REPAIR_KEYS_FETCHED, cargo.items.size());
    shard.counters().add(Pull.bytesFetchedBy(pages.getFirst().rider.partition), cargo.bytes);
    then.run();
  }

  private void prefetch(Cargo cargo) {
    lookups.clear();
    for (int i = cargo.stored; i < cargo.items.size() && lookups.size() < Lookups.MAX; i++) {
      lookups.add(
          cargo.pages.get(i).rider.partition.id, cargo.items.get(i).key(), Lookups.Use.VERSION);
    }
    shard.store().prefetch(lookups);
  }

  private <T> void inParallel(
      List<T> all, int atOnce, BiConsumer<T, Runnable> step, Runnable done) {
    Iterator<T> left = all.iterator();
    Countdown lines = new Countdown(atOnce, done);
    for (int i = 0; i < atOnce; i++) {
      takeNext(left, step, lines::tick);
    }
    lines.tick();
  }

  private <T> void takeNext(Iterator<T> left, BiConsumer<T, Runnable> step, Runnable done) {
    if (left.hasNext()) {
      step.accept(left.next(), () -> shard.loop().execute(() -> takeNext(left, step, done)));
    } else {
      done.run();
    }
  }
}
