package io.steadytail.client.quorum;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Ownership;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the message that lets a write take effect, until its coordinator's {@link Ownership}
 * has been confirmed. One belongs to one step of one write.
 */
final class Clearance {
  private final Seats seats;
  private final Ownership ownership;

  /** What the latest check is for. */
  private @Nullable Object grounds;

  private boolean isGiven;

  Clearance(Seats seats, Ownership ownership) {
    this.seats = seats;
    this.ownership = ownership;
  }

  /**
   * @param wanted names what has fixed the write's rank: a fence, or a round. A check from before
   *     that says nothing, so each gets its own
   * @param retry runs once the answer has become yes. After a no, the write fails
   */
  boolean isGivenFor(Object wanted, Runnable retry) {
    if (!wanted.equals(grounds)) {
      grounds = wanted;
      isGiven = false;
      var unused =
          ownership
              .isStillHeld()
              .whenCompleteAsync(
                  (held, failure) -> hear(wanted, failure, Boolean.TRUE.equals(held), retry),
                  seats.operation.context.loop::execute);
    }
    return isGiven;
  }

  private void hear(Object asked, @Nullable Throwable failure, boolean held, Runnable retry) {
    Operation<?> write = seats.operation;
    if (!asked.equals(grounds) || !write.isCurrent(seats)) {
      return;
    }
    if (failure != null) {
      Throwable cause = failure instanceof CompletionException ? failure.getCause() : null;
      write.fail(Failure.REFUSED, String.valueOf((cause == null ? failure : cause).getMessage()));
    } else if (held) {
      isGiven = true;
      retry.run();
    } else {
      write.fail(Failure.FORBIDDEN, Ownership.LOST);
    }
  }
}
