package io.steadytail.replica.chain;

import io.steadytail.core.Version;
import io.steadytail.engine.Entry;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Commands.Applied;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.protocol.change.Transactions;
import io.steadytail.protocol.collection.PagesMissing;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Time;
import io.steadytail.replica.chain.DraftTime.Verdict;
import io.steadytail.replica.change.Lane;
import io.steadytail.replica.change.Question;
import io.steadytail.replica.change.RollCall;
import io.steadytail.replica.change.Waiting;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.ChainEntry;
import io.steadytail.replica.peer.ChainMessage;
import io.steadytail.replica.peer.Receipt;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes one draft of transactions whose keys the {@link Lineup} has given it, and then returns the
 * keys. It keeps the invariant of a {@link Drafter} for each of them.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each wraps a whole key.
final class JointDrafter implements Author {
  private static final int MOST_TRANSACTIONS = 256;

  /** Each finds all the further keys whose names don't depend on each other's values. */
  private static final int MOST_TRIALS = 64;

  /** A key that is seldom written loses one draft now and then, and needs no right of way. */
  private static final int LOSSES_UNTIL_RIGHT_OF_WAY = 2;

  private static final int MOST_AWAITED = 64;

  private final Home home;
  private final Lineup lineup;
  private final Partition partition;
  private final ShardContext shard;
  private final List<JointRequest> batch = new ArrayList<>();
  private final Set<ByteBuffer> keys = new LinkedHashSet<>();
  private final Set<JointRequest.Id> ids = new HashSet<>();
  private @Nullable Premises premises;
  private @Nullable RollCall rollCall;
  private List<JointRequest> drafted = List.of();
  private @Nullable DraftTime clock;

  /** Its share of what the shard may draft at once (C15). */
  private Lane.@Nullable Turn turn;

  private long lentBytes;
  private boolean hasScripts;

  JointDrafter(Home home, Lineup lineup) {
    this.home = home;
    this.lineup = lineup;
    this.partition = home.partition;
    this.shard = partition.shard;
  }

  /** Before it starts. Two copies of a request never share a draft. */
  boolean admit(JointRequest transaction) {
    boolean isFull =
        batch.size() == MOST_TRANSACTIONS
            || (!batch.isEmpty()
                && keys.size() + transaction.keys().size() > Transactions.MAX_KEYS);
    if (isFull || !ids.add(transaction.id())) {
      return false;
    }
    transaction.isDealt = true;
    batch.add(transaction);
    keys.addAll(transaction.keys());
    return true;
  }

  void start() {
    keys.forEach(key -> home.watch(key.array(), this));
    long bytes = 0;
    for (ByteBuffer key : keys) {
      Entry held = shard.store().get(partition.id, key.array());
      bytes += held == null ? 0 : Math.max(0, held.valueBytes());
    }
    boolean isConfirmed = false;
    for (JointRequest transaction : batch) {
      bytes += Commands.bytes(transaction.commands());
      hasScripts |= Commands.haveScript(transaction.commands());
      isConfirmed |= Pending.hasBirth(transaction.pending.request());
    }
    turn =
        home.lanes.take(Math.min(bytes, ChainEntry.MAX_BYTES), hasScripts, isConfirmed, this::run);
  }

  boolean isQueued() {
    return turn != null && turn.isQueued();
  }

  private void run() {
    run(batch.stream().anyMatch(each -> Transactions.needsWholeValues(each.commands())));
  }

  private void run(boolean readsWhole) {
    premises = Premises.of(home);
    clock = new DraftTime(home, batch.stream().map(each -> each.pending).toList());
    applyFrom(0, new JointRun(partition, clock, readsWhole));
  }

  /** Another transaction waits for its keys. */
  void hurry() {
    if (rollCall != null) {
      rollCall.hurry();
    }
  }

  @Override
  public void onNamed(ChainEntry entry) {
    premises = null;
  }

  @Override
  public void onSkipped() {
    premises = null;
  }

  /** S7: no version of any of its keys may have come between its base and the offer. */
  @Override
  public boolean stands(Draft draft) {
    long now = shard.now();
    return isCurrent()
        && drafted.stream().anyMatch(each -> each.pending.waiting.isAwaited(now))
        && draft.bases().stream()
            .allMatch(
                base ->
                    base.version()
                        .isAtLeast(shard.store().newestAccepted(partition.id, base.key())));
  }

  @Override
  public boolean isAwaited() {
    long now = shard.now();
    return batch.stream().anyMatch(each -> lineup.has(each) && each.pending.waiting.isAwaited(now));
  }

  @Override
  public boolean isSlow() {
    return hasScripts;
  }

  @Override
  public void onDecided(Draft draft) {
    if (draft.bases().stream().anyMatch(base -> base.nowMillis() != 0)) {
      home.habits.noteInTime();
    }
    end();
  }

  @Override
  public void onDropped(Draft draft) {
    lose(draft);
  }

  @Override
  public void onRefused(Draft draft, Reason reason) {
    drafted.forEach(each -> lineup.decline(each, reason));
    end();
  }

  @Override
  public void onObjection(Draft draft, List<ChainMessage.Known> known, Time time) {
    home.switchWith(draft.keys().getFirst());
    for (JointRequest transaction : drafted) {
      for (int i = 0; i < known.size(); i++) {
        var key = ByteBuffer.wrap(draft.bases().get(i).key());
        // Until the switch, a round may have given the next version another value (S14).
        if (transaction.keys().contains(key) && home.log().isSwitched()) {
          transaction.barOf(key).hearSecond(known.get(i));
        }
        Objects.requireNonNull(clock)
            .hear(transaction.pending, draft.bases().get(i), time, shard.now());
      }
    }
    lose(draft);
  }

  private void lose(Draft draft) {
    askForRightOfWay(draft.keys());
    pause();
  }

  /** With no keys, it only frees the writes that an earlier right of way has caught halfway. */
  private void askForRightOfWay(List<byte[]> overtaken) {
    List<JointRequest> losers =
        batch.stream()
            .filter(each -> lineup.has(each) && each.losses + 1 >= LOSSES_UNTIL_RIGHT_OF_WAY)
            .toList();
    List<Long> awaited =
        losers.stream().flatMap(this::awaitedBy).distinct().limit(MOST_AWAITED).toList();
    if (!awaited.isEmpty() || (!losers.isEmpty() && !overtaken.isEmpty())) {
      home.askForRightOfWay(overtaken, awaited);
    }
  }

  private Stream<Long> awaitedBy(JointRequest transaction) {
    return transaction.keys().stream()
        .flatMap(
            key ->
                transaction
                    .barOf(key)
                    .above(shard.store().newestAccepted(partition.id, key.array())))
        .map(Version::writer);
  }

  private void pause() {
    int losses = Integer.MAX_VALUE;
    for (JointRequest transaction : batch) {
      losses = Math.min(losses, transaction.losses++);
    }
    shard.loop().schedule(Drafter.pauseNanos(losses), () -> lineup.takeBack(batch));
    returnKeys();
  }

  private void end() {
    returnKeys();
    lineup.takeBack(batch);
  }

  private void returnKeys() {
    home.lanes.repay(lentBytes);
    Objects.requireNonNull(turn).end();
    keys.forEach(key -> home.unwatch(key.array(), this));
    lineup.release(this, keys);
  }

  private void applyFrom(int first, JointRun run) {
    orReadWhole(() -> applyEach(first, run));
  }

  /** For commands that need pages which they do not name, as a range does. */
  private void orReadWhole(Runnable step) {
    try {
      step.run();
    } catch (PagesMissing _) {
      shard.loop().execute(() -> run(true));
    }
  }

  /** A loop for those that need no wait, so that a long batch does not fill the stack. */
  private void applyEach(int first, JointRun run) {
    for (int place = first; place < batch.size() && !run.isFull() && isCurrent(); place++) {
      JointRequest transaction = batch.get(place);
      int again = place;
      if (!isLive(transaction)) {
        continue;
      } else if (!run.steps.isEmpty()
          && (run.loadedBytes() > ChainEntry.MAX_BYTES || run.lacksAValueFor(transaction))) {
        break;
      }
      var loading =
          new JointLoading(home, lineup, batch, transaction, run, () -> applyFrom(again, run));
      if (!loading.isDone()) {
        return;
      } else if (!lineup.has(transaction)
          || run.lacksAValueFor(transaction)
          || !mayRun(transaction, run)) {
        continue;
      }
      Applied foregone = loading.isOverLimit ? overLimit(transaction) : run.foregone(transaction);
      if (foregone != null) {
        if (!run.add(transaction, foregone)) {
          break;
        }
        continue;
      }
      Interpreter.Job job = run.jobFor(transaction, nowFor(transaction, run));
      if (Commands.haveScript(job.commands())) {
        shard.settings().interpreter().run(job, shard.loop(), ran -> goOn(again, run, ran));
        return;
      } else if (mayTakeLong(job)) {
        shard.loop().compute(() -> orReadWhole(() -> goOn(again, run, run.apply(job))));
        return;
      } else if (!run.add(transaction, run.apply(job))) {
        break;
      }
    }
    ask(run);
  }

  private static boolean mayTakeLong(Interpreter.Job job) {
    long bytes = job.bases().values().stream().mapToLong(Content::valueBytes).sum();
    return Commands.mayTakeLong(job.commands(), bytes);
  }

  private static Applied overLimit(JointRequest transaction) {
    return Transactions.overLimit(transaction.commands());
  }

  private void goOn(int place, JointRun run, Applied ran) {
    JointRequest transaction = batch.get(place);
    if (ran.missing().isEmpty()
        || ++transaction.trials > MOST_TRIALS
        || transaction.keys().size() + ran.missing().size() > Transactions.MAX_KEYS) {
      Applied applied = ran.missing().isEmpty() ? ran : overLimit(transaction);
      applyFrom(run.add(transaction, applied) ? place + 1 : batch.size(), run);
      return;
    }
    transaction.need(ran.missing());
    List<ByteBuffer> further = ran.missing().stream().filter(key -> !keys.contains(key)).toList();
    if (lineup.give(further, this)) {
      keys.addAll(further);
      further.forEach(key -> home.watch(key.array(), this));
      applyFrom(place, run);
    } else if (run.steps.isEmpty()) {
      end();
    } else {
      ask(run);
    }
  }

  private boolean isLive(JointRequest transaction) {
    if (!lineup.has(transaction)) {
      return false;
    }
    Pending pending = transaction.pending;
    Reason obstacle =
        pending.obstacle(home, transaction.keys().stream().map(ByteBuffer::array).toList());
    if (obstacle != null) {
      lineup.decline(transaction, obstacle);
    } else if (pending.isAnsweredBy(home, () -> pending.request().mark().step())) {
      lineup.remove(transaction);
    } else if (!pending.isKnownNew
        || pending.predatesALoss(partition.state.eras())
        || (transaction.losses >= Drafter.MOST_DOUBLINGS && pending.mayBeReleased(home))) {
      lineup.decline(transaction, Reason.ABSTAINS);
    }
    return lineup.has(transaction) && !pending.awaitsItsBirth(home);
  }

  private boolean mayRun(JointRequest transaction, JointRun run) {
    boolean isPastBars = true;
    for (ByteBuffer key : transaction.keys()) {
      if (!run.has(key)) {
        continue; // It is over the limit.
      }
      Version base = run.versionOf(key);
      if (base.equals(Version.ABSENT) && !partition.state.eras().hasSettledItsPurges()) {
        lineup.decline(transaction, Reason.ABSTAINS);
        return false;
      }
      Entry held = shard.store().get(partition.id, key.array());
      isPastBars &=
          transaction.barOf(key).isPastOwn(base, partition.reservations.above(key.array(), held));
    }
    Verdict verdict =
        run.clock.judge(
            transaction.pending,
            transaction.commands(),
            nowFor(transaction, run),
            at -> run.isInDoubtFor(transaction, at));
    if (verdict == Verdict.ASK_PEERS) {
      partition.time.askPeers();
    } else if (verdict == Verdict.TRY_ANOTHER_PAIR) {
      lineup.decline(transaction, Reason.ABSTAINS);
    }
    return verdict == Verdict.RUN && (isPastBars || transaction.onlyReads());
  }

  private static long nowFor(JointRequest transaction, JointRun run) {
    return transaction.pending.nowMillis(run.clock, run.needsTheTime(transaction));
  }

  private void ask(JointRun run) {
    if (run.steps.isEmpty() || !isCurrent()) {
      askForRightOfWay(List.of());
      pause();
      return;
    }
    // Once it is confirmed, a request that finds no room can only end uncertain.
    Reason refusal = Home.refusalFor(shard.store().roomFor(partition.id, run.itemsOf(run.steps)));
    if (refusal != null) {
      run.steps.forEach(step -> lineup.decline(step.transaction(), refusal));
      end();
      return;
    } else if (!home.lanes.lend(run.answerBytes())) {
      pause();
      return;
    }
    lentBytes = run.answerBytes();
    long birth = home.log().position() + 1;
    List<Waiting> asked = new ArrayList<>();
    List<Question> questions = new ArrayList<>();
    for (JointRun.Step step : run.steps) {
      Pending pending = step.transaction().pending;
      pending.bear(birth, partition.state.eras().admission());
      questions.add(new Question(asked.size(), step.shown()));
      asked.add(pending.waiting);
    }
    rollCall = new RollCall(shard.loop(), asked, 0, yes -> onConfirmed(run, yes));
    rollCall.start(questions);
    if (batch.size() > asked.size() || keys.stream().anyMatch(lineup::isAwaited)) {
      rollCall.hurry();
    }
  }

  /** What follows a silent coordinator's request was worked out from its result, and goes again. */
  private void onConfirmed(JointRun run, BitSet confirmed) {
    rollCall = null;
    for (int i = confirmed.nextClearBit(0);
        i < run.steps.size();
        i = confirmed.nextClearBit(i + 1)) {
      lineup.sendToTheBack(run.steps.get(i).transaction());
    }
    List<JointRun.Step> steps = run.steps.subList(0, confirmed.nextClearBit(0));
    if (steps.isEmpty()) {
      end();
      return;
    }
    drafted = steps.stream().map(JointRun.Step::transaction).toList();
    drafted.forEach(each -> each.pending.noteDrafted(home));
    List<Receipt> receipts =
        steps.stream().map(step -> step.transaction().pending.receipt(step.kept())).toList();
    home.add(run.draftOf(this, steps, receipts));
  }

  private boolean isCurrent() {
    return Premises.of(home).equals(premises);
  }
}
