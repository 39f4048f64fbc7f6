package io.steadytail.replica.catchup;

import io.steadytail.core.Item;
import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Digest;
import io.steadytail.engine.Digests;
import io.steadytail.engine.EngineStats;
import io.steadytail.engine.Entry;
import io.steadytail.engine.NextPart;
import io.steadytail.engine.Position;
import io.steadytail.engine.Replication;
import io.steadytail.engine.Store;
import io.steadytail.protocol.net.Link;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.paged.PartCopies;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.Intent;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import io.steadytail.replica.peer.SlotListing;
import io.steadytail.replica.peer.Standing;
import io.steadytail.replica.peer.Stranded;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers the calls of other holders, at the scheduler's pace.
 *
 * <p>An answer is read only after the caller's fence is saved here (R5), and carries the standing
 * from the moment when it was read.
 */
public final class Source {
  /** Hashing so many pages of entries takes about as long as listing one. */
  static final int PAGES_COMPARED = 8;

  private static final int MAX_WAITING = 4096;
  private static final double MOST_CACHED_SHARE_TO_SHIP = 0.2;
  private static final int LISTED_BYTES_PER_KEY = 56;

  private final ShardContext shard;
  private final Store store;
  private final Shipper shipper;
  private int waiting;

  /**
   * What a call is answered from: a replica, or a copy that is only kept and has no state.
   *
   * @param mayBeListed whether its word counts that it lacks a key. An old disk's must not
   * @param purgedUpTo as in {@link Body.Versions}
   */
  private record Copy(
      int id, Exchange call, @Nullable Partition replica, boolean mayBeListed, long purgedUpTo) {
    Standing standing() {
      return replica == null ? call.standing() : replica.standing(call.from());
    }

    void whenSaved(Runnable task) {
      if (replica == null) {
        task.run();
      } else {
        replica.whenSaved(task);
      }
    }

    boolean isClosed() {
      return replica != null && replica.isClosed();
    }
  }

  public Source(ShardContext shard) {
    this.shard = shard;
    this.store = shard.store();
    this.shipper = new Shipper(shard);
  }

  public void tick() {
    shipper.tick();
  }

  static long bytesOf(Item item) {
    return (long) item.key().length + (item.value() == null ? 0 : item.value().length);
  }

  public void serve(Link link, Partition partition, CatchUp catchUp, Exchange call) {
    Copy copy = new Copy(partition.id, call, partition, catchUp.mayBeListed(), 0);
    if (partition.state.isSetAside()) {
      serveAsEmpty(link, copy, call);
    } else {
      serve(link, copy, call);
    }
  }

  /** Serves whatever the store has of the partition, after an accepted loss, or else nothing. */
  public void serveKeptCopy(Link link, Exchange call, Worth worth, long purgedUpTo) {
    Copy copy = new Copy(call.partition(), call, null, true, purgedUpTo);
    if (worth.givesValues()) {
      serve(link, copy, call);
    } else {
      serveAsEmpty(link, copy, call);
    }
  }

  /**
   * A copy that is set aside counts as an empty disk, so that the others can restart. It gives no
   * position of its own, which a later loss would record as taken in.
   */
  private void serveAsEmpty(Link link, Copy copy, Exchange call) {
    Body.Answer nothing =
        switch (call.body()) {
          case Body.News _, Body.Answer _ -> null;
          case Body.ListChanges _ ->
              new Body.Listing(List.of(), List.of(), Stranded.NONE, Position.NOWHERE, true);
          case Body.ListVersions _ -> new Body.Versions(List.of(), 0);
          default -> new Body.Noted();
        };
    if (nothing != null && waiting < MAX_WAITING) {
      paced(copy, call, Work.FOREGROUND, Cost.CPU_ONLY, () -> answer(link, copy, call, nothing));
    }
  }

  private void serve(Link link, Copy copy, Exchange call) {
    if (waiting >= MAX_WAITING) {
      return;
    }
    switch (call.body()) {
      case Body.News _, Body.Answer _ -> {}
      case Body.ListChanges list when copy.mayBeListed() -> list(link, copy, call, list);
      case Body.ListToShip list when copy.mayBeListed() -> listToShip(link, copy, list);
      case Body.Ship(long leg) -> ship(link, copy, leg);
      case Body.ListVersions list when copy.mayBeListed() ->
          paced(
              copy,
              call,
              Work.REPAIR,
              new Cost(0, 0, 0, (long) list.keys().size() * LISTED_BYTES_PER_KEY),
              () ->
                  answer(
                      link,
                      copy,
                      call,
                      new Body.Versions(held(copy, list.keys()), copy.purgedUpTo())));
      case Body.Fetch fetch when fetch.keys().size() <= Body.Fetch.MAX_KEYS ->
          paced(copy, call, fetch.work(), costOf(copy, fetch), () -> fetch(link, copy, fetch));
      case Body.FetchPart fetch -> fetchPart(link, copy, fetch);
      case Body.FetchRecords fetch
          when copy.replica() != null && fetch.keys().size() <= Body.Fetch.MAX_KEYS ->
          fetchRecords(link, copy, copy.replica(), fetch);
      case Body.FetchIntent _, Body.CloseClaims _ when copy.replica() != null -> {
        Partition replica = copy.replica();
        Runnable task = () -> answer(link, copy, call, serveClaims(replica, call.body()));
        paced(copy, call, Work.FOREGROUND, Cost.CPU_ONLY, task);
      }
      case Body.AskPositions _, Body.Bundle _ when copy.replica() != null -> {
        Partition replica = copy.replica();
        Consumer<Body.Answer> reply = body -> copy.whenSaved(() -> answer(link, copy, call, body));
        Runnable task = () -> Sharing.serve(replica, call, reply);
        paced(copy, call, Work.FOREGROUND, Cost.CPU_ONLY, task);
      }
      default ->
          paced(
              copy,
              call,
              Work.FOREGROUND,
              Cost.CPU_ONLY,
              () -> answer(link, copy, call, new Body.Noted()));
    }
  }

  private void list(Link link, Copy copy, Exchange call, Body.ListChanges list) {
    int limit = shard.settings().pageEntries();
    // These listings are short, and charging each a full page would starve real repairs.
    long bytes = isRoutine(call) || list.held() != null ? 0 : (long) limit * LISTED_BYTES_PER_KEY;
    paced(
        copy,
        call,
        list.work(),
        new Cost(0, 0, 0, bytes),
        () -> answer(link, copy, call, changes(copy, list, limit)));
  }

  private void listToShip(Link link, Copy copy, Body.ListToShip list) {
    int limit = Math.clamp(list.limit(), 1, shard.settings().pageEntries());
    Cost cost = new Cost(0, 0, 0, (long) limit / 2 * LISTED_BYTES_PER_KEY);
    paced(
        copy,
        copy.call(),
        workOfConvoy(copy.call()),
        cost,
        () -> answer(link, copy, copy.call(), ticketed(copy, list, limit)));
  }

  private Body.Answer ticketed(Copy copy, Body.ListToShip list, int limit) {
    Shipper.Listed leg = isBetterFetched(copy.call(), list) ? null : shipper.open(list.leg());
    if (leg == null) {
      return new Body.Noted();
    }
    long after = startOf(list);
    long firstTicket = leg.nextTicket();
    Replication.Changes changes =
        store.replication().changesToRead(copy.id(), after, list.upTo(), limit, leg.values());
    return new Body.Ticketed(
        withRecords(copy, changes, after, shard.settings().pageEntries()), firstTicket);
  }

  /** A move's pull takes what it can from three caches, where its convoy reads a sparse log. */
  private boolean isBetterFetched(Exchange call, Body.ListToShip list) {
    if (call.standing().placement().newcomer() != call.from() || list.after().sequence() > 0) {
      return false;
    }
    EngineStats stats = store.stats();
    return stats.cacheBytes() > MOST_CACHED_SHARE_TO_SHIP * (double) stats.liveBytes();
  }

  /** The values were current at their listings, whose standings they are taken under. */
  private void ship(Link link, Copy copy, long leg) {
    Exchange call = copy.call();
    shipper.ship(
        leg,
        workOfConvoy(call),
        sent ->
            paced(
                copy, call, Work.FOREGROUND, Cost.CPU_ONLY, () -> answer(link, copy, call, sent)));
  }

  private Work workOfConvoy(Exchange call) {
    return Convoys.workOf(call.standing().placement(), call.from(), shard.peers());
  }

  private long startOf(Body.PageRequest list) {
    return store.replication().hasReached(list.after()) ? list.after().sequence() : 0;
  }

  private static boolean isRoutine(Exchange call) {
    return call.standing().whole()
        || (call.body() instanceof Body.ListChanges list && list.purpose() == Body.Purpose.PURGE);
  }

  private Body.Answer changes(Copy copy, Body.ListChanges list, int limit) {
    long after = startOf(list);
    Partition replica = copy.replica();
    Digest held = list.held();
    if (held != null && replica != null) {
      Digests.Difference left =
          store.replication().digests.compare(copy.id(), after, held, PAGES_COMPARED * limit);
      if (left != null && left.entries().size() <= limit && left.records().size() <= limit) {
        Position head = store.replication().head();
        return new Body.Listing(
            left.entries(),
            left.records(),
            replica.reservations.stranded(),
            slotsOf(replica, copy),
            head,
            true);
      } else if (held.range() != null) {
        return new Body.Noted();
      }
    }
    Replication.Changes changes =
        list.purpose() == Body.Purpose.PURGE
            ? store.replication().tombstonesAfter(copy.id(), after, limit)
            : store.replication().changesAfter(copy.id(), after, limit);
    if (!changes.last() && list.purpose() == Body.Purpose.FETCH && isRoutine(copy.call())) {
      shard.debt().noteBacklog();
    }
    return withRecords(copy, changes, after, limit);
  }

  private Body.Listing withRecords(Copy copy, Replication.Changes changes, long after, int limit) {
    Partition replica = copy.replica();
    if (replica == null) {
      // A kept copy's records may be from before a purge, and none holds an acknowledged write.
      return new Body.Listing(
          changes.entries(), List.of(), Stranded.NONE, changes.next(), changes.last());
    }
    Replication.Changes records =
        store.replication().changesAfter(replica.records.id, after, limit);
    // The next page starts where the shorter of the two ended.
    Position next =
        (changes.next().sequence() <= records.next().sequence() ? changes : records).next();
    boolean last = changes.last() && records.last();
    Stranded stranded = last ? replica.reservations.stranded() : Stranded.NONE;
    SlotListing slots = last ? slotsOf(replica, copy) : SlotListing.NONE;
    return new Body.Listing(changes.entries(), records.entries(), stranded, slots, next, last);
  }

  /** Routine pulls seldom pass an entry, so receipts would nearly always travel in vain. */
  private static SlotListing slotsOf(Partition replica, Copy copy) {
    return replica.slots.listing(!isRoutine(copy.call()));
  }

  private static Body.Answer serveClaims(Partition replica, Body body) {
    if (body instanceof Body.CloseClaims close) {
      close.claims().forEach(claim -> replica.slots.inherit(claim, null));
    }
    Intent intent =
        body instanceof Body.FetchIntent fetch ? replica.slots.intentAt(fetch.claim()) : null;
    return intent == null ? new Body.Noted() : new Body.FoundIntent(intent);
  }

  private void fetchPart(Link link, Copy copy, Body.FetchPart fetch) {
    Exchange call = copy.call();
    Runnable read =
        () -> {
          Standing standing = copy.standing();
          Consumer<NextPart.@Nullable Part> reply =
              part -> {
                Body.Answer body = part == null ? new Body.Noted() : new Body.FoundPart(part);
                shard
                    .counters()
                    .add(Event.REPAIR_BYTES_SERVED, part == null ? 0 : bytesOf(part.item()));
                send(link, copy, standing, body);
              };
          PartCopies.readPart(shard, copy.id(), fetch.ask(), fetch.work(), reply);
        };
    paced(copy, call, fetch.work(), PartCopies.costOfPart(shard, copy.id(), fetch.ask()), read);
  }

  private void fetchRecords(Link link, Copy copy, Partition replica, Body.FetchRecords fetch) {
    Exchange call = copy.call();
    paced(
        copy,
        call,
        fetch.work(),
        RecordSource.costOf(replica, fetch),
        () -> {
          Standing standing = copy.standing();
          RecordSource.read(
              replica,
              fetch,
              read -> {
                var copies = new Body.Copies(read.copies(), copy.mayBeListed() && read.complete());
                send(link, copy, standing, copies);
              });
        });
  }

  private List<Entry> held(Copy copy, List<byte[]> keys) {
    List<Entry> present = new ArrayList<>();
    for (byte[] key : keys) {
      Entry entry = store.get(copy.id(), key);
      if (entry != null) {
        present.add(entry);
      }
    }
    return present;
  }

  private Cost costOf(Copy copy, Body.Fetch fetch) {
    return new ValueFetch(shard, copy.id(), fetch).cost();
  }

  private void fetch(Link link, Copy copy, Body.Fetch fetch) {
    Standing standing = copy.standing();
    long deadline = shard.now() + 10 * shard.settings().retryInterval().toNanos();
    new ValueFetch(shard, copy.id(), fetch)
        .start(
            deadline,
            read -> {
              long bytes = read.items().stream().mapToLong(Source::bytesOf).sum();
              shard.counters().add(Event.REPAIR_BYTES_SERVED, bytes);
              var items = new Body.Items(read.items(), copy.mayBeListed() && read.complete());
              send(link, copy, standing, items);
            });
  }

  private void paced(Copy copy, Exchange call, Work work, Cost cost, Runnable task) {
    waiting++;
    Runnable whenSaved =
        () ->
            copy.whenSaved(
                () -> {
                  waiting--;
                  if (!copy.isClosed()) {
                    task.run();
                  }
                });
    if (work == Work.FOREGROUND) {
      whenSaved.run();
    } else {
      boolean forVote =
          call.body() instanceof Body.ListChanges list && list.purpose() == Body.Purpose.VOTE;
      // A seal is as brief as a listing for a vote, and a partition's service hangs on it too.
      boolean forSeal = call.standing().isSealing();
      shard.debt().note(work, forVote || forSeal, isRoutine(call) && !forSeal);
      if (call.body() instanceof Body.Fetch) {
        shard.debt().noteFetch(work, call.standing().whole());
      }
      // These listings read no disk, and must not wait in line behind fetches that are short of
      // one.
      boolean pressing = (forVote || forSeal) && call.body() instanceof Body.ListChanges;
      if (!pressing && cost.equals(Cost.CPU_ONLY)) {
        // Purges wait for routine listings, and a throttled copy would hold each up for seconds.
        shard.pacer().submitBrief(work, whenSaved);
      } else {
        shard.pacer().submit(pressing ? Work.FOREGROUND : work, cost, whenSaved);
      }
    }
  }

  private void answer(Link link, Copy copy, Exchange call, Body.Answer body) {
    var answer = new Exchange(shard.self(), copy.id(), call.call(), copy.standing(), body);
    send(link, copy, answer);
  }

  private void send(Link link, Copy copy, Standing standing, Body.Answer body) {
    send(link, copy, new Exchange(shard.self(), copy.id(), copy.call().call(), standing, body));
  }

  private void send(Link link, Copy copy, Exchange answer) {
    Partition replica = copy.replica();
    if (replica == null || answer.body() instanceof Body.Noted) {
      link.send(answer);
      return;
    }
    var nothing =
        new Exchange(answer.from(), copy.id(), answer.call(), answer.standing(), new Body.Noted());
    Sharing.before(replica, copy.call(), isShared -> link.send(isShared ? answer : nothing));
  }
}
