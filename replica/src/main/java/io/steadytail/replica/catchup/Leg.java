package io.steadytail.replica.catchup;

import io.steadytail.core.Item;
import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.partition.Ingest;
import io.steadytail.replica.partition.ItemSource;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Body;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One page of each partition in a {@link Convoy}, all ending at one point in the source's history.
 * The pages are listed, then their values are shipped in the order of the source's log, and then
 * they are finished.
 *
 * <p>A value comes with the ticket of its entry, and is taken under the standing of its listing.
 * Shipments may be lost or incomplete: an entry stays in its page until it is stored.
 */
final class Leg {
  private static final int LISTINGS_AT_ONCE = 8;
  private static final int SHIPMENTS_AT_ONCE = 8;
  private static final int FINISHES_AT_ONCE = 16;

  /**
   * Neighbours in a shipment are of different partitions, and each partition's objects are a dozen
   * cache misses. So values are held until several of one page can be stored together.
   */
  private static final int HELD_BYTES_PER_PAGE = 8 << 10;

  private static final int MAX_HELD_BYTES = 4 << 20;

  /** Below this, a value's location would take the log about as much room as the value does. */
  private static final int WORTH_WRITING_AHEAD_BYTES = 128;

  /** A listing, with null in the place of each entry that has been stored. */
  private static final class Page {
    final Rider rider;
    final ItemSource.Copy from;
    final long firstTicket;
    final boolean atHead;
    final @Nullable Entry[] entries;
    final Body.Listing withoutEntries;

    Page(Rider rider, ItemSource.Copy from, Body.Ticketed answer) {
      this.rider = rider;
      this.from = from;
      firstTicket = answer.firstTicket();
      atHead = answer.listing().last();
      entries = answer.listing().entries().toArray(Entry[]::new);
      withoutEntries = answer.listing().asPageOf(List.of());
    }
  }

  /** The items that one slice stores, and where the entry of each is. */
  private static final class Cargo {
    static final int MAX_ITEMS = 256;
    static final int FULL_BYTES = 120_000;

    final List<Item> items = new ArrayList<>(MAX_ITEMS);
    final Page[] pages = new Page[MAX_ITEMS];
    final int[] places = new int[MAX_ITEMS];
    long bytes;
    int stored;

    boolean isFull() {
      return items.size() == MAX_ITEMS || bytes >= FULL_BYTES;
    }

    void add(Page page, int place, Item item) {
      pages[items.size()] = page;
      places[items.size()] = place;
      items.add(item);
      bytes += Source.bytesOf(item);
    }
  }

  private final ShardContext shard;
  private final long id;
  private final List<Page> pages = new ArrayList<>();
  private long[] firstTickets = {};

  /** The values that wait to be stored, by page and place. */
  private byte[][] @Nullable [] held = {};

  private long heldBytes;
  private int nextToUnload;

  Leg(ShardContext shard) {
    this.shard = shard;
    id = shard.loop().random().nextLong();
  }

  /** The page of the one who is furthest says where all end. Others may be longer, to keep up. */
  void list(List<Rider> riders, Runnable done) {
    int most = shard.settings().pageEntries();
    int usual = Math.clamp(Convoy.LEG_ENTRIES / riders.size(), 1, Math.max(1, most / 2));
    Rider first =
        Collections.max(riders, Comparator.comparingLong(rider -> rider.listedTo.sequence()));
    List<Rider> others = riders.stream().filter(rider -> !rider.equals(first)).toList();
    list(
        first,
        Long.MAX_VALUE,
        usual,
        () -> {
          long upTo = first.listedTo.sequence();
          inParallel(
              others, LISTINGS_AT_ONCE, (rider, then) -> list(rider, upTo, 2 * usual, then), done);
        });
  }

  private void list(Rider rider, long upTo, int limit, Runnable then) {
    rider.call(
        new Body.ListToShip(id, rider.listedTo, upTo, limit),
        answer -> {
          if (answer != null && answer.body() instanceof Body.Ticketed ticketed) {
            pages.add(new Page(rider, new ItemSource.Copy(answer.standing()), ticketed));
            rider.listedTo = ticketed.listing().next();
            rider.isListedToHead = ticketed.listing().last();
          } else {
            rider.fail();
          }
          then.run();
        });
  }

  void ship(Runnable done) {
    // An empty page has the same first ticket as the next.
    pages.sort(
        Comparator.<Page>comparingLong(page -> page.firstTicket)
            .thenComparingInt(page -> page.entries.length));
    firstTickets = pages.stream().mapToLong(page -> page.firstTicket).toArray();
    held = pages.stream().map(page -> new byte[page.entries.length][]).toArray(byte[][][]::new);
    Countdown all = new Countdown(SHIPMENTS_AT_ONCE, done);
    for (int i = 0; i < SHIPMENTS_AT_ONCE; i++) {
      askForMore(all::tick);
    }
    all.tick();
  }

  void finish(Runnable done) {
    inParallel(
        pages,
        FINISHES_AT_ONCE,
        (page, then) -> {
          List<Entry> left = Arrays.stream(page.entries).filter(Objects::nonNull).toList();
          shard.counters().add(Event.REPAIR_KEYS_LISTED, page.entries.length - left.size());
          page.rider.finishPage(
              page.from.standing(), page.withoutEntries.asPageOf(left), page.atHead, then);
        },
        done);
  }

  /** Any partition can make the call. */
  private void askForMore(Runnable done) {
    Rider caller =
        pages.stream().map(page -> page.rider).filter(Rider::isAboard).findFirst().orElse(null);
    if (caller == null || !shard.store().replication().hasRoomForCopy(true)) {
      unload(0, done);
      return;
    }
    caller.call(
        new Body.Ship(id),
        answer -> {
          if (answer != null && answer.body() instanceof Body.Shipment sent && !sent.isEnd()) {
            hold(sent);
            long keptBytes = Math.min(MAX_HELD_BYTES, (long) HELD_BYTES_PER_PAGE * pages.size());
            unload(keptBytes, () -> askForMore(done));
          } else {
            unload(0, done);
          }
        });
  }

  private void hold(Body.Shipment sent) {
    for (int i = 0; i < sent.values().size(); i++) {
      int page = pageOf(sent.tickets()[i]);
      long place = sent.tickets()[i] - firstTickets[page];
      if (place >= 0 && place < held[page].length && held[page][(int) place] == null) {
        held[page][(int) place] = sent.values().get(i);
        heldBytes += heapBytes(sent.values().get(i));
      }
    }
  }

  private void unload(long keptBytes, Runnable then) {
    if (heldBytes <= keptBytes) {
      then.run();
      return;
    }
    Cargo cargo = new Cargo();
    while (heldBytes > 0 && !cargo.isFull()) {
      takeHeld(pages.get(nextToUnload), held[nextToUnload], cargo);
      nextToUnload = cargo.isFull() ? nextToUnload : (nextToUnload + 1) % pages.size();
    }
    shard.counters().add(Event.REPAIR_KEYS_FETCHED, cargo.items.size());
    shard.counters().add(Event.REPAIR_BYTES_FETCHED, cargo.bytes);
    shard.debt().noteFetch(Work.REPAIR, false);
    Cost cost = new Cost(0, 0, cargo.bytes, cargo.bytes);
    shard.pacer().submit(Work.REPAIR, cost, () -> write(cargo, () -> unload(keptBytes, then)));
  }

  private void takeHeld(Page page, byte[] @Nullable [] values, Cargo cargo) {
    for (int place = 0; place < values.length && !cargo.isFull(); place++) {
      byte[] value = values[place];
      if (value != null) {
        values[place] = null;
        heldBytes -= heapBytes(value);
        Entry entry = page.entries[place];
        if (entry != null && entry.valueBytes() == value.length) {
          cargo.add(page, place, entry.with(value));
        }
      }
    }
  }

  private static int heapBytes(byte[] value) {
    return 2 * Long.BYTES + value.length;
  }

  /** The last that starts at or before a ticket, or else the first. */
  private int pageOf(long ticket) {
    int low = 0;
    for (int span = firstTickets.length; span > 1; span -= span / 2) {
      low += firstTickets[low + span / 2] <= ticket ? span / 2 : 0;
    }
    return low;
  }

  private void write(Cargo cargo, Runnable then) {
    if (cargo.bytes < (long) WORTH_WRITING_AHEAD_BYTES * cargo.items.size()) {
      store(cargo, then);
    } else if (!shard.store().writeAhead(cargo.items, Work.REPAIR, () -> store(cargo, then))) {
      shard.loop().schedule(Pull.BUSY_RETRY_NANOS, () -> write(cargo, then));
    }
  }

  private void store(Cargo cargo, Runnable then) {
    for (; cargo.stored < cargo.items.size(); cargo.stored++) {
      Page page = cargo.pages[cargo.stored];
      if (!page.rider.isAboard()) {
        continue;
      }
      Ingest.Result result =
          page.rider.partition.ingest.take(cargo.items.get(cargo.stored), page.from, Work.REPAIR);
      if (result == Ingest.Result.BUSY) {
        shard.loop().schedule(Pull.BUSY_RETRY_NANOS, () -> store(cargo, then));
        return;
      } else if (result == Ingest.Result.STORED) {
        page.entries[cargo.places[cargo.stored]] = null;
      } else {
        page.rider.fail();
      }
    }
    then.run();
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
