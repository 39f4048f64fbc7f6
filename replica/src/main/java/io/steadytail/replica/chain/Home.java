package io.steadytail.replica.chain;

import io.steadytail.core.Item;
import io.steadytail.core.Loop;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Store;
import io.steadytail.protocol.change.Transactions;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Time;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.change.Lanes;
import io.steadytail.replica.change.Waiting;
import io.steadytail.replica.partition.ItemSource;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Ballot;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.ChainEntry;
import io.steadytail.replica.peer.ChainMessage;
import io.steadytail.replica.peer.ChainMessage.Offer;
import io.steadytail.replica.peer.Intent;
import io.steadytail.replica.peer.Receipt;
import io.steadytail.replica.slot.Claim;
import io.steadytail.replica.slot.SlotLog;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Offers one slot's drafts to a peer, one entry at a time, and decides those that it accepts (S1,
 * S4). Any replica may do so. It exists only while an author watches a key, or something is owed or
 * under way.
 */
final class Home {
  private static final long LEAST_REST_NANOS = 250_000;
  private static final int PATIENCE_PER_RETRY_INTERVAL = 20;
  private static final int MOST_DOUBLINGS = 7;
  private static final int FAILURES_UNTIL_STUCK = 3;

  final Partition partition;
  final Spread spread;
  final Flushes flushes;
  final Habits habits;
  final Lanes lanes;

  private final Homes homes;
  private final int slot;
  private final ShardContext shard;
  private final Map<ByteBuffer, List<Author>> watchers = new LinkedHashMap<>(2);
  private final Deque<Draft> ready = new ArrayDeque<>(1);
  private @Nullable Attempt attempt;
  private byte @Nullable [] switchingKey;
  private @Nullable Turns turns;
  private @Nullable Lineup lineup;
  private int failures;
  private int unclearOffers;
  private boolean closing;
  private boolean scheduled;
  private boolean deciding;

  Home(Homes homes, int slot) {
    this.homes = homes;
    this.flushes = homes.flushes;
    this.habits = homes.habits;
    this.lanes = homes.lanes;
    this.partition = homes.partition;
    this.shard = partition.shard;
    this.slot = slot;
    this.spread = new Spread(this);
  }

  SlotLog log() {
    return partition.slots.of(slot);
  }

  void add(Waiting waiting) {
    if (Transactions.isOne(waiting.request().commands())) {
      lineup = lineup == null ? new Lineup(this) : lineup;
      lineup.add(waiting);
      return;
    }
    byte[] key = waiting.request().key();
    for (Author author : watchers.getOrDefault(ByteBuffer.wrap(key), List.of())) {
      if (author instanceof Drafter drafter) {
        drafter.add(waiting);
        return;
      }
    }
    new Drafter(this, key).add(waiting);
  }

  /** From then on the slot's work goes to a new home. */
  void endIfIdle() {
    if (watchers.isEmpty()
        && (lineup == null || lineup.isIdle())
        && attempt == null
        && !scheduled
        && !spread.owes()
        && (turns == null || !turns.hasRivals())) {
      homes.drop(slot, this);
    }
  }

  Turns turns() {
    if (turns == null) {
      turns = new Turns(partition, slot, () -> offerIn(0));
    }
    return turns;
  }

  void onDecidedBy(int node) {
    if (turns != null) {
      turns.endTurnOf(node);
    }
  }

  /** Whether the entry that is being applied is one of its own drafts'. */
  boolean isDeciding() {
    return deciding;
  }

  boolean isDrafting(ByteBuffer key) {
    return watchers.getOrDefault(key, List.of()).stream().anyMatch(Drafter.class::isInstance);
  }

  boolean hasASlowAuthor(ByteBuffer key) {
    return watchers.getOrDefault(key, List.of()).stream().anyMatch(Author::isSlow);
  }

  /** As in {@link Lineup#parks}. */
  boolean parks(byte[] key, Runnable resume) {
    return lineup != null && lineup.parks(key, resume);
  }

  /** A plain write needs two replicas, so all three are asked. */
  void askForRightOfWay(List<byte[]> keys, List<Long> awaited) {
    partition.slots.rightOfWay.grant(keys, awaited);
    var ask = new ChainMessage.GiveWay(slot, keys, awaited);
    partition.sources().forEach(node -> Calls.call(partition, node, ask, _ -> {}));
  }

  /** An author watches a key from before it takes the key's base until it is done with it. */
  void watch(byte[] key, Author author) {
    watchers.computeIfAbsent(ByteBuffer.wrap(key), _ -> new ArrayList<>(1)).add(author);
  }

  void unwatch(byte[] key, Author author) {
    watchers.computeIfPresent(
        ByteBuffer.wrap(key), (_, all) -> all.remove(author) && all.isEmpty() ? null : all);
    if (lineup != null && author instanceof Drafter) {
      lineup.onDrafterEnded();
    }
    endIfIdle();
  }

  void add(Draft draft) {
    ready.add(draft);
    offerIn(0);
  }

  /** Asks for an entry, an empty one if need be, at the position of an overdue claim (S7). */
  void close() {
    closing = true;
    offerIn(0);
  }

  /** Switches the slot from rounds, if that is still to do, by an entry that only names a key. */
  void switchWith(byte[] key) {
    if (!log().isSwitched()) {
      switchingKey = key;
      offerIn(0);
    }
  }

  void onApplied(ChainEntry entry) {
    closing = false;
    if (lineup != null) {
      lineup.onApplied(entry);
    }
    if (!watchers.isEmpty()) {
      Set<Author> named = new LinkedHashSet<>();
      entry
          .keys()
          .forEach(key -> named.addAll(watchers.getOrDefault(ByteBuffer.wrap(key), List.of())));
      named.forEach(author -> author.onNamed(entry));
      if (!deciding
          && (attempt != null || !ready.isEmpty() || !named.isEmpty())
          && authors().stream().anyMatch(Author::isAwaited)) {
        failures = 0;
        turns().onLost(4 * habits.offerNanos());
      }
    }
  }

  private List<Author> authors() {
    return watchers.values().stream().flatMap(List::stream).distinct().toList();
  }

  void onSkipped() {
    closing = false;
    authors().forEach(Author::onSkipped);
    if (lineup != null) {
      lineup.onSkipped();
    }
    spread.forget();
    endIfIdle();
  }

  /** Whether the request has been applied. If so, it is answered once that is on two disks. */
  boolean answersFromReceipt(Waiting waiting, long birth) {
    Request.Change request = waiting.request();
    Receipt.Kept kept = log().receipt(request.coordinator(), request.number(), birth);
    if (kept != null) {
      spread.owe(waiting, kept.position(), kept.receipt().answers());
    }
    return kept != null;
  }

  /** Rises with each offer that has ended undecided, and that a second may have accepted. */
  int unclearOffers() {
    return unclearOffers;
  }

  /** Whether another replica might do better. */
  boolean isStuck() {
    return failures >= FAILURES_UNTIL_STUCK;
  }

  /** The lowest ballot of the replica's present fence and epoch. */
  static Ballot reignOf(Partition partition) {
    return new Ballot(partition.state.fence().rank(), partition.state.placement().epoch(), 0);
  }

  private boolean hasNothingToOffer() {
    return ready.isEmpty() && !closing && switchingKey == null;
  }

  private void offerIn(long nanos) {
    if (attempt != null || scheduled) {
      return;
    }
    if (hasNothingToOffer()) {
      endIfIdle();
      return;
    }
    scheduled = true;
    if (nanos == 0) {
      shard.loop().afterInput(this::offer);
    } else {
      shard.loop().schedule(nanos, this::offer);
    }
  }

  private void offer() {
    scheduled = false;
    for (Draft draft : List.copyOf(ready)) {
      if (!log().mayVote() || !draft.author().stands(draft)) {
        ready.remove(draft);
        draft.author().onDropped(draft);
      }
    }
    closing &= log().mayClose();
    if (log().isSwitched() || !log().mayVote() || watchers.isEmpty()) {
      switchingKey = null;
    }
    if (hasNothingToOffer()) {
      endIfIdle();
      return;
    }
    if (turns != null && turns.mustYield()) {
      return;
    }
    Intent open = log().intent();
    OptionalLong records = Switch.sumOfRecords(partition, slot);
    if (records.isEmpty() && open == null && !closing) {
      offerIn(doubled(LEAST_REST_NANOS));
      failures++;
      return;
    }
    // Before the switch, a claim that is to be closed may be what keeps the records unequal.
    boolean isNew = open == null && (!closing || log().isSwitched());
    List<Draft> drafts = isNew ? takeDrafts() : List.of();
    ChainEntry entry = open == null ? entryOf(drafts, isNew ? switchingKey : null) : open.entry();
    Reason refusal = drafts.isEmpty() ? null : refusalFor(log().roomFor(entry));
    if (refusal != null) {
      drafts.forEach(draft -> draft.author().onRefused(draft, refusal));
      offerIn(0);
      return;
    }
    Ballot reign = reignOf(partition);
    Ballot last = log().promised();
    long number = last.withNumber(0).equals(reign) ? last.number() : 0;
    Ballot ballot = reign.withNumber((number / 3 + 1) * 3 + partition.place());
    log().promise(ballot);
    var offer =
        new Offer(
            new Intent(ballot, entry),
            open == null ? null : open.ballot(),
            partition.stamp().fence(),
            partition.gate().generation(),
            0,
            partition.state.eras().settled(),
            records.orElse(0),
            null,
            gather(drafts, Draft::bases));
    attempt = new Attempt(offer, drafts);
    attempt.start();
  }

  static @Nullable Reason refusalFor(Store.Put room) {
    return switch (room) {
      case ACCEPTED -> null;
      case BUSY -> Reason.BUSY;
      case DISK_FULL -> Reason.DISK_FULL;
      case INDEX_FULL -> Reason.INDEX_FULL;
    };
  }

  private List<Draft> takeDrafts() {
    if (ready.size() == 1) {
      return List.of(ready.removeFirst());
    }
    List<Draft> drafts = new ArrayList<>();
    Set<ByteBuffer> keys = new HashSet<>();
    long bytes = 0;
    int items = 0;
    while (!ready.isEmpty()) {
      Draft draft = ready.getFirst();
      bytes += draft.bytes();
      items += draft.items().size();
      boolean overlaps = false;
      for (ChainMessage.Base base : draft.bases()) {
        overlaps |= !keys.add(ByteBuffer.wrap(base.key()));
      }
      if (!drafts.isEmpty()
          && (overlaps || bytes > ChainEntry.MAX_BYTES || items > ChainEntry.MAX_ITEMS)) {
        break;
      }
      drafts.add(ready.removeFirst());
    }
    return drafts;
  }

  private ChainEntry entryOf(List<Draft> drafts, byte @Nullable [] onlyKey) {
    return new ChainEntry(
        log().slot(),
        log().position() + 1,
        partition.state.eras().admission(),
        drafts.isEmpty() && onlyKey != null ? List.of(onlyKey) : gather(drafts, Draft::keys),
        gather(drafts, Draft::items),
        gather(drafts, Draft::receipts),
        drafts.stream().anyMatch(draft -> draft.bases().size() > 1));
  }

  private static <T> List<T> gather(List<Draft> drafts, Function<Draft, List<T>> part) {
    return drafts.size() == 1
        ? part.apply(drafts.getFirst())
        : drafts.stream().flatMap(draft -> part.apply(draft).stream()).toList();
  }

  /** One offer. It goes to one peer, and to the other if that one is late or abstains. */
  private final class Attempt {
    private final Offer offer;
    private final ChainEntry entry;
    private final List<Draft> drafts;
    private final Claim claim;
    private final List<Integer> peers = partition.sources();
    private final Map<Integer, Long> flushesKnown = flushes.ofPeers();
    private final long startNanos = shard.now();
    private Loop.@Nullable Timer timer;
    private int first = slot + failures;
    private boolean hasHeard;
    private int sent;
    private int answered;
    private int refused;

    Attempt(Offer offer, List<Draft> drafts) {
      this.offer = offer;
      this.entry = offer.intent().entry();
      this.drafts = drafts;
      claim = log().claim(entry);
    }

    void start() {
      int usual = peerAt(0);
      if (!partition.reaches(usual) || habits.shuns(usual, startNanos)) {
        first += partition.reaches(peerAt(1)) ? 1 : 0;
      }
      send();
    }

    private int peerAt(int turn) {
      return peers.get((first + turn) % peers.size());
    }

    private void send() {
      int node = peerAt(sent++);
      Offer own =
          offer.with(
              flushesKnown.getOrDefault(node, 0L), Switch.pulledFrom(partition, node, offer));
      long sentNanos = shard.now();
      Calls.call(partition, node, own, answer -> hear(node, answer, sentNanos));
      long patienceNanos =
          shard.settings().retryInterval().toNanos() / PATIENCE_PER_RETRY_INTERVAL
              + 2 * habits.offerNanos();
      cancelTimer();
      timer =
          sent < peers.size()
              ? shard.loop().schedule(habits.hedgeNanos(), this::send)
              : shard.loop().schedule(doubled(patienceNanos), this::giveUp);
    }

    @SuppressWarnings("ReferenceEquality")
    private void hear(int node, ChainMessage said, long sentNanos) {
      answered++;
      // Silence and an abstention may hide an acceptance, by a repeat of the offer.
      boolean isRefusal =
          said instanceof ChainMessage.Objection
              || said instanceof ChainMessage.Flushed
              || said instanceof ChainMessage.OtherRecords
              || said instanceof ChainMessage.Unfinished;
      refused += isRefusal ? 1 : 0;
      if (attempt == this) {
        follow(node, said, sentNanos);
      }
      // Only now is it known that the offer goes to nobody else.
      if (refused == sent && offer.adopts() == null) {
        claim.withdraw();
      }
    }

    private void follow(int node, ChainMessage said, long sentNanos) {
      if (!(said instanceof ChainMessage.Abstains)) {
        hasHeard = true;
        homes.lacksASecond = false;
        habits.noteOffer(shard.now() - sentNanos);
      }
      switch (said) {
        case ChainMessage.Seconded _ -> decide(node);
        case ChainMessage.Objection objection -> heed(node, objection);
        case ChainMessage.Unfinished(Intent open) -> {
          if (isCurrent()) {
            log().remember(open);
          }
          fail(drafts);
        }
        case ChainMessage.Flushed(long flush) -> {
          flushes.hear(node, flush);
          fail(drafts);
        }
        case ChainMessage.Outbid(long number) -> {
          log().promise(offer.intent().ballot().withNumber(number));
          fail(drafts);
        }
        case ChainMessage.Holds holds -> {
          spread.level(node, holds.position());
          tryTheOther();
        }
        case ChainMessage.OtherRecords _ -> {
          partition.slots.pullSoon();
          tryTheOther();
        }
        default -> tryTheOther();
      }
    }

    private void tryTheOther() {
      if (sent < peers.size()) {
        send();
      } else if (answered == sent) {
        giveUp();
      }
    }

    private void giveUp() {
      homes.lacksASecond = !hasHeard;
      fail(drafts);
    }

    private boolean isCurrent() {
      return log().mayClose()
          && offer.fence() == partition.stamp().fence()
          && entry.position() == log().position() + 1;
    }

    private void decide(int second) {
      if (!isCurrent() || !log().promised().equals(offer.intent().ballot())) {
        fail(drafts);
        return;
      }
      deciding = !drafts.isEmpty();
      SlotLog.Applied applied = log().applyOwn(entry);
      deciding = false;
      if (applied != SlotLog.Applied.APPLIED) {
        fail(drafts);
        return;
      }
      end();
      failures = 0;
      if (turns != null && !drafts.isEmpty()) {
        turns.onWon();
      }
      if (second != peerAt(0)) {
        habits.shun(peerAt(0), shard.now());
      }
      shard.counters().add(Event.ROUNDS, 1);
      spread.announce(offer.intent(), second);
      drafts.forEach(draft -> draft.author().onDecided(draft));
      offerIn(0);
    }

    private void heed(int node, ChainMessage.Objection objection) {
      unclearOffers += refused < sent ? 1 : 0;
      List<Draft> sound = new ArrayList<>();
      int first = 0;
      for (Draft draft : drafts) {
        var known = objection.known().subList(first, first + draft.bases().size());
        first += known.size();
        boolean isRefused = false;
        for (int i = 0; i < known.size(); i++) {
          ChainMessage.Base base = draft.bases().get(i);
          if (Second.objects(base, known.get(i), objection.time())) {
            isRefused = true;
            heedClock(node, base, objection.time());
            fetchIfNewer(node, base.key(), known.get(i).held());
          }
        }
        if (isRefused) {
          draft.author().onObjection(draft, known, objection.time());
        } else {
          sound.add(draft);
        }
      }
      end();
      sound.reversed().forEach(ready::addFirst);
      offerIn(0);
    }

    private void heedClock(int node, ChainMessage.Base base, Time time) {
      long aheadMillis = time.millis() - base.nowMillis();
      if (base.nowMillis() == 0) {
        return;
      }
      habits.noteBehind(aheadMillis);
      if (!time.settled() || Math.abs(aheadMillis) > Habits.MOST_LEAD_MILLIS) {
        habits.shun(node, shard.now()); // Its clock may be the one that is wrong.
      }
    }

    private void fail(List<Draft> again) {
      unclearOffers += refused < sent ? 1 : 0;
      end();
      shard.counters().add(Event.ROUNDS_FAILED, 1);
      again.reversed().forEach(ready::addFirst);
      long nanos = doubled(LEAST_REST_NANOS);
      failures++;
      offerIn(nanos / 2 + shard.loop().random().nextLong(nanos));
    }

    private void end() {
      attempt = null;
      cancelTimer();
    }

    private void cancelTimer() {
      if (timer != null) {
        timer.cancel();
      }
    }
  }

  private long doubled(long nanos) {
    return nanos << Math.min(failures, MOST_DOUBLINGS);
  }

  private void fetchIfNewer(int node, byte[] key, Version held) {
    if (shard.store().newestAccepted(partition.id, key).isAtLeast(held)) {
      return;
    }
    partition.copies.fetch(
        (body, answered) -> partition.call(node, body, answered),
        new Body.Fetch(List.of(key), Work.FOREGROUND),
        _ -> true,
        answer -> {
          if (answer != null && answer.body() instanceof Body.Items fetched) {
            for (Item item : fetched.items()) {
              partition.ingest.take(item, new ItemSource.Copy(answer.standing()), Work.FOREGROUND);
            }
          }
        });
  }
}
