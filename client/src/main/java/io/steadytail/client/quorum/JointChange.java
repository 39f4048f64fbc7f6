package io.steadytail.client.quorum;

import io.steadytail.client.Count;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.KeptAnswers;
import io.steadytail.protocol.quorum.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Hands a request on several keys to their slot's home. No read goes before it. */
final class JointChange implements HandOver.Listener {
  private final Context context;
  private final Request.Change request;
  private final boolean background;
  private final long beganNanos;
  private final long deadlineNanos;
  private final Outcome<List<Answer>> outcome;
  private final List<byte[]> shown = new ArrayList<>();
  private @Nullable HandOver handOver;

  private JointChange(
      Context context,
      Request.Change request,
      boolean background,
      long deadlineNanos,
      Outcome<List<Answer>> outcome) {
    this.context = context;
    this.request = request;
    this.background = background;
    this.beganNanos = context.loop.nowNanos();
    this.deadlineNanos = deadlineNanos;
    this.outcome = outcome;
  }

  static void start(
      Context context,
      Request.Change request,
      boolean background,
      long deadlineNanos,
      Outcome<List<Answer>> outcome) {
    new JointChange(context, request, background, deadlineNanos, outcome).send();
  }

  private void send() {
    context.counters.add(Count.PROPOSALS);
    handOver =
        new HandOver(context, request, background, beganNanos, deadlineNanos, this)
            .following(handOver);
    handOver.start(context.loop.nowNanos());
  }

  @Override
  public boolean isAwaited() {
    return outcome.isAwaited();
  }

  @Override
  public List<Command> stillAwaited() {
    return List.of();
  }

  @Override
  public void onConfirming(byte @Nullable [] answers) {
    if (answers != null) {
      shown.add(answers);
    }
  }

  @Override
  public void onReleased() {
    shown.clear();
  }

  @Override
  public void waited(String account) {
    outcome.waited(account);
  }

  @Override
  public void succeeded(Optional<KeptAnswers> kept) {
    if (kept.isEmpty()) {
      send(); // It was handed back.
      return;
    }
    List<Answer> answers = kept.get().recall(shown);
    if (answers == null) {
      context.counters.add(Count.UNCERTAIN);
      outcome.failed(Failure.UNCERTAIN, "the answer was lost, and was too large for its receipt");
    } else {
      outcome.succeeded(answers);
    }
  }

  @Override
  public void failed(Failure failure, String reason) {
    outcome.failed(failure, reason);
  }
}
