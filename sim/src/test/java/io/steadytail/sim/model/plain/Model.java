package io.steadytail.sim.model.plain;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One random schedule of rules R1 to R9, for one key on three replicas and a newcomer. It shares no
 * logic with the product and is thousands of times quicker than the simulator, so a new rule is
 * tried here first.
 *
 * <p>It leaves out Raft, seals, leases, lapses, conditional writes, the engine and overload. Its
 * fence is a vector of starts, and its reads carry the copy that they write back.
 */
final class Model {
  private static final int FIRST_CLIENT = 4;
  private static final int LAST_READER = 7;

  enum Verdict {
    RIGHT,
    WRONG_ANSWER,
    /** Long after the last fault, a member is still behind or a read fails. */
    STUCK
  }

  final Schedule schedule;
  final Move move = new Move(this);

  private final Set<Fault> faults = EnumSet.noneOf(Fault.class);
  private final Flaw flaw;
  private final StringBuilder trace;
  private final List<Replica> replicas;
  private final List<Operation> operations = new ArrayList<>();
  private final int thinkTime;
  private final int storePercent;
  private final int givingUpPercent;
  private final int aimPercent;
  private int aimedStrikes;

  /** The one replica whose disk is lost, until it has caught up. */
  private Replica lost;

  private Model(long seed, Set<Fault> allowed, Flaw flaw, StringBuilder trace) {
    this.flaw = flaw;
    this.trace = trace;
    schedule = new Schedule(seed);
    // Many kinds of fault at once hide each other, so each schedule leaves some out.
    allowed.stream()
        .sorted()
        .filter(_ -> allowed.size() <= 3 || !schedule.oneIn(3))
        .forEach(faults::add);
    thinkTime = schedule.oneOf(5, schedule.horizon / 8, schedule.horizon / 3);
    storePercent = schedule.oneOf(40, 60, 90);
    givingUpPercent = schedule.oneOf(10, 10, 50);
    aimPercent = schedule.oneOf(4, 10, 30);
    aimedStrikes = schedule.below(3);
    replicas = Phase.HOLDERS.stream().map(id -> new Replica(id, this)).toList();
  }

  static Verdict judge(long seed, Set<Fault> faults, Flaw flaw) {
    return new Model(seed, faults, flaw, null).run();
  }

  static String trace(long seed, Set<Fault> faults, Flaw flaw) {
    StringBuilder trace = new StringBuilder("seed " + seed + "\n");
    Verdict verdict = new Model(seed, faults, flaw, trace).run();
    return trace.append(verdict).toString();
  }

  boolean has(Fault fault) {
    return faults.contains(fault);
  }

  boolean has(Flaw wanted) {
    return flaw == wanted;
  }

  Replica replica(int id) {
    return replicas.get(id);
  }

  boolean sendsAStore() {
    return schedule.isCalm() || schedule.percent(storePercent);
  }

  boolean givesUp() {
    return !schedule.isCalm() && schedule.percent(givingUpPercent);
  }

  void tell(int from, int to, Phase phase, Consumer<Replica> message) {
    schedule.send(
        from,
        to,
        () -> {
          if (replica(to).hears(phase)) {
            message.accept(replica(to));
          }
        });
  }

  /** The request runs at the replica, and returns null to send no reply. */
  <T> void call(int from, int to, Phase phase, Function<Replica, T> request, Consumer<T> onReply) {
    tell(
        from,
        to,
        phase,
        replica -> {
          T reply = request.apply(replica);
          if (reply != null) {
            schedule.send(to, from, () -> onReply.accept(reply));
          }
        });
  }

  /** Aims a few faults at the moments after a replica has done something that others rely on. */
  void perhapsStrikeSoon(Replica replica) {
    if (aimedStrikes > 0 && !schedule.isCalm() && schedule.percent(aimPercent)) {
      aimedStrikes--;
      schedule.after(schedule.below(12), () -> strike(replica));
    }
  }

  void endLoss(Replica replica) {
    lost = lost == replica ? null : lost;
  }

  @SuppressWarnings("AnnotateFormatMethod")
  void note(String format, Object... arguments) {
    if (trace != null) {
      trace.append(schedule.now()).append(": ").append(format.formatted(arguments)).append('\n');
    }
  }

  private Verdict run() {
    int horizon = schedule.horizon;
    planCuts();
    planBackground();
    for (int i = schedule.oneOf(1, 2); i >= 0; i--) {
      int client = FIRST_CLIENT + i;
      schedule.after(
          schedule.below(thinkTime), () -> act(client, Phase.BEFORE, 1 + schedule.below(4)));
    }
    int span = schedule.oneOf(horizon, horizon / 3);
    int from = schedule.below(horizon - span + 1);
    for (int i = schedule.below(4); i >= 0; i--) {
      schedule.after(
          from + schedule.below(span),
          () -> strike(replica(schedule.below(move.phase() == Phase.BEFORE ? 3 : 4))));
    }
    schedule.after(horizon + 800, () -> act(LAST_READER, Phase.BEFORE, 3));
    schedule.runUntil(horizon + 2000);

    if (!Order.exists(operations)) {
      return Verdict.WRONG_ANSWER;
    }
    boolean hasHealed =
        move.phase() != Phase.SWAPPED
            && move.phase().members().stream().allMatch(id -> replica(id).catchUp.isWhole());
    return hasHealed && operations.getLast().succeeded ? Verdict.RIGHT : Verdict.STUCK;
  }

  private void planCuts() {
    int horizon = schedule.horizon;
    for (int i = schedule.below(5); i > 0; i--) {
      int to = schedule.oneIn(4) ? Schedule.EVERYONE : schedule.below(LAST_READER);
      int start = schedule.oneOf(0, schedule.below(horizon));
      schedule.cut(schedule.below(LAST_READER), to, start, schedule.below(horizon));
    }
    if (has(Fault.MOVES) && schedule.oneIn(2)) {
      int unaware = schedule.below(3);
      schedule.cut(Phase.NEWCOMER, unaware, 0, schedule.below(horizon));
      schedule.cut(Move.HOST, unaware, 0, horizon);
    }
    if (has(Fault.PURGE) && schedule.oneIn(2)) {
      schedule.cut(Purger.HOST, schedule.below(3), 0, schedule.below(horizon));
    }
  }

  private void planBackground() {
    int horizon = schedule.horizon;
    for (int i = schedule.oneOf(0, 3, 12, 30); i > 0; i--) {
      schedule.after(schedule.below(horizon), replica(schedule.below(4)).catchUp::repair);
    }
    for (int i = schedule.below(5); i > 0; i--) {
      schedule.after(schedule.below(horizon), replica(schedule.below(3))::storeAnotherKey);
    }
    if (has(Fault.PURGE)) {
      schedule.after(10, new Purger(this)::tick);
    }
    if (has(Fault.MOVES)) {
      schedule.after(schedule.below(horizon / 2), move::begin);
      for (int i = 0; i < 4; i++) {
        schedule.after(horizon + 110 + 150 * i, move::remind);
      }
    }
  }

  private void act(int client, Phase known, int left) {
    if (left == 0 || (client != LAST_READER && schedule.isCalm())) {
      return;
    }
    Phase phase = schedule.oneIn(3) ? move.phase() : known;
    boolean deletes = schedule.percent(has(Fault.PURGE) ? 45 : 12);
    Operation next =
        client != LAST_READER && schedule.percent(55)
            ? new Write(this, client, phase, operations.size() + 1, deletes)
            : new Read(this, client, phase);
    note("%s begins", next);
    operations.add(next);
    int pause = 1 + (client == LAST_READER ? 0 : schedule.below(thinkTime));
    next.begin(() -> schedule.after(pause, () -> act(client, next.phase, left - 1)));
  }

  private void strike(Replica replica) {
    List<Fault> kinds = faults.stream().filter(Fault::stopsANode).toList();
    if (kinds.isEmpty()) {
      return;
    }
    Fault fault = kinds.get(schedule.below(kinds.size()));
    if (fault == Fault.CRASH) {
      (schedule.oneIn(4) ? replicas : List.of(replica)).forEach(each -> each.suffer(fault));
    } else if (lost == null || lost == replica) {
      lost = replica;
      replica.suffer(fault);
    }
  }
}
