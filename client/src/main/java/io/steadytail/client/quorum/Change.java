package io.steadytail.client.quorum;

import io.steadytail.client.Count;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.tail.Route;
import io.steadytail.client.tally.ReadTally;
import io.steadytail.core.ClusterVersion;
import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Answers;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.protocol.change.KeptAnswers;
import io.steadytail.protocol.change.Life;
import io.steadytail.protocol.change.Watch;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.quorum.Reply.Held;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Request.Want;
import io.steadytail.protocol.quorum.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One conditional request (C3). It reads the key, and {@link HandOver hands} the commands to a
 * replica, which proposes them. Those that nearly always change the key are handed over unread, and
 * read only if they are sent back (C12). The read answers commands that would change nothing, once
 * a replica has found that no failed write can still take effect (C16).
 */
public final class Change {
  /** Why a request is refused if a plain write outranks all that it could start from (C3). */
  public static final String HELD_UP = "an earlier write of the key may yet take effect";

  /**
   * The callers of one request. Its outcome answers the last {@link #commands}, or any earlier ones
   * that were {@linkplain #onProposing proposed}.
   */
  public interface Batch extends Outcome<List<Answer>> {
    /** Those of the callers who still wait. */
    List<Command> commands();

    /** Refuses the callers whose deadlines come before this, and before the request's own. */
    void refuseThoseDueBy(long nanos, String reason);

    /** Refuses the callers who have such a command. */
    void refuseThoseWith(Predicate<Command> unfit, String reason);

    /** The last {@link #commands} may be applied from now on, whoever leaves meanwhile. */
    void onProposing();

    /** Nothing that was proposed has been applied, or ever will be. */
    void onReleased();

    /** Whether every caller of the last {@link #commands} still waits. */
    @Override
    boolean isAwaited();

    /** In place of an outcome: a caller left, so the request was never confirmed and has ended. */
    void onVoided();
  }

  private final Context context;
  private final byte[] key;
  private final long coordinator;
  private final long number;
  private final boolean background;
  private final long deadlineNanos;
  private final Batch batch;
  private final KeptValues.Account kept;

  private @Nullable HandOver handOver;
  private Time time = Time.UNKNOWN;
  private int era;
  private List<Long> losses = List.of();
  private long beganNanos;

  /** The earliest settled time in the read's replies. If two gave one, it has surely come. */
  private long passedMillis = Long.MAX_VALUE;

  /** The caller sends no other request for the key under this id until this one has ended (C6). */
  public Change(
      Context context,
      byte[] key,
      long coordinator,
      long number,
      boolean background,
      long deadlineNanos,
      Batch batch) {
    this.context = context;
    this.key = key;
    this.coordinator = coordinator;
    this.number = number;
    this.background = background;
    this.deadlineNanos = deadlineNanos;
    this.batch = batch;
    kept = context.keptValues.new Account(background);
  }

  public void start() {
    beganNanos = context.loop.nowNanos();
    List<Command> commands = batch.commands();
    if (background || (!goesToAChain(commands) && isWorthReadingFor(commands))) {
      readFirst();
    } else {
      handOver(commands, Version.ABSENT, Request.Change.UNREAD);
    }
  }

  /** A slot's home needs no read, and only an unread request has room for its birth (S6). */
  private boolean goesToAChain(List<Command> commands) {
    return context.routes.clusterVersion() >= ClusterVersion.RELEASE_0_6
        && commands.stream().anyMatch(Commands::isWrite);
  }

  /** Only a read says whether a fixed time has passed, as any script may need to know. */
  private static boolean isWorthReadingFor(List<Command> commands) {
    boolean changes = false;
    for (Command command : commands) {
      if (command instanceof Command.IfUnchanged
          || command instanceof Command.Script
          || command.life().kind() == Life.Kind.AT) {
        return true;
      }
      changes |= command.usuallyChanges();
    }
    return !changes;
  }

  private void readFirst() {
    List<Command> commands = batch.commands();
    var reading = new Reading();
    Read.startToChange(
        context,
        key,
        Commands.readValue(commands),
        wantOf(commands),
        Commands.countFromNow(commands),
        (int) Commands.bytes(commands),
        background,
        deadlineNanos,
        reading,
        reading);
  }

  /** A watch that guards only reads asks for no more than a read does. */
  private static Want wantOf(List<Command> commands) {
    if (commands.stream()
        .allMatch(each -> each.onlyLooks() || each instanceof Command.IfUnchanged)) {
      return Want.VERSION;
    }
    return commands.stream().anyMatch(Command::mayGrow) ? Want.TO_WRITE : Want.TO_DELETE;
  }

  private void decideInTurn(Held mark) {
    List<Command> commands = batch.commands();
    if (!Commands.mayTakeLong(commands, mark.valueBytes())) {
      decide(mark, true);
    } else if (kept.growTo(mark.value() == null ? 0 : mark.value().length)) {
      int bytes = (int) Commands.bytes(commands);
      context.compute(
          new Pause(bytes, background, deadlineNanos, this::refuse), () -> decide(mark, true));
    } else if (mark.type() != ValueType.STRING && commands.stream().anyMatch(Commands::isWrite)) {
      decide(mark, false); // The trial could only have saved a round.
    } else {
      refuse(KeptValues.FULL);
    }
  }

  private void refuse(String reason) {
    kept.release();
    batch.failed(Failure.REFUSED, reason);
  }

  private void decide(Held mark, boolean tries) {
    kept.release();
    refuseTheHurried();
    if (!time.settled() && !onlyRestores(batch.commands())) {
      batch.refuseThoseWith(command -> mayHavePassed(command.life()), Time.DISPUTED);
    }
    List<Command> commands = commandsAsOfTheRead();
    var content = new Content(mark.value(), mark.valueBytes(), mark.expiresAtMillis(), mark.type());
    Predicate<Watch> unchanged =
        watch -> watch.isStill(mark.version(), content.exists(), mark.stamp().era(), losses);
    if (!tries || content.isOnlyInPages() || mayOutgrowAnArray(content, commands)) {
      handOver(commands, mark.version(), era);
    } else if (Commands.haveScript(commands)) {
      var job = Interpreter.Job.of(key, commands, content, time.knownMillis(), unchanged);
      Interpreter interpreter = context.settings.interpreter();
      interpreter.run(job, context.loop, tried -> conclude(commands, mark, tried));
    } else {
      conclude(commands, mark, tryOn(content, commands, unchanged));
    }
  }

  /** A trial on the array would refuse at its limit, which the replicas' pages don't have. */
  private boolean mayOutgrowAnArray(Content content, List<Command> commands) {
    return content.type() != ValueType.STRING
        && context.routes.clusterVersion() >= ClusterVersion.RELEASE_0_6
        && content.valueBytes() + Commands.bytes(commands) > Limits.MAX_CHANGED_VALUE_BYTES / 4;
  }

  /** Like a plain write, that stores its expiry whatever the time, and no answer depends on it. */
  private static boolean onlyRestores(List<Command> commands) {
    return commands.size() == 1 && commands.getFirst() instanceof Command.Restore;
  }

  private List<Command> commandsAsOfTheRead() {
    long surelyPassed = time.settled() ? passedMillis : 0;
    return batch.commands().stream().map(each -> Commands.asOf(surelyPassed, each)).toList();
  }

  private void conclude(List<Command> commands, Held mark, Commands.Applied tried) {
    if (tried.changes()) {
      handOver(commands, mark.version(), era);
    } else if (mustSettle(commands, tried.answers(), mark)) {
      settle(commands, mark.version(), Answers.returned(commands, tried.answers()));
    } else {
      batch.succeeded(tried.answers());
    }
  }

  /** A round ends the doubt too, and needs no answers kept. */
  private void settle(List<Command> commands, Version mark, List<Answer> answers) {
    if (kept.growTo(Commands.bytes(commands) + Answers.heldBytes(answers))) {
      var check = new DoubtCheck(commands, mark, answers);
      send(Request.Change.DOUBT_CHECK, mark, Request.Change.UNREAD, check);
    } else {
      handOver(commands, mark, era);
    }
  }

  /** No round starts from a value that is too large, and it outranks all that started earlier. */
  private static boolean mustSettle(List<Command> commands, List<Answer> answers, Held mark) {
    for (int i = 0; i < commands.size(); i++) {
      if (Commands.isWrite(commands.get(i)) && answers.get(i).status() == Answer.Status.SKIPPED) {
        return mark.type() != ValueType.STRING
            || mark.valueBytes() <= Limits.MAX_CHANGED_VALUE_BYTES;
      }
    }
    return false;
  }

  private void handOver(List<Command> commands, Version mark, int itsEra) {
    context.counters.add(Count.PROPOSALS);
    send(commands, mark, itsEra, new Proposal());
  }

  private void send(List<Command> commands, Version mark, int itsEra, Proposal proposal) {
    var request = new Request.Change(0, key, coordinator, number, mark, itsEra, commands, 0);
    handOver =
        new HandOver(context, request, background, beganNanos, deadlineNanos, proposal)
            .following(handOver);
    handOver.start(context.loop.nowNanos());
  }

  /** The request lasts until its last caller's deadline. In a queue, others would end uncertain. */
  private void refuseTheHurried() {
    long now = context.loop.nowNanos();
    Route route = context.routes.ofSlot(Slots.of(key), now);
    if (route != null && route.requests.arePressed(now)) {
      batch.refuseThoseDueBy(now + route.nanosFor(HandOver.STEPS, now), Entrance.OVERLOADED);
    }
  }

  private boolean hasPassed(Life life) {
    return life.kind() == Life.Kind.AT && time.settled() && life.millis() <= passedMillis;
  }

  private boolean mayHavePassed(Life life) {
    return life.kind() == Life.Kind.AT && !life.isOver() && life.millis() <= time.millis();
  }

  private Commands.Applied tryOn(
      Content content, List<Command> commands, Predicate<Watch> unchanged) {
    Commands.Applied tried = Commands.apply(commands, content, time.knownMillis(), unchanged);
    // A round that voided the request would still abort the watches of those who then go again.
    return tried.changes() ? Answers.fitting(commands, content, tried) : tried;
  }

  /** Only this has the value, so that it is dropped with the read. */
  private final class Reading implements Read.Listener, Outcome<@Nullable Found> {
    private @Nullable Held read;

    @Override
    public void succeeded(@Nullable Found found) {
      decideInTurn(Objects.requireNonNull(read));
    }

    @Override
    public void failed(Failure failure, String reason) {
      batch.failed(failure, reason);
    }

    @Override
    public void hear(Held reply, ReadTally tally, Time soFar) {
      if (reply.time().settled()) {
        passedMillis = Math.min(passedMillis, reply.time().millis());
      }
      if (tally.need() == ReadTally.Need.NOTHING) {
        read = tally.answer();
        time = soFar;
        era = tally.votes().lowestEra();
        losses = tally.votes().losses();
      }
    }

    @Override
    public boolean replacesTheValue() {
      return onlyRestores(batch.commands());
    }

    /** Whether a command finds the key must not rest on one clock, if one before it sets a time. */
    @Override
    public boolean rejectsTheTimes() {
      List<Command> commands = batch.commands();
      boolean inDoubt =
          commands.stream()
              .limit(Math.max(0, commands.size() - 1))
              .map(Command::life)
              .anyMatch(life -> mayHavePassed(life) && !hasPassed(life));
      if (inDoubt) {
        passedMillis = Long.MAX_VALUE;
      }
      return inDoubt;
    }
  }

  /** If it is sent back, the commands take a round after all, which ends the doubt. */
  private final class DoubtCheck extends Proposal {
    private final List<Command> commands;
    private final Version mark;
    private final List<Answer> answers;

    DoubtCheck(List<Command> commands, Version mark, List<Answer> answers) {
      this.commands = commands;
      this.mark = mark;
      this.answers = answers;
    }

    @Override
    public void failed(Failure failure, String reason) {
      kept.release();
      super.failed(failure, reason);
    }

    @Override
    public void succeeded(Optional<KeptAnswers> cleared) {
      kept.release();
      if (cleared.isPresent()) {
        batch.succeeded(answers);
      } else {
        handOver(commands, mark, era);
      }
    }
  }

  private class Proposal implements HandOver.Listener {
    private final List<byte[]> shown = new ArrayList<>();

    @Override
    public boolean isAwaited() {
      return batch.isAwaited();
    }

    @Override
    public List<Command> stillAwaited() {
      return commandsAsOfTheRead();
    }

    @Override
    public void onConfirming(byte @Nullable [] answers) {
      if (answers != null) {
        shown.add(answers);
      }
      batch.onProposing();
    }

    @Override
    public void onReleased() {
      batch.onReleased();
    }

    @Override
    public void failed(Failure failure, String reason) {
      if (failure == Failure.REFUSED && reason.equals(Outcome.GONE)) {
        batch.onVoided();
      } else {
        batch.failed(failure, reason);
      }
    }

    @Override
    public void succeeded(Optional<KeptAnswers> kept) {
      if (kept.isEmpty()) {
        readFirst();
        return;
      }
      List<Answer> answers = kept.get().recall(shown);
      if (answers == null) {
        context.counters.add(Count.UNCERTAIN);
        batch.failed(Failure.UNCERTAIN, "the answer was lost, and was too large for its receipt");
      } else {
        batch.succeeded(answers);
      }
    }
  }
}
