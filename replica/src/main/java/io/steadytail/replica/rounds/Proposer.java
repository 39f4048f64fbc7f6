package io.steadytail.replica.rounds;

import io.steadytail.core.Limits;
import io.steadytail.core.Version;
import io.steadytail.engine.Entry;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.KeptAnswers;
import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Pending.Stage;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Time;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.change.Lane;
import io.steadytail.replica.change.Lanes;
import io.steadytail.replica.change.Question;
import io.steadytail.replica.change.RollCall;
import io.steadytail.replica.change.Waiting;
import io.steadytail.replica.partition.HeldRecords;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Ballot;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.KeyCopy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs one key's rounds, one at a time, for as long as requests wait (C4). */
final class Proposer {
  /** With that many receipts of the largest size, a record still fits in a stored value. */
  private static final int MOST_IN_A_BATCH = 1024;

  /** Each command may copy the whole value, and reads wait while the loop applies a batch. */
  private static final long MOST_BYTES_COPIED = 8 << 20;

  private static final int LEAST_BYTES_A_COMMAND = 1024;

  private final Acceptor own;
  private final Partition partition;
  private final ShardContext shard;
  private final Lanes lanes;
  private final Retries retries;
  private final byte[] key;
  private final Runnable idle;
  private final SequencedSet<Waiting> queue = new LinkedHashSet<>();

  /** It admits every request in the queue. */
  private WriteGate gate;

  private boolean closing;
  private boolean readWaits;
  private Version knownExpiry = Version.ABSENT;
  private Lane.@Nullable Turn turn;
  private boolean turnIsForScripts;

  /** For answers that found no room, and so are part of the next turn. */
  private long bookedBytes;

  private long lentBytes;
  private @Nullable RollCall rollCall;
  private @Nullable Poll poll;

  /**
   * @param idle runs once nothing is left to do, after which this object is not used
   */
  Proposer(Acceptor own, Lanes lanes, byte[] key, Runnable idle) {
    this.own = own;
    this.partition = own.partition;
    this.shard = partition.shard;
    this.lanes = lanes;
    this.retries = new Retries(shard);
    this.key = key;
    this.gate = partition.gate();
    this.idle = idle;
    // Deferred, so that the first round takes all the requests that are at hand.
    shard.loop().execute(this::next);
  }

  void add(Waiting waiting) {
    queue.add(waiting);
    waiting.report(this::stage);
    hurry();
  }

  /** Asks for a round, an empty one if need be, while the key's record is open. */
  void close(boolean forRead) {
    closing = true;
    if (forRead) {
      readWaits = true;
      hurry();
    }
  }

  private void hurry() {
    if (rollCall != null) {
      rollCall.hurry();
    } else if (turn != null && turn.isQueued() && lanes.isUpkeep(turn)) {
      next();
    }
  }

  /** Null if its coordinators had better try another replica. */
  private @Nullable Stage stage() {
    if (retries.isStuck() || (poll != null && poll.hasMetSilence())) {
      return null;
    }
    return turn != null && turn.isQueued() ? Stage.QUEUED : Stage.WORKING;
  }

  private void next() {
    nextWithRoomFor(0);
  }

  private void nextWithRoomFor(long answerBytes) {
    endTurn();
    bookedBytes = answerBytes;
    if (!hasWork()) {
      idle.run();
    } else if (readWaits || !queue.isEmpty()) {
      turnIsForScripts = hasScripts();
      turn =
          lanes.take(
              valueBytes() + bookedBytes, turnIsForScripts, retries.hasFailed(), this::onTurn);
    } else {
      turn = lanes.takeForUpkeep(valueBytes(), this::onTurn);
    }
  }

  private void onTurn() {
    if (!hasWork() || (!turnIsForScripts && hasScripts())) {
      next();
    } else if (retries.yields(own.rightOfWay, key, () -> nextWithRoomFor(bookedBytes))) {
      endTurn();
    } else {
      prepare();
    }
  }

  private boolean hasScripts() {
    return queue.stream().anyMatch(waiting -> Commands.haveScript(waiting.request().commands()));
  }

  private void endTurn() {
    poll = null;
    lanes.repay(lentBytes);
    lentBytes = 0;
    if (turn != null) {
      turn.end();
      turn = null;
    }
  }

  /** Drops what is no longer worth a round. */
  private boolean hasWork() {
    boolean votes = partition.votes();
    long now = shard.now();
    for (Iterator<Waiting> all = queue.iterator(); all.hasNext(); ) {
      Waiting waiting = all.next();
      if (!votes || !waiting.isAwaited(now)) {
        all.remove();
        waiting.decline(votes ? Reason.BUSY : Reason.CATCHING_UP);
      }
    }
    closing &= votes && !retries.isHopeless() && HeldRecords.isOpen(partition.records.get(key));
    readWaits &= closing;
    return closing || !queue.isEmpty();
  }

  /** About what each step of the next round will carry. */
  private long valueBytes() {
    long operands =
        queue.stream().mapToLong(each -> Commands.bytes(each.request().commands())).sum();
    long item = bytesOf(shard.store().get(partition.id, key));
    return Math.max(item, Math.min(item + operands, Limits.MAX_CHANGED_VALUE_BYTES))
        + bytesOf(partition.records.get(key));
  }

  private static long bytesOf(@Nullable Entry entry) {
    return entry == null ? 0 : Math.max(0, entry.valueBytes());
  }

  private void prepare() {
    Entry held = shard.store().get(partition.id, key);
    if (held != null && held.version().isExpiry() && held.version().isAtLeast(knownExpiry)) {
      knownExpiry = held.version();
    }
    own.promises.see(Ballot.of(partition.records.newestRank(key)).number());
    long number = own.promises.nextNumber(partition.place(), retries.onPrepare());
    Ballot ballot = own.reign().withNumber(number);
    List<Waiting> batch = batch(held);
    var opening = new Planner.Opening(key, ballot, partition.time.agreedMillis(), knownExpiry);
    boolean forUnread = batch.stream().anyMatch(waiting -> waiting.request().isUnread());
    poll(
        ballot,
        own.prepare(key, ballot, !retries.hasFailed(), forUnread),
        promises -> wantsThird(opening, batch, promises),
        promises -> {
          List<Waiting> rest = answerDoubtChecks(batch, promises);
          if (rest.isEmpty() && !batch.isEmpty() && !closing) {
            next();
          } else {
            followInTurn(opening, rest, promises);
          }
        });
  }

  /** Returns the other requests. */
  private List<Waiting> answerDoubtChecks(List<Waiting> batch, Poll.Quorum promises) {
    List<Waiting> rest = new ArrayList<>();
    for (Waiting waiting : batch) {
      if (!waiting.request().isDoubtCheck()) {
        rest.add(waiting);
      } else if (leaveNoDoubt(promises, waiting.request().mark())) {
        queue.remove(waiting);
        waiting.end(new Reply.Changed(waiting.request().id(), KeptAnswers.NONE));
      } else {
        answer(waiting, Optional.empty());
      }
    }
    return rest;
  }

  /**
   * Whether no earlier round can still take the key past a version (C16). These promises keep out
   * its proposal, unless a replica has that already. It may be on any one, so all three must speak.
   */
  private static boolean leaveNoDoubt(Poll.Quorum promises, Version mark) {
    Version newest = Version.ABSENT;
    for (Body.Vote vote : Arrays.asList(promises.one(), promises.other(), promises.third())) {
      if (!(vote instanceof Body.Promise promise) || isOpen(promise.copy())) {
        return false;
      }
      newest = newest.orNewer(promise.copy().version());
    }
    return newest.equals(mark);
  }

  private static boolean isOpen(KeyCopy copy) {
    return copy.record() != null && !Ballot.Stage.of(copy.rank()).isSpent();
  }

  /** The rounds of many keys can have their promises at once (C15). */
  private void followInTurn(Planner.Opening opening, List<Waiting> batch, Poll.Quorum promises) {
    List<Command> commands = new ArrayList<>();
    batch.forEach(waiting -> commands.addAll(waiting.request().commands()));
    if (!Commands.mayTakeLong(commands, bytesOf(shard.store().get(partition.id, key)))) {
      follow(opening, batch, promises);
      return;
    }
    poll = null;
    Runnable plan =
        () -> {
          if (batch.stream().anyMatch(waiting -> waiting.isAwaited(shard.now()))) {
            follow(opening, batch, promises);
          } else {
            next();
          }
        };
    shard.loop().compute(plan);
  }

  /** Only requests from before the prepare are sure to find every write that preceded them (C4). */
  private List<Waiting> batch(@Nullable Entry held) {
    long valueBytes = Math.max(LEAST_BYTES_A_COMMAND, bytesOf(held));
    long copiedBytes = 0;
    List<Waiting> batch = new ArrayList<>();
    for (Waiting waiting : queue) {
      if (batch.size() == MOST_IN_A_BATCH || copiedBytes >= MOST_BYTES_COPIED) {
        break;
      }
      List<Command> commands = waiting.request().commands();
      valueBytes = Math.min(valueBytes + Commands.bytes(commands), Limits.MAX_CHANGED_VALUE_BYTES);
      copiedBytes += commands.size() * valueBytes;
      batch.add(waiting);
    }
    return batch;
  }

  /** Any two promises will do (C5), but the third may settle the time (R7) or a doubt (C16). */
  private Poll.Third wantsThird(
      Planner.Opening opening, List<Waiting> batch, Poll.Quorum promises) {
    if (!timeOf(promises).settled() && planner(opening, promises).needsTime(requests(batch))) {
      return Poll.Third.WANTED;
    }
    boolean savesARound =
        promises.third() == null
            && batch.stream().anyMatch(waiting -> waiting.request().isDoubtCheck())
            && partition.sources().stream().allMatch(partition::reaches);
    return savesARound ? Poll.Third.WELCOME : Poll.Third.NEEDLESS;
  }

  private static Time timeOf(Poll.Quorum promises) {
    Time one = ((Body.Promise) promises.one()).time();
    return one.and(((Body.Promise) promises.other()).time(), promises.spanNanos());
  }

  private Planner planner(Planner.Opening opening, Poll.Quorum promises) {
    var one = (Body.Promise) promises.one();
    var other = (Body.Promise) promises.other();
    return new Planner(opening, one, other, timeOf(promises), shard.settings().receipts());
  }

  private static List<Request.Change> requests(List<Waiting> batch) {
    return batch.stream().map(Waiting::request).toList();
  }

  private void follow(Planner.Opening opening, List<Waiting> batch, Poll.Quorum promises) {
    Plan plan = planner(opening, promises).plan(requests(batch));
    interpret(plan, batch, whole -> begin(opening, batch, whole));
  }

  /** Runs the scripts that a plan waits for, one request after another. */
  private void interpret(Plan plan, List<Waiting> batch, Consumer<Plan> then) {
    if (!(plan instanceof Plan.Interpret next)) {
      then.accept(plan);
      return;
    }
    poll = null;
    Consumer<Commands.Applied> resume = ran -> interpret(next.then().apply(ran), batch, then);
    if (batch.get(next.place()).isAwaited(shard.now())) {
      shard.settings().interpreter().run(next.job(), shard.loop(), resume);
    } else {
      shard.loop().execute(() -> resume.accept(next.job().refused("its time was up")));
    }
  }

  private void begin(Planner.Opening opening, List<Waiting> batch, Plan whole) {
    switch (whole) {
      case Plan.Interpret _ -> throw new AssertionError("its scripts have run");
      case Plan.Steps plan -> take(opening.ballot(), batch, plan, 0);
      case Plan.Ask ask -> findRoom(opening.ballot(), batch, ask);
      case Plan.PrepareAgain(Version tombstone) -> {
        knownExpiry = tombstone;
        onTurn();
      }
      case Plan.AwaitExpiry _ -> {
        partition.time.askPeers();
        backOff(false, 0);
      }
      case Plan.SendBack _ -> {
        sendBack(batch);
        next();
      }
      case Plan.Refuse _ -> {
        batch.forEach(waiting -> answer(waiting, Optional.empty()));
        backOff(false, 0);
      }
    }
  }

  /** A plan has had no effect yet, so it can be dropped (C15). */
  private void findRoom(Ballot ballot, List<Waiting> batch, Plan.Ask ask) {
    long lackingBytes = Math.max(0, ask.shownBytes() - bookedBytes);
    if (lanes.lend(lackingBytes)) {
      lentBytes += lackingBytes;
      leaveTrace(ballot, batch, ask);
    } else {
      nextWithRoomFor(ask.shownBytes());
    }
  }

  private void leaveTrace(Ballot ballot, List<Waiting> batch, Plan.Ask ask) {
    if (ask.trace() == null) {
      callRoll(ballot, batch, ask);
    } else {
      poll(ballot, ask.trace(), _ -> Poll.Third.NEEDLESS, _ -> callRoll(ballot, batch, ask));
    }
  }

  private void callRoll(Ballot ballot, List<Waiting> batch, Plan.Ask ask) {
    poll = null;
    rollCall =
        new RollCall(
            shard.loop(),
            batch,
            Objects.requireNonNull(turn).lane().stepNanos(),
            confirmed -> {
              rollCall = null;
              // What the others find must not depend on a coordinator that may miss again.
              batch.stream().filter(Waiting::wasLeftOut).forEach(queue::addLast);
              interpret(
                  ask.then().apply(confirmed),
                  batch,
                  plan -> afterRoll(ballot, batch, ask, (Plan.Steps) plan));
            });
    for (Question question : ask.questions()) {
      Waiting asked = batch.get(question.place());
      Request.Change marked = ask.marking().apply(asked.request());
      asked.mark(marked.mark(), marked.era());
    }
    rollCall.start(ask.questions());
    if (readWaits || queue.size() > batch.size()) {
      hurry();
    }
  }

  private void afterRoll(Ballot ballot, List<Waiting> batch, Plan.Ask ask, Plan.Steps plan) {
    if (plan.answers().isEmpty() && !closing && ask.trace() == null) {
      next();
    } else {
      take(ballot, batch, plan, 0);
    }
  }

  private void take(Ballot ballot, List<Waiting> batch, Plan.Steps plan, int step) {
    if (step < plan.steps().size()) {
      poll(
          ballot,
          plan.steps().get(step),
          _ -> Poll.Third.NEEDLESS,
          _ -> take(ballot, batch, plan, step + 1));
      return;
    }
    shard.counters().add(Event.ROUNDS, 1);
    plan.answers().forEach((place, kept) -> answer(batch.get(place), kept));
    retries.onSuccess();
    closing = false;
    next();
  }

  /** Their coordinators then read the key, which waits for what is amiss or says what it is. */
  private void sendBack(Collection<Waiting> some) {
    some.stream()
        .filter(waiting -> waiting.request().isUnread())
        .toList()
        .forEach(waiting -> answer(waiting, Optional.empty()));
  }

  private void answer(Waiting waiting, Optional<KeptAnswers> kept) {
    queue.remove(waiting);
    if (kept.isEmpty() && waiting.request().isUnread()) {
      waiting.decline(Reason.ABSTAINS);
      return;
    }
    shard.counters().add(kept.isPresent() ? Event.CHANGES : Event.CHANGES_REFUSED, 1);
    if (kept.isPresent()) {
      waiting.end(new Reply.Changed(waiting.request().id(), kept.get()));
    } else {
      waiting.decline(Reason.OLD_ERA);
    }
  }

  private void poll(
      Ballot ballot,
      Body.Step step,
      Function<Poll.Quorum, Poll.Third> wantsThird,
      Consumer<Poll.Quorum> carried) {
    if (step instanceof Body.Accept && dismissThoseShutOut()) {
      next(); // The gate rose while the round waited for a coordinator or a script.
      return;
    }
    Lane lane = Objects.requireNonNull(turn).lane();
    poll =
        new Poll(
            own,
            step,
            retries.waits(lane),
            wantsThird,
            votes -> {
              if (step instanceof Body.Commit || !dismissThoseShutOut()) {
                carried.accept(votes);
              } else {
                closing = true;
                next();
              }
            },
            failed -> {
              boolean cutIn = step instanceof Body.Accept && failed.highestBid() > ballot.number();
              // A new fence or epoch outbids all rounds, and no other replica would do better.
              boolean outbid = failed.highestBid() > 0 || !ballot.withNumber(0).equals(own.reign());
              backOff(outbid, cutIn ? failed.highestBid() : 0);
            });
    poll.send();
  }

  /**
   * A vote brings its voter's gate. So a request is committed only if two replicas promised, and
   * two accepted, while they admitted it (R16). Returns whether the round must be given up.
   */
  private boolean dismissThoseShutOut() {
    if (gate.equals(partition.gate())) {
      return false;
    }
    gate = partition.gate();
    List<Waiting> shutOut =
        queue.stream().filter(each -> !partition.isOpenTo(each.link())).toList();
    for (Waiting waiting : shutOut) {
      queue.remove(waiting);
      waiting.decline(Reason.READ_ONLY);
    }
    return !shutOut.isEmpty();
  }

  private void backOff(boolean outbid, long cutInBy) {
    endTurn();
    if (!outbid) {
      sendBack(queue);
    }
    shard.counters().add(Event.ROUNDS_FAILED, 1);
    shard.loop().schedule(retries.onFailure(outbid, cutInBy), this::next);
  }
}
