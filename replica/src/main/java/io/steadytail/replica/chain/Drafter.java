package io.steadytail.replica.chain;

import io.steadytail.core.Item;
import io.steadytail.core.Limits;
import io.steadytail.core.Version;
import io.steadytail.engine.Entry;
import io.steadytail.engine.PagedValues.View;
import io.steadytail.engine.Store;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.KeptAnswers;
import io.steadytail.protocol.collection.PagesMissing;
import io.steadytail.protocol.quorum.Reply.Pending.Stage;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Time;
import io.steadytail.replica.chain.DraftTime.Verdict;
import io.steadytail.replica.change.Lane;
import io.steadytail.replica.change.Question;
import io.steadytail.replica.change.RollCall;
import io.steadytail.replica.change.Waiting;
import io.steadytail.replica.paged.PageReader;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.ChainEntry;
import io.steadytail.replica.peer.ChainMessage;
import io.steadytail.replica.peer.Receipt;
import io.steadytail.replica.rounds.PastRounds;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns one key's requests into drafts, one at a time. A script, a cold value or a slow coordinator
 * therefore holds up only its own key.
 *
 * <p>Invariant: a draft's base was taken before its coordinators were asked, and no entry has named
 * the key since (S2), except as {@link Confirmations} allows. So it ranks below every write that
 * begins after a coordinator has given up.
 */
final class Drafter implements Author {
  private static final long LEAST_PAUSE_NANOS = 250_000;
  static final int MOST_DOUBLINGS = 7;

  final byte[] key;

  private final Home home;
  private final Partition partition;
  private final ShardContext shard;
  private final Store store;
  private final SequencedSet<Pending> queue = new LinkedHashSet<>(2);

  private final Confirmations confirmations = new Confirmations();

  /** Loaded only for requests that were read first. */
  private @Nullable PastRounds pastRounds;

  private @Nullable PageReader pages;
  private @Nullable RollCall rollCall;
  private @Nullable Premises premises;
  private int pauses;
  private boolean hasBegun;

  /** Its share of what the shard may draft at once, until the draft ends (C15). */
  private Lane.@Nullable Turn turn;

  private boolean turnIsForScripts;
  private long bookedBytes;
  private long lentBytes;

  /** The requests of its last draft, and the time that they went by. */
  private List<Pending> drafted = List.of();

  private @Nullable Receipt firstReceipt;

  private @Nullable DraftTime clock;
  private boolean isTimed;

  /** It watches the key until nothing is left to do, and is then not used again. */
  Drafter(Home home, byte[] key) {
    this.home = home;
    this.partition = home.partition;
    this.shard = partition.shard;
    this.store = shard.store();
    this.key = key;
    home.watch(key, this);
  }

  void add(Waiting waiting) {
    var pending = new Pending(waiting, shard.now());
    pending.arrival = confirmations.numberAnArrival();
    queue.add(pending);
    waiting.report(this::stage);
    if (!hasBegun) {
      hasBegun = true;
      takeTurn(0);
      return;
    }
    if (rollCall != null) {
      rollCall.hurry();
    }
    if (isFlowing() && waiting.request().isUnread() && !waiting.request().isDoubtCheck()) {
      confirmations.observe(Premises.of(home), newest());
      pending.bear(home.log().position() + 1, partition.state.eras().admission());
      pending.asked = confirmations.ask();
      waiting.askAhead();
    }
  }

  /** Whether a request is likely to run at once, so that it needs no way left to be refused. */
  private boolean isFlowing() {
    return pauses == 0 && !turnIsForScripts && !home.isStuck() && turn != null && !turn.isQueued();
  }

  /** Null if its coordinators had better try another replica. */
  private @Nullable Stage stage() {
    if (home.isStuck()) {
      return null;
    }
    return turn != null && turn.isQueued() ? Stage.QUEUED : Stage.WORKING;
  }

  /** Hears that an entry has named the key. Its receipts may be forgotten before the next draft. */
  @Override
  public void onNamed(ChainEntry entry) {
    premises = null;
    if (!home.isDeciding() || firstReceipt == null || !entry.receipts().contains(firstReceipt)) {
      confirmations.voidAll();
    }
    for (Pending pending : List.copyOf(queue)) {
      Request.Change request = pending.request();
      for (Receipt receipt : entry.receipts()) {
        if (receipt.coordinator() == request.coordinator()
            && receipt.request() == request.number()
            && queue.remove(pending)) {
          if (isTimed && clock != null) {
            pending.waiting.holdUntil(clock.reachedNanos);
          }
          home.spread.owe(pending.waiting, entry.position(), receipt.answers());
        }
      }
    }
  }

  @Override
  public void onSkipped() {
    premises = null;
    confirmations.voidAll();
    queue.forEach(pending -> pending.isKnownNew = false);
  }

  @Override
  public boolean stands(Draft draft) {
    ChainMessage.Base base = draft.bases().getFirst();
    long now = shard.now();
    boolean isAwaited = false;
    for (Pending pending : drafted) {
      isAwaited |= pending.waiting.isAwaited(now);
    }
    // A reader may have been shown the base's expiry, which no claim can take back (S8). And until
    // the switch, a round may have given the next version another value (S14).
    boolean needsTheNewest = base.mortal() || !home.log().isSwitched();
    return isCurrent() && isAwaited && (!needsTheNewest || base.version().isAtLeast(newest()));
  }

  @Override
  public boolean isAwaited() {
    long now = shard.now();
    return queue.stream().anyMatch(pending -> pending.waiting.isAwaited(now));
  }

  @Override
  public boolean isSlow() {
    return turn != null && turnIsForScripts;
  }

  @Override
  public void onDecided(Draft draft) {
    if (draft.bases().getFirst().nowMillis() != 0) {
      home.habits.noteInTime();
    }
    long latest = 0;
    for (Pending pending : drafted) {
      latest = Math.max(latest, pending.arrival);
    }
    confirmations.onDecided(latest, draft.items().getFirst().version());
    pauses = 0;
    takeTurn(0);
  }

  @Override
  public void onDropped(Draft draft) {
    pause();
  }

  @Override
  public void onRefused(Draft draft, Reason reason) {
    drafted.forEach(each -> decline(each, reason));
    pause();
  }

  @Override
  public void onObjection(Draft draft, List<ChainMessage.Known> known, Time time) {
    ChainMessage.Base base = draft.bases().getFirst();
    home.switchWith(key); // What a second knows is a bar only once no round can add to it (S14).
    for (Pending pending : drafted) {
      if (home.log().isSwitched()) {
        pending.bar.hearSecond(known.getFirst());
      }
      Objects.requireNonNull(clock).hear(pending, base, time, shard.now());
    }
    pause();
  }

  private void pause() {
    endTurn();
    shard.loop().schedule(pauseNanos(pauses++), () -> takeTurn(0));
  }

  static long pauseNanos(int earlierPauses) {
    return LEAST_PAUSE_NANOS << Math.min(earlierPauses, MOST_DOUBLINGS);
  }

  /** {@code answerBytes} is the room that its last try lacked for long answers. */
  private void takeTurn(long answerBytes) {
    endTurn();
    if (queue.isEmpty() || !home.parks(key, () -> queueUp(answerBytes))) {
      queueUp(answerBytes);
    }
  }

  private void queueUp(long answerBytes) {
    if (queue.isEmpty()) {
      home.unwatch(key, this);
      return;
    }
    Entry held = store.get(partition.id, key);
    long valueBytes = held == null ? 0 : Math.max(0, held.valueBytes());
    boolean isConfirmed = false;
    for (Pending pending : queue) {
      valueBytes += Commands.bytes(pending.request().commands());
      isConfirmed |= Pending.hasBirth(pending.request());
    }
    turnIsForScripts = hasScripts();
    bookedBytes = answerBytes;
    long bytes = Math.min(valueBytes, Limits.MAX_CHANGED_VALUE_BYTES) + answerBytes;
    turn = home.lanes.take(bytes, turnIsForScripts, isConfirmed, this::next);
  }

  private void endTurn() {
    home.lanes.repay(lentBytes);
    lentBytes = 0;
    if (turn != null) {
      turn.end();
      turn = null;
    }
  }

  private boolean hasScripts() {
    for (Pending pending : queue) {
      if (Commands.haveScript(pending.request().commands())) {
        return true;
      }
    }
    return false;
  }

  private void next() {
    dismissTheHopeless();
    if (queue.isEmpty() || (!turnIsForScripts && hasScripts())) {
      takeTurn(0);
      return;
    }
    premises = Premises.of(home);
    // Only requests from before the base was taken are sure to find every write that preceded them.
    List<Pending> batch = nextBatch();
    pastRounds = null;
    for (Pending pending : batch) {
      if (pending.wasReadFirst()) {
        PastRounds.load(
            partition,
            key,
            past -> {
              pastRounds = past;
              takeBase(batch);
            });
        return;
      }
    }
    takeBase(batch);
  }

  /** Those at the front that need no further word, or else the first that will soon have it. */
  private List<Pending> nextBatch() {
    if (pauses > 0 || queue.getFirst().asked == null) {
      return List.copyOf(queue);
    }
    confirmations.observe(Premises.of(home), newest());
    List<Pending> front = new ArrayList<>();
    long latest = 0;
    for (Pending pending : queue) {
      if (!confirmations.counts(pending.asked, latest) || !pending.waiting.hasBeenAsked()) {
        break;
      } else if (!pending.waiting.isConfirmed()) {
        return front.isEmpty() ? List.of(pending) : front;
      }
      front.add(pending);
      latest = Math.max(latest, pending.arrival);
    }
    return front.isEmpty() ? List.copyOf(queue) : front;
  }

  private void takeBase(List<Pending> batch) {
    var taker =
        new Bases.Taker() {
          @Override
          public void take(PageReader.Base base) {
            begin(batch, base);
          }

          @Override
          public PageReader reader() {
            pages = pages == null ? new PageReader(partition, key, View.ACCEPTED) : pages;
            return pages;
          }

          @Override
          public List<Command> commands() {
            return commandsOf(batch);
          }

          @Override
          public void takeUnread(Entry held) {
            batch.forEach(Drafter.this::sendBack);
            pause();
          }

          @Override
          public void unreadable() {
            batch.forEach(each -> decline(each, Reason.ABSTAINS));
            pause();
          }
        };
    Bases.take(home, key, true, taker);
  }

  private void dismissTheHopeless() {
    for (Pending pending : List.copyOf(queue)) {
      Reason obstacle = pending.obstacle(home, List.of(key));
      if (obstacle != null) {
        decline(pending, obstacle);
      } else if (pending.request().isDoubtCheck()
          || (pauses >= MOST_DOUBLINGS && pending.mayBeReleased(home))) {
        decline(pending, Reason.ABSTAINS);
      }
    }
  }

  private void begin(List<Pending> batch, PageReader.Base read) {
    Item base = read.item();
    if (!isCurrent()) {
      pause();
      return;
    }
    confirmations.observe(Premises.of(home), base.version());
    clock = new DraftTime(home, batch);
    var run = new Run(read, clock, partition);
    Version reserved = partition.reservations.above(key, store.get(partition.id, key));
    Set<Long> coordinators = new HashSet<>(2);
    List<Pending> fit = new ArrayList<>();
    for (Pending pending : batch) {
      if (!isNew(pending, base.version())) {
        continue;
      }
      if (pending.bar.isPastOwn(base.version(), reserved)) {
        if (coordinators.add(pending.request().coordinator())) {
          fit.add(pending);
        }
      } else if (pauses >= MOST_DOUBLINGS && pending.request().isUnread()) {
        sendBack(pending); // The plain write has probably failed, and a read says so.
      }
    }
    if (Commands.mayTakeLong(commandsOf(fit), read.content())) {
      shard.loop().compute(() -> applyFrom(0, fit, run));
    } else {
      applyFrom(0, fit, run);
    }
  }

  /** Ends a request that has been applied, or may have been (S6). */
  private boolean isNew(Pending pending, Version base) {
    if (!queue.contains(pending)) {
      return false;
    }
    Request.Change request = pending.request();
    var eras = partition.state.eras();
    // A request that was read first always raises the version.
    LongSupplier birth =
        () ->
            !pending.wasReadFirst()
                ? request.mark().step()
                : request.mark().isAtLeast(base)
                    ? home.log().position() + 1
                    : home.log().birthAfter(key, request.mark());
    if (pending.isAnsweredBy(home, birth)) {
      queue.remove(pending);
      return false;
    }
    boolean isNew = pending.isKnownNew;
    if (pending.wasReadFirst()) {
      KeptAnswers given = pastRounds == null ? null : pastRounds.answersTo(request, eras);
      if (given != null && home.log().isSwitched()) {
        queue.remove(pending);
        pending.waiting.answer(given);
        return false;
      } else if (given != null) {
        home.switchWith(key); // Only the switch shows that two disks have the round's result.
        return false;
      }
      isNew &=
          pastRounds != null && !pastRounds.mayHaveApplied(request) && eras.admits(request.era());
    } else {
      isNew &= !pending.predatesALoss(eras);
    }
    if (!isNew || (base.equals(Version.ABSENT) && !eras.hasSettledItsPurges())) {
      sendBack(pending);
      return false;
    }
    return !pending.awaitsItsBirth(home);
  }

  private static List<Command> commandsOf(List<Pending> batch) {
    List<Command> commands = new ArrayList<>(1);
    batch.forEach(each -> commands.addAll(each.request().commands()));
    return commands;
  }

  private void applyFrom(int first, List<Pending> batch, Run run) {
    try {
      applyEach(first, batch, run);
    } catch (PagesMissing missing) {
      Consumer<Boolean> again =
          readable -> {
            if (!readable) {
              batch.forEach(each -> decline(each, Reason.ABSTAINS));
            }
            shard.loop().execute(this::next);
          };
      Objects.requireNonNull(pages).onMissing(missing, again);
    }
  }

  private void applyEach(int first, List<Pending> batch, Run run) {
    for (int place = first; place < batch.size() && !run.isFull(); place++) {
      Pending pending = batch.get(place);
      List<Command> commands = pending.request().commands();
      boolean isTimed = run.needsTheTime(commands);
      long nowMillis = pending.nowMillis(run.clock, isTimed);
      Verdict verdict =
          run.clock.judge(pending, commands, nowMillis, at -> run.isInDoubtFor(commands, at));
      if (verdict == Verdict.ASK_PEERS) {
        partition.time.askPeers();
      } else if (verdict == Verdict.TRY_ANOTHER_PAIR) {
        decline(pending, Reason.ABSTAINS);
      } else if (Commands.haveScript(commands) && run.mayRunScripts()) {
        int following = place + 1;
        Consumer<Commands.Applied> resume =
            applied -> {
              run.add(pending, applied, isTimed);
              applyFrom(following, batch, run);
            };
        shard.settings().interpreter().run(run.jobFor(commands, nowMillis), shard.loop(), resume);
        return;
      } else {
        run.add(pending, run.apply(commands, nowMillis), isTimed);
      }
    }
    ask(run);
  }

  private void ask(Run run) {
    pages = null;
    if (run.steps.isEmpty() || !isCurrent()) {
      pause();
      return;
    }
    if (!findsRoom(run)) {
      return;
    }
    long birth = home.log().position() + 1;
    List<Waiting> asked = new ArrayList<>();
    List<Question> questions = new ArrayList<>();
    var standing = new BitSet();
    long latest = 0;
    for (Run.Step step : run.steps) {
      Pending pending = step.pending();
      pending.bear(birth, partition.state.eras().admission());
      if (step.shown() == null
          && pending.waiting.hasBeenAsked()
          && confirmations.counts(pending.asked, latest)) {
        standing.set(asked.size());
      } else {
        pending.asked = confirmations.ask();
      }
      latest = Math.max(latest, pending.arrival);
      questions.add(new Question(asked.size(), step.shown()));
      asked.add(step.pending().waiting);
    }
    rollCall =
        new RollCall(shard.loop(), asked, home.habits.offerNanos(), yes -> onConfirmed(run, yes));
    rollCall.start(questions, standing);
    if (queue.size() > asked.size()) {
      rollCall.hurry();
    }
  }

  /** Until a request is confirmed, it can still be refused or put off. */
  private boolean findsRoom(Run run) {
    Reason refusal =
        Home.refusalFor(store.roomFor(partition.id, List.of(run.resultOf(run.steps.getLast()))));
    if (refusal != null) {
      run.steps.forEach(step -> decline(step.pending(), refusal));
      takeTurn(0);
      return false;
    }
    long shownBytes = 0;
    for (Run.Step step : run.steps) {
      shownBytes += step.shown() == null ? 0 : step.shown().length;
    }
    long lackingBytes = Math.max(0, shownBytes - bookedBytes);
    if (!home.lanes.lend(lackingBytes)) {
      takeTurn(shownBytes);
      return false;
    }
    lentBytes = lackingBytes;
    return true;
  }

  /** What follows a silent coordinator's request was worked out from its result, and goes again. */
  private void onConfirmed(Run run, BitSet confirmed) {
    rollCall = null;
    for (int i = confirmed.nextClearBit(0);
        i < run.steps.size();
        i = confirmed.nextClearBit(i + 1)) {
      Pending silent = run.steps.get(i).pending();
      if (queue.remove(silent)) {
        queue.add(silent);
      }
    }
    List<Run.Step> steps = run.steps.subList(0, confirmed.nextClearBit(0));
    if (steps.isEmpty()) {
      takeTurn(0);
      return;
    }
    List<Receipt> receipts = new ArrayList<>(steps.size());
    drafted = new ArrayList<>(steps.size());
    isTimed = false;
    for (Run.Step step : steps) {
      receipts.add(step.pending().receipt(step.kept()));
      drafted.add(step.pending());
      step.pending().noteDrafted(home);
      isTimed |= step.isTimed();
    }
    firstReceipt = receipts.getFirst();
    ChainMessage.Base base =
        run.baseOf(steps, pastRounds == null ? null : pastRounds.rank, shard.now());
    home.add(new Draft(this, List.of(base), List.of(run.resultOf(steps.getLast())), receipts));
  }

  /** An unread request's coordinator then reads the key, which says what is amiss (C12). */
  private void sendBack(Pending pending) {
    decline(pending, pending.request().isUnread() ? Reason.ABSTAINS : Reason.OLD_ERA);
  }

  private void decline(Pending pending, Reason reason) {
    if (queue.remove(pending)) {
      pending.decline(home, reason);
    }
  }

  private boolean isCurrent() {
    return Premises.of(home).equals(premises);
  }

  private Version newest() {
    return store.newestAccepted(partition.id, key);
  }
}
