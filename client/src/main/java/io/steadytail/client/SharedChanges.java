package io.steadytail.client;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.Share.Needs;
import io.steadytail.client.quorum.Change;
import io.steadytail.client.quorum.Context;
import io.steadytail.core.Invariant;
import io.steadytail.core.Loop;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Answers;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one conditional request in flight for each key (C3). Callers who come meanwhile share the
 * next, in the order of their calls, so a hot key's rate is not bound by the time of a round.
 *
 * <p>Invariant: a caller shares only a request whose read starts after its own call. A caller that
 * is told "refused" has no confirmed command that can be applied, and never will.
 *
 * <p>No caller hears of a failure that another may have caused (C14). It goes again, within its own
 * deadline, in a smaller party.
 */
final class SharedChanges {
  private static final int MAX_WAITING = 16_384;
  private static final long MAX_WAITING_BYTES = 32 << 20;

  /** A larger caller has a request to itself, so that its value can travel in pieces. */
  private static final long SHARED_BYTES = 256 << 10;

  private final Context context;
  private final Loop loop;
  private final boolean background;
  private final Map<OwnKey, Line> lines = new HashMap<>();
  private long id;
  private long requests;
  private long parties;
  private int waiting;
  private long waitingBytes;

  SharedChanges(Context context, boolean background) {
    this.context = context;
    this.loop = context.loop();
    this.background = background;
  }

  void change(
      byte[] key, List<Command> commands, long deadlineNanos, Outcome<List<Answer>> outcome) {
    context.counters().add(Count.CONDITIONAL_WRITES);
    var own = new OwnKey(key);
    var caller = new Caller(Share.confined(commands), deadlineNanos, outcome);
    Line line = lines.get(own);
    if (line == null) {
      line = new Line(own);
      lines.put(own, line);
      line.run(new ArrayList<>(List.of(caller)));
    } else if (waiting >= MAX_WAITING || waitingBytes >= MAX_WAITING_BYTES) {
      context.counters().add(Count.REFUSED);
      outcome.failed(Failure.REFUSED, "too many conditional writes wait for hot keys");
    } else {
      line.add(caller);
    }
  }

  /** A key that has a request in flight, and the callers who wait for the next. */
  private final class Line {
    private final OwnKey key;
    private final SequencedSet<Caller> callers = new LinkedHashSet<>();
    private boolean inFlight;
    private boolean starting;

    Line(OwnKey key) {
      this.key = key;
    }

    void add(Caller caller) {
      callers.add(caller);
      waiting++;
      waitingBytes += caller.bytes;
      caller.watchDeadline(() -> remove(caller));
    }

    /** Gives callers of whom nothing was applied the next request, and lets nobody else join it. */
    void sendApart(List<Caller> party) {
      parties++;
      for (Caller caller : party.reversed()) {
        if (!caller.ended) {
          caller.stopWatching();
          caller.party = parties;
          caller.mayApply = false;
          add(caller);
          callers.addFirst(caller);
        }
      }
    }

    void onFlightEnded() {
      inFlight = false;
      if (!starting) {
        run(takeNext());
      }
    }

    /** A loop, since any number of requests in a row may fail within the call that starts them. */
    void run(List<Caller> first) {
      for (List<Caller> next = first; !next.isEmpty(); next = takeNext()) {
        inFlight = true;
        starting = true;
        try {
          new Flight(this, next).start();
        } finally {
          starting = false;
        }
        if (inFlight) {
          return;
        }
      }
      lines.remove(key);
    }

    private List<Caller> takeNext() {
      List<Caller> next = new ArrayList<>();
      int weight = 0;
      long bytes = 0;
      while (!callers.isEmpty()) {
        Caller caller = callers.getFirst();
        weight += Commands.weight(caller.commands);
        bytes += caller.bytes;
        if (!next.isEmpty()
            && (weight > Commands.MAX_WEIGHT
                || bytes > SHARED_BYTES
                || caller.party != next.getFirst().party)) {
          break;
        }
        next.add(caller);
        remove(caller);
      }
      return next;
    }

    private void remove(Caller caller) {
      if (callers.remove(caller)) {
        waiting--;
        waitingBytes -= caller.bytes;
      }
    }
  }

  /** One request. It runs to the last of its callers' deadlines. */
  private final class Flight implements Change.Batch {
    private final Line line;
    private final List<Caller> callers;

    /**
     * Who was in each form of the request that was confirmed. Callers only leave, so the count of
     * its commands tells a form from the others.
     */
    private final Map<Integer, List<Caller>> confirmed = new HashMap<>();

    private long deadlineNanos;

    Flight(Line line, List<Caller> callers) {
      this.line = line;
      this.callers = callers;
    }

    void start() {
      Caller last = callers.getFirst();
      for (Caller caller : callers) {
        last = caller.deadlineNanos - last.deadlineNanos >= 0 ? caller : last;
      }
      last.stopWatching();
      deadlineNanos = last.deadlineNanos;
      if (requests == 0) {
        id = loop.random().nextLong();
      }
      new Change(context, line.key.bytes(), id, ++requests, background, deadlineNanos, this)
          .start();
    }

    @Override
    public List<Command> commands() {
      callers.removeIf(Caller::hasLeft);
      return commandsOf(callers);
    }

    @Override
    public boolean isAwaited() {
      return callers.stream().noneMatch(Caller::hasLeft);
    }

    @Override
    public void refuseThoseDueBy(long nanos, String reason) {
      for (Caller caller : callers) {
        boolean early = caller.deadlineNanos - nanos < 0 && caller.deadlineNanos != deadlineNanos;
        if (early && !caller.ended) {
          caller.leave(reason);
        }
      }
    }

    @Override
    public void refuseThoseWith(Predicate<Command> unfit, String reason) {
      for (Caller caller : callers) {
        if (!caller.ended && caller.commands.stream().anyMatch(unfit)) {
          caller.leave(reason);
        }
      }
    }

    @Override
    public void onVoided() {
      if (commands().isEmpty()) {
        line.onFlightEnded();
      } else {
        start();
      }
    }

    @Override
    public void onProposing() {
      callers.forEach(caller -> caller.mayApply = true);
      confirmed.put(
          callers.stream().mapToInt(caller -> caller.commands.size()).sum(), List.copyOf(callers));
    }

    @Override
    public void onReleased() {
      callers.forEach(caller -> caller.mayApply = false);
      confirmed.clear();
    }

    @Override
    public void succeeded(List<Answer> answers) {
      List<Caller> answered = confirmed.getOrDefault(answers.size(), callers);
      if (answered.size() > 1 && Answers.areVoided(answers)) {
        // By halves, since a round for each of hundreds would outlast their deadlines.
        int half = answered.size() / 2;
        line.sendApart(answered.subList(half, answered.size()));
        line.sendApart(answered.subList(0, half));
      } else {
        shareOut(answered, answers);
      }
      line.onFlightEnded();
    }

    private void shareOut(List<Caller> answered, List<Answer> answers) {
      List<Caller> again = new ArrayList<>();
      int from = 0;
      for (Caller caller : answered) {
        List<Answer> own = answers.subList(from, from + caller.commands.size());
        from += own.size();
        if (answered.size() > 1 && Share.lostAScript(own)) {
          again.add(caller);
        } else {
          caller.end(() -> caller.outcome.succeeded(own));
        }
      }
      Invariant.check(from == answers.size(), "each answer has its caller");
      again.reversed().forEach(caller -> line.sendApart(List.of(caller)));
    }

    /** A refusal holds only for those who need all that the request did. */
    @Override
    public void failed(Failure failure, String reason) {
      Needs ofAll = Needs.of(commandsOf(callers));
      Map<Needs, List<Caller>> again = new LinkedHashMap<>();
      for (Caller caller : callers) {
        Needs own = Needs.of(caller.commands);
        boolean hasTime = caller.deadlineNanos - loop.nowNanos() > 0;
        if (failure == Failure.REFUSED && hasTime && !own.equals(ofAll)) {
          again.computeIfAbsent(own, unused -> new ArrayList<>()).add(caller);
        } else {
          caller.end(() -> caller.outcome.failed(failure, reason));
        }
      }
      again.values().forEach(line::sendApart);
      line.onFlightEnded();
    }
  }

  private static List<Command> commandsOf(List<Caller> callers) {
    return callers.stream().flatMap(caller -> caller.commands.stream()).toList();
  }

  private final class Caller {
    final List<Command> commands;
    final long bytes;
    final long deadlineNanos;
    final Outcome<List<Answer>> outcome;
    boolean mayApply;

    /** It shares only with callers of the same number, which is zero at first. */
    long party;

    boolean ended;
    private Loop.@Nullable Timer timer;

    Caller(List<Command> commands, long deadlineNanos, Outcome<List<Answer>> outcome) {
      this.commands = commands;
      this.deadlineNanos = deadlineNanos;
      this.outcome = outcome;
      bytes = Commands.bytes(commands);
    }

    void watchDeadline(Runnable onLeaving) {
      timer =
          loop.schedule(
              Math.max(0, deadlineNanos - loop.nowNanos()),
              () -> {
                onLeaving.run();
                leave("the deadline passed while it waited on a hot key");
              });
    }

    void stopWatching() {
      if (timer != null) {
        timer.cancel();
      }
    }

    boolean hasLeft() {
      if (!ended && !outcome.isAwaited()) {
        leave("its client had closed the connection");
      }
      return ended;
    }

    /** Each has its own task, so that no caller's mistake reaches another. */
    void end(Runnable tell) {
      if (!ended) {
        ended = true;
        stopWatching();
        loop.execute(tell);
      }
    }

    private void leave(String reason) {
      Failure failure = mayApply ? Failure.UNCERTAIN : Failure.REFUSED;
      context.counters().add(mayApply ? Count.UNCERTAIN : Count.REFUSED);
      end(() -> outcome.failed(failure, reason));
    }
  }
}
