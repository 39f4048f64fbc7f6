package io.steadytail.replica.rounds;

import io.steadytail.core.Invariant;
import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.engine.Store;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.protocol.quorum.Time;
import io.steadytail.replica.partition.HeldRecords;
import io.steadytail.replica.partition.Ingest;
import io.steadytail.replica.partition.ItemSource;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Ballot;
import io.steadytail.replica.peer.Ballot.Stage;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.Eras;
import io.steadytail.replica.peer.KeyCopy;
import io.steadytail.replica.rounds.KeyRecord.Bounds;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A replica's votes in rounds, its own included. Like all votes, they show durable state only. */
final class Acceptor {
  private static final Body.Answer ABSTAINS = new Body.Noted();

  final Partition partition;
  final Promises promises = new Promises();
  final RightOfWay rightOfWay;

  /** The keys of the pins and traces that are acknowledged, but not yet durable. */
  final Deque<byte[]> unsynced = new ArrayDeque<>();

  private final Store store;
  private final HeldRecords records;

  Acceptor(Partition partition, RightOfWay.RoundTime roundTime) {
    this.partition = partition;
    this.rightOfWay = new RightOfWay(partition, promises, roundTime);
    this.store = partition.shard.store();
    this.records = partition.records;
    partition.ingest.watchExpiries(promises::noteExpiry);
  }

  /** Only ballots that differ from this one in their number alone are served (C5). */
  Ballot reign() {
    return new Ballot(partition.state.fence().rank(), partition.state.placement().epoch(), 0);
  }

  /**
   * @param leansOnOwnCopy whether the peers may leave out what this replica has
   */
  Body.Prepare prepare(byte[] key, Ballot ballot, boolean leansOnOwnCopy, boolean forUnread) {
    return leansOnOwnCopy && records.isDurable(key)
        ? new Body.Prepare(key, ballot, heldVersion(key), records.newestRank(key), forUnread)
        : new Body.Prepare(key, ballot, Version.ABSENT, Version.ABSENT, forUnread);
  }

  /** A proposer's own promise is never bare. */
  void serveOwn(Body.Step step, Consumer<Body.Answer> answer) {
    serve(
        step instanceof Body.Prepare sent
            ? prepare(sent.key(), sent.ballot(), false, sent.forUnread())
            : step,
        answer);
  }

  /** The answer may come within this call. */
  void serve(Body.Step step, Consumer<Body.Answer> answer) {
    switch (step) {
      case Body.Prepare prepare -> partition.whenSaved(() -> promise(prepare, answer));
      case Body.Accept accept -> {
        Item record = marked(accept.record());
        writeAhead(record, () -> accept(record, accept.era(), accept.settled(), answer), answer);
      }
      case Body.Commit commit ->
          writeAhead(commit.copy().item(), () -> commit(commit, answer), answer);
    }
  }

  /** A step whose value was written ahead is judged only then, as if the network had been slow. */
  private void writeAhead(@Nullable Item item, Runnable step, Consumer<Body.Answer> answer) {
    if (item == null || !Partition.isWorthWritingAhead(item)) {
      partition.whenSaved(step);
    } else if (!records.closing(
        item.key(),
        () -> store.writeAhead(List.of(item), Work.FOREGROUND, () -> partition.whenSaved(step)))) {
      answer.accept(ABSTAINS);
    }
  }

  private Item marked(Item record) {
    boolean pins = Bounds.of(record).pins(heldVersion(record.key()));
    long mark = pins ? HeldRecords.PINNING : HeldRecords.OPEN;
    return new Item(record.key(), record.version(), mark, record.value());
  }

  private void promise(Body.Prepare prepare, Consumer<Body.Answer> answer) {
    byte[] key = prepare.key();
    Ballot ballot = prepare.ballot();
    if (!serves(key, ballot)) {
      answer.accept(ABSTAINS);
      return;
    }
    Ballot bar = bar(key);
    if (bar.isAtLeast(ballot)) {
      answer.accept(new Body.Outbid(bar.number()));
      return;
    }
    var promise = new Promises.Promise(ballot.number(), partition.shard.now());
    promises.add(key, promise);
    Entry held = store.get(partition.id, key);
    boolean steady = heldVersion(key).equals(store.newestAccepted(partition.id, key));
    if (records.isDurable(key) && (steady || held == null || !held.hasExpiry())) {
      promise.shown = steady ? heldVersion(key) : null;
      show(prepare, answer);
    } else {
      // A record on its way may be a pin that has been acknowledged. An item may be an expiry
      // tombstone, and unless that is known, no pin could follow.
      store.commitSoon();
      store.whenDurable(() -> partition.whenSaved(() -> showLater(prepare, promise, answer)));
    }
  }

  private void showLater(
      Body.Prepare prepare, Promises.Promise promise, Consumer<Body.Answer> answer) {
    byte[] key = prepare.key();
    Ballot ballot = prepare.ballot();
    if (!serves(key, ballot)) {
      answer.accept(ABSTAINS);
    } else if (!promise.equals(promises.of(key))
        || Ballot.of(records.newestRank(key)).isAtLeast(ballot)) {
      answer.accept(new Body.Outbid(bar(key).number()));
    } else {
      promise.shown = heldVersion(key);
      show(prepare, answer);
    }
  }

  private void show(Body.Prepare prepare, Consumer<Body.Answer> answer) {
    // The vote is cast now. The disk only delays it, as the network might.
    byte[] key = prepare.key();
    Stamp stamp = partition.stamp();
    Eras eras = partition.state.eras();
    Time time = partition.time.shown();
    Entry held = store.get(partition.id, key);
    Entry record = records.get(key);
    boolean clear = prepare.forUnread() && isClear(key, held, record);
    var versions = new KeyCopy(withoutValue(held), withoutValue(record));
    if ((held != null || record != null)
        && prepare.version().isAtLeast(versions.version())
        && prepare.rank().isAtLeast(versions.rank())) {
      answer.accept(new Body.Promise(stamp, eras, versions, time, true, clear));
      return;
    }
    records.read(
        key,
        Work.FOREGROUND,
        copy ->
            answer.accept(
                copy == null
                    ? ABSTAINS
                    : new Body.Promise(stamp, eras, checked(copy), time, false, clear)));
  }

  /** Whether a request's own read would have been admitted here, and not held up (C12). */
  private boolean isClear(byte[] key, @Nullable Entry held, @Nullable Entry record) {
    return partition.reservations.above(key, held).equals(Version.ABSENT)
        && partition.shard.pacer().admitWrite()
        && store.room(held == null || record == null, false) == Store.Put.ACCEPTED;
  }

  private static @Nullable Item withoutValue(@Nullable Entry entry) {
    return entry == null ? null : Item.tombstone(entry.key(), entry.version());
  }

  private void accept(Item record, int era, long settled, Consumer<Body.Answer> answer) {
    Body.Answer refusal =
        settled < partition.state.eras().settled() ? ABSTAINS : refusal(record, era);
    if (refusal != null) {
      answer.accept(refusal);
      return;
    }
    Supplier<Ingest.Result> take =
        () ->
            partition.ingest.take(
                new KeyCopy(null, record), new ItemSource.Proposal(era), Work.FOREGROUND);
    // A full disk takes deletes, and a conditional one begins with a record.
    Ingest.Result result = Bounds.of(record).hasValue() ? take.get() : store.drawingOnReserve(take);
    if (result == Ingest.Result.STORED && Stage.of(record.version()) == Stage.PIN) {
      acknowledgeUnsynced(record.key(), answer);
    } else {
      // A higher ballot may be promised during the sync, on the strength of the older record.
      acknowledge(result, () -> refusal(record, era), answer);
    }
  }

  /**
   * The log keeps its order, so a pin or a trace is durable before any later tombstone, fence or
   * seal. If a crash loses it, catch-up finds it or the round's proposal on a peer (C8).
   */
  private void acknowledgeUnsynced(byte[] key, Consumer<Body.Answer> answer) {
    unsynced.addLast(key);
    store.whenDurable(unsynced::removeFirst);
    answer.accept(new Body.Voted(partition.stamp()));
  }

  private void commit(Body.Commit commit, Consumer<Body.Answer> answer) {
    rightOfWay.onCommit(commit.copy());
    var source = new ItemSource.Commit(commit.era(), commit.fence());
    acknowledge(
        partition.ingest.take(checked(commit.copy()), source, Work.FOREGROUND), () -> null, answer);
  }

  private void acknowledge(
      Ingest.Result result, Supplier<Body.@Nullable Answer> refusal, Consumer<Body.Answer> answer) {
    if (result != Ingest.Result.STORED) {
      answer.accept(ABSTAINS);
      return;
    }
    int attempt = partition.attempt();
    store.commitSoon();
    store.whenDurable(
        () ->
            partition.whenSaved(
                () -> {
                  boolean counts = attempt == partition.attempt() && partition.votes();
                  Body.Answer refused = counts ? refusal.get() : ABSTAINS;
                  answer.accept(refused == null ? new Body.Voted(partition.stamp()) : refused);
                }));
  }

  private Body.@Nullable Answer refusal(Item record, int era) {
    Ballot ballot = Ballot.of(record.version());
    if (!serves(record.key(), ballot) || !partition.ingest.admits(new ItemSource.Proposal(era))) {
      return ABSTAINS;
    }
    Ballot bar = bar(record.key());
    Bounds bounds = Bounds.of(record);
    boolean pinsItsItem = bounds.pin().equals(bounds.proposed());
    if (pinsItsItem && !bounds.hasValue() && !heldVersion(record.key()).isAtLeast(bounds.pin())) {
      return ABSTAINS;
    }
    boolean allowed =
        ballot.isAtLeast(bar) && (!pinsItsItem || mayPin(record.key(), ballot, bounds.pin()));
    return allowed ? null : new Body.Outbid(bar.number());
  }

  /** Whether no reader can have had the base's expiry tombstone from this replica (C8). */
  private boolean mayPin(byte[] key, Ballot ballot, Version base) {
    Promises.Promise promise = promises.of(key);
    return base.isAtLeast(store.newestAccepted(partition.id, key))
        || (promise != null
            && promise.number == ballot.number()
            && promise.shown != null
            && base.isAtLeast(promise.shown)
            && !promise.expiries.contains(base.expired()));
  }

  private boolean serves(byte[] key, Ballot ballot) {
    return partition.votes()
        && !partition.slots.hasBegun(Slots.of(key))
        && !partition.reservations.awaitsLostEntries() // One may be this slot's switch (S17).
        && ballot.withNumber(0).equals(reign())
        && !partition.lacks(key, store.get(partition.id, key));
  }

  private Ballot bar(byte[] key) {
    Ballot promised = reign().withNumber(promises.bar(key));
    Ballot accepted = Ballot.of(records.newestRank(key));
    return promised.isAtLeast(accepted) ? promised : accepted;
  }

  private Version heldVersion(byte[] key) {
    Entry entry = store.get(partition.id, key);
    return entry == null ? Version.ABSENT : entry.version();
  }

  private static KeyCopy checked(KeyCopy copy) {
    Item record = copy.record();
    Invariant.check(
        record == null
            || !Stage.of(record.version()).isSpent()
            || Bounds.of(record).isClosedBy(copy.version()),
        "a spent record comes with an item that closes it");
    return copy;
  }
}
