package io.steadytail.client;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.core.Loop;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The callers who get one operation's outcome. It belongs to the one with the last deadline, and
 * the others each leave at their own. Run to the first, it would be doomed under overload, and so
 * would each next one.
 */
final class Sharers<T extends @Nullable Object> implements Outcome<T> {
  private final Loop loop;
  private final List<Caller<T>> callers;
  private final UnaryOperator<T> copy;
  private int first;
  private Loop.@Nullable Timer timer;

  record Caller<T extends @Nullable Object>(long deadlineNanos, Outcome<T> outcome) {}

  /** Of callers with equal deadlines, the later in the list owns the operation. */
  Sharers(Loop loop, List<Caller<T>> callers, UnaryOperator<T> copy) {
    this.loop = loop;
    this.callers = callers;
    this.copy = copy;
    callers.sort((a, b) -> Long.signum(a.deadlineNanos() - b.deadlineNanos()));
    failOverdue();
  }

  long deadlineNanos() {
    return callers.getLast().deadlineNanos();
  }

  @Override
  public void succeeded(T result) {
    // Each has its own task, so that no caller's mistake reaches another. A copy is made only then,
    // so the owner, who may change the original, comes last.
    List<Caller<T>> others = allButOwner();
    for (Caller<T> caller : others) {
      loop.execute(() -> caller.outcome().succeeded(copy.apply(result)));
    }
    if (others.isEmpty()) {
      callers.getLast().outcome().succeeded(result);
    } else {
      loop.execute(() -> callers.getLast().outcome().succeeded(result));
    }
  }

  @Override
  public void failed(Failure failure, String reason) {
    // Only the owner's value was ever sent.
    Failure ofOthers = failure == Failure.UNCERTAIN ? Failure.REFUSED : failure;
    for (Caller<T> caller : allButOwner()) {
      loop.execute(() -> caller.outcome().failed(ofOthers, reason));
    }
    // This may be within the call that ended the operation before, whose caller has yet to hear.
    loop.execute(() -> callers.getLast().outcome().failed(failure, reason));
  }

  @Override
  public void waited(String account) {
    callers.subList(first, callers.size()).forEach(caller -> caller.outcome().waited(account));
  }

  @Override
  public boolean holdsUpReads() {
    return callers.stream().anyMatch(caller -> caller.outcome().holdsUpReads());
  }

  /** Only the owner's value is sent, so nobody else can stand for it. */
  @Override
  public boolean isAwaited() {
    return callers.getLast().outcome().isAwaited();
  }

  private List<Caller<T>> allButOwner() {
    if (timer != null) {
      timer.cancel();
    }
    return callers.subList(first, callers.size() - 1);
  }

  private void failOverdue() {
    long now = loop.nowNanos();
    for (; first < callers.size() - 1; first++) {
      Caller<T> caller = callers.get(first);
      if (caller.deadlineNanos() - now > 0) {
        timer = loop.schedule(caller.deadlineNanos() - now, this::failOverdue);
        return;
      }
      loop.execute(
          () ->
              caller
                  .outcome()
                  .failed(Failure.REFUSED, "the deadline passed while it waited on a hot key"));
    }
  }
}
