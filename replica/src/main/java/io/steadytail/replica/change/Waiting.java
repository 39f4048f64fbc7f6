package io.steadytail.replica.change;

import io.steadytail.core.Loop;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.KeptAnswers;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Pending.Stage;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A request that a proposer holds, and all that is said to its coordinator. A coordinator that
 * hears nothing turns to another replica, whose rounds would outbid this one's. So it is told that
 * the request is in hand.
 */
public final class Waiting {
  /** A larger question travels on a stream, which doesn't lose it. */
  private static final int REPEATED_BYTES = 32 << 10;

  /** If it came unread, it keeps the mark of the first round that asks about it (C12). */
  private Request.Change request;

  /** How many rounds have gone on without its confirmation. */
  int misses;

  private final Link link;

  private final Loop loop;
  private final long ticket;
  private final long deadlineNanos;
  private final Runnable onEnd;
  private Supplier<@Nullable Stage> progress = () -> null;
  private Loop.@Nullable Timer timer;
  private long heldUntilNanos;
  private boolean withdrawn;
  private int questions;
  private boolean isConfirmed;
  private boolean wasEverConfirmed;
  private @Nullable Asked question;

  private record Asked(Reply.Pending message, Consumer<Boolean> answer) {}

  /** {@code onEnd} runs with its one final reply. */
  public Waiting(Loop loop, Link link, Request.Change request, long ticket, Runnable onEnd) {
    this.loop = loop;
    this.link = link;
    this.request = request;
    this.ticket = ticket;
    this.onEnd = onEnd;
    heldUntilNanos = loop.nowNanos();
    deadlineNanos = heldUntilNanos + request.budgetMicros() * 1000L;
  }

  public Request.Change request() {
    return request;
  }

  /** No other request at any replica has it, nearly surely. */
  public long ticket() {
    return ticket;
  }

  /** Its answers rest on a time that comes only then (S16). */
  public void holdUntil(long nanos) {
    heldUntilNanos = nanos - heldUntilNanos > 0 ? nanos : heldUntilNanos;
  }

  public void answer(KeptAnswers answers) {
    var changed = new Reply.Changed(request.id(), answers);
    long earlyNanos = heldUntilNanos - loop.nowNanos();
    if (earlyNanos > 0) {
      loop.schedule(earlyNanos, () -> end(changed));
    } else {
      end(changed);
    }
  }

  public boolean wasLeftOut() {
    return misses > 0;
  }

  public Link link() {
    return link;
  }

  /** Gives an unread request the mark that its coordinator is to confirm (C12). */
  public void mark(Version mark, int era) {
    request = request.withMark(mark, era);
  }

  /** Starts the reports. None is sent while {@code stage} gives null. */
  public void report(Supplier<@Nullable Stage> stage) {
    progress = stage;
    reportLater();
  }

  public boolean isAwaited(long now) {
    return !withdrawn && now - deadlineNanos < 0 && link.isUp();
  }

  /** Asks whether it may be proposed in this round (C3). */
  void ask(Question asked, Consumer<Boolean> answer) {
    isConfirmed = false;
    Reply.Pending message = note(Stage.ASKING, ++questions, asked.answers());
    question = new Asked(message, answer);
    link.send(message);
    reportLater();
  }

  /** Asks before any draft waits for the answer. */
  public void askAhead() {
    ask(new Question(0, null), _ -> {});
  }

  /** Whether its last question has been confirmed. */
  public boolean isConfirmed() {
    return isConfirmed;
  }

  public boolean wasEverConfirmed() {
    return wasEverConfirmed;
  }

  /** Whether its last question has been confirmed, or may still be. */
  public boolean hasBeenAsked() {
    return isConfirmed || question != null;
  }

  /** Takes over the wait for its last question. */
  void await(Consumer<Boolean> answer) {
    question = new Asked(Objects.requireNonNull(question).message(), answer);
  }

  /** The round goes on, so a confirmation that is still to come is void. */
  void stopAsking() {
    question = null;
  }

  public void confirm(int number) {
    if (number == questions) {
      answerQuestion(true);
    }
  }

  /** A round that has proposed it still answers it. */
  public void withdraw() {
    withdrawn = true;
    answerQuestion(false);
  }

  public void decline(Reason reason) {
    end(new Reply.Declined(request.id(), reason));
  }

  public void end(Reply reply) {
    stopReporting();
    onEnd.run();
    link.send(reply);
  }

  private void answerQuestion(boolean confirmed) {
    Asked asked = question;
    question = null;
    if (asked != null) {
      isConfirmed = confirmed;
      wasEverConfirmed |= confirmed;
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
