package io.steadytail.replica.change;

import io.steadytail.core.Loop;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Pending.Stage;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A request that a proposer holds, and all that is said to its coordinator. A coordinator that
 * hears nothing turns to another replica, whose rounds would outbid this one's. So it is told that
 * the request is in hand.
 */
final class Waiting {
  /** A larger question travels on a stream, which doesn't lose it. */
  private static final int REPEATED_BYTES = 32 << 10;

  /** If it came unread, it keeps the mark of the first round that asks about it (C12). */
  Request.Change request;

  /** How many rounds have gone on without its confirmation. */
  int misses;

  final Link link;

  private final Loop loop;
  private final long ticket;
  private final long deadlineNanos;
  private final Runnable onEnd;
  private Supplier<@Nullable Stage> progress = () -> null;
  private Loop.@Nullable Timer timer;
  private boolean withdrawn;
  private int questions;
  private @Nullable Question question;

  private record Question(Reply.Pending message, Consumer<Boolean> answer) {}

  /** {@code onEnd} runs with its one final reply. */
  Waiting(Loop loop, Link link, Request.Change request, long ticket, Runnable onEnd) {
    this.loop = loop;
    this.link = link;
    this.request = request;
    this.ticket = ticket;
    this.onEnd = onEnd;
    deadlineNanos = loop.nowNanos() + request.budgetMicros() * 1000L;
  }

  /** Starts the reports. None is sent while {@code stage} gives null. */
  void report(Supplier<@Nullable Stage> stage) {
    progress = stage;
    reportLater();
  }

  boolean isAwaited(long now) {
    return !withdrawn && now - deadlineNanos < 0 && link.isUp();
  }

  /** Asks whether it may be proposed in this round (C3). */
  void ask(Plan.Question asked, Consumer<Boolean> answer) {
    Reply.Pending message = note(Stage.ASKING, ++questions, asked.answers());
    question = new Question(message, answer);
    link.send(message);
    reportLater();
  }

  /** The round goes on, so a confirmation that is still to come is void. */
  void stopAsking() {
    question = null;
  }

  void confirm(int number) {
    if (number == questions) {
      answerQuestion(true);
    }
  }

  /** A round that has proposed it still answers it. */
  void withdraw() {
    withdrawn = true;
    answerQuestion(false);
  }

  void decline(Reason reason) {
    end(new Reply.Declined(request.id(), reason));
  }

  void end(Reply reply) {
    stopReporting();
    onEnd.run();
    link.send(reply);
  }

  private void answerQuestion(boolean confirmed) {
    Question asked = question;
    question = null;
    if (asked != null) {
      asked.answer().accept(confirmed);
    }
  }

  private void reportNow() {
    long now = loop.nowNanos();
    if (!isAwaited(now)) {
      answerQuestion(false);
      return;
    }
    Stage stage = progress.get();
    if (question != null && isWorthRepeating(question.message())) {
      link.send(question.message());
    } else if (stage != null) {
      link.send(note(stage, 0, null));
    }
    reportLater();
  }

  private Reply.Pending note(Stage stage, int number, byte @Nullable [] answers) {
    return new Reply.Pending(
        request.id(), ticket, stage, number, request.mark(), request.era(), answers);
  }

  private static boolean isWorthRepeating(Reply.Pending message) {
    return message.value() == null || message.value().length <= REPEATED_BYTES;
  }

  private void reportLater() {
    stopReporting();
    timer = loop.schedule(Reply.Pending.GAP_NANOS, this::reportNow);
  }

  private void stopReporting() {
    if (timer != null) {
      timer.cancel();
    }
  }
}
