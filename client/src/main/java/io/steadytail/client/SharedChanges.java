package io.steadytail.client;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.quorum.Change;
import io.steadytail.client.quorum.Context;
import io.steadytail.core.Loop;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Answer.Status;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one conditional request in flight for each key (C3). Callers who come meanwhile share the
 * next, in the order of their calls, so a hot key's rate is not bound by the time of a round.
 *
 * <p>Invariant: a caller shares only a request whose read starts after its own call. A caller that
 * is told "refused" has had none of its commands confirmed, and never will.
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
    var caller = new Caller(commands, deadlineNanos, outcome);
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

    void sendAlone(Caller caller) {
      if (!caller.ended) {
        caller.stopWatching();
        caller.goesAlone = true;
        caller.mayApply = false;
        add(caller);
        callers.addFirst(caller);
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
                || next.getFirst().goesAlone)) {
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
      return callers.stream().flatMap(caller -> caller.commands.stream()).toList();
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
    }

    @Override
    public void succeeded(List<Answer> answers) {
      if (callers.size() > 1
          && answers.stream().allMatch(one -> one.status() == Status.TOO_LARGE)) {
        // Nothing was applied, and each one's answers may fit in a message of their own.
        callers.reversed().forEach(line::sendAlone);
        line.onFlightEnded();
        return;
      }
      int from = 0;
      for (Caller caller : callers) {
        List<Answer> own = answers.subList(from, from + caller.commands.size());
        from += own.size();
        caller.end(() -> caller.outcome.succeeded(own));
      }
      line.onFlightEnded();
    }

    @Override
    public void failed(Failure failure, String reason) {
      callers.forEach(caller -> caller.end(() -> caller.outcome.failed(failure, reason)));
      line.onFlightEnded();
    }
  }

  private final class Caller {
    final List<Command> commands;
    final long bytes;
    final long deadlineNanos;
    final Outcome<List<Answer>> outcome;
    boolean mayApply;
    boolean goesAlone;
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
