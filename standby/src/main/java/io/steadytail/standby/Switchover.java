package io.steadytail.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.steadytail.client.RefusedException;
import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.protocol.feed.WriteGate.Role;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * A planned switch: a primary and its standby swap roles, and no acknowledged write is lost. A
 * mirror must be running.
 *
 * <p>Invariant: the two never take writes at once. The old primary may be opened again only if the
 * other has noted that before any promotion ({@link Reopenings}), and only until it has been made a
 * standby, and the new one is opened only after that. Until then the mirror keeps its term.
 */
public final class Switchover {
  private static final int INTERVALS_FOR_LAST_LOOK = 100;
  private static final String PROMOTED =
      "the standby was promoted, or a promotion has begun: finish that, or run 'steadytail standby open' at the source if the standby is to stay one";
  private static final String SILENT =
      "the standby gives no answer or takes no write, and may have been promoted: if it was not, run 'steadytail standby open' at the source";

  private final Site old;
  private final Site next;
  private final Duration timeout;
  private final Reopenings reopenings;
  private long closedNanos;

  /**
   * @param timeout how long writes may stop before it gives up, and opens the old primary again
   */
  public Switchover(Site old, Site next, Duration timeout) {
    this.old = old;
    this.next = next;
    this.timeout = timeout;
    reopenings = new Reopenings(next, old.id());
    closedNanos = old.loop.nowNanos();
  }

  /** Returns for how long it stopped writes. Run again, it finishes an interrupted switch. */
  public CompletableFuture<Duration> run() {
    return old.gates
        .look()
        .thenCompose(ofOld -> next.gates.look().thenCompose(ofNext -> begin(ofOld, ofNext)))
        .thenCompose(
            opened -> {
              Duration stopped = Duration.ofNanos(old.loop.nowNanos() - closedNanos);
              return Roles.dropCheckpoint(next).thenApply(dropped -> stopped);
            });
  }

  private CompletableFuture<Survey> begin(Survey ofOld, Survey ofNext) {
    if (ofOld.gate().follows(next.id())) {
      return resume(ofOld.gate(), ofNext);
    }
    checkFollows(ofNext.gate());
    return within(
            awaitCheckpoint(ofNext, saved -> saved.asOfMillis() > ofOld.nowMillis(), deadline()))
        .thenCompose(fresh -> Roles.claim(old, Roles.unless(old, Role.STANDBY)))
        .thenCompose(claim -> closeAndSwap(claim.gate(), ofNext));
  }

  private CompletableFuture<Survey> closeAndSwap(WriteGate before, Survey ofNext) {
    WriteGate closed = before.closed();
    closedNanos = old.loop.nowNanos();
    long deadlineNanos = deadline();
    CompletableFuture<Survey> ready =
        Roles.set(old, closed)
            .thenCompose(
                survey ->
                    awaitCheckpoint(
                        ofNext, saved -> saved.drained() == closed.generation(), deadlineNanos))
            // This changes nothing, but shows that the standby can be opened, and by this user.
            .thenCompose(drained -> Roles.set(next, ofNext.gate()))
            .thenApply(
                now -> {
                  Roles.require(
                      now.losses() == ofNext.losses(), "a loss was accepted at the standby");
                  return now;
                });
    return within(ready)
        .exceptionallyCompose(failure -> giveUp(before, failure))
        .thenCompose(now -> swap(closed.following(next.id(), now.lastLoss()), now));
  }

  private CompletableFuture<Survey> giveUp(WriteGate before, Throwable why) {
    return Roles.undoClosing(old, before, () -> mayReopen(before))
        .thenCompose(undone -> tidyUp(before))
        .thenCompose(tidied -> CompletableFuture.failedFuture(why));
  }

  /** If this fails, a mirror does it. */
  private CompletableFuture<Boolean> tidyUp(WriteGate before) {
    return before.role() == Role.PRIMARY
        ? briefly(reopenings.remove(before.closed().opened())).handle((removed, late) -> true)
        : completedFuture(true);
  }

  /** A silent standby may have been promoted, and so may a silent partition of one. */
  private CompletableFuture<Boolean> mayReopen(WriteGate before) {
    boolean opens = before.role() == Role.PRIMARY;
    return briefly(opens ? reopenings.add(before.closed().opened()) : reopenings.areAllowed())
        .thenApply(allowed -> allowed ? "" : PROMOTED)
        .exceptionally(late -> SILENT)
        .thenCompose(
            objection ->
                objection.isEmpty()
                    ? completedFuture(opens)
                    : leaveClosed(before.closed(), objection));
  }

  private <T> CompletableFuture<T> leaveClosed(WriteGate closed, String why) {
    return old.gates
        .raise(closed)
        .thenApply(
            now -> {
              throw new RefusedException(Roles.describe(old, now.gate()) + ", since " + why);
            });
  }

  /** Each may now be the other's standby, and only the checkpoint says which way it was going. */
  private CompletableFuture<Survey> resume(WriteGate demoted, Survey ofNext) {
    // A primary's gate need not say when it was a standby, and to open it again does no harm.
    boolean opened = ofNext.gate().role() == Role.PRIMARY;
    return (opened ? next.checkpoint() : Roles.progressOf(next, ofNext))
        .thenAccept(
            saved ->
                Roles.require(
                    saved.ifFrom(old.id()).drained() + 1 == demoted.generation(),
                    Roles.describe(old, demoted) + " already"))
        .thenCompose(checked -> swap(demoted, ofNext));
  }

  private CompletableFuture<Survey> swap(WriteGate demoted, Survey ofNext) {
    return Roles.set(old, demoted)
        .thenCompose(all -> Roles.openStandby(next, ofNext.gate(), () -> completedFuture(true)));
  }

  private void checkFollows(WriteGate gate) {
    Roles.require(
        gate.follows(old.id()), Roles.describe(next, gate) + ", not a standby of " + old.id());
  }

  private CompletableFuture<Checkpoint> awaitCheckpoint(
      Survey ofNext, Predicate<Checkpoint> wanted, long deadlineNanos) {
    if (old.loop.nowNanos() - deadlineNanos >= 0) {
      return CompletableFuture.failedFuture(tooSlow());
    }
    return Roles.progressOf(next, ofNext)
        .thenCompose(
            saved ->
                wanted.test(saved)
                    ? completedFuture(saved)
                    : next.pause(next.interval.dividedBy(2))
                        .thenCompose(over -> awaitCheckpoint(ofNext, wanted, deadlineNanos)));
  }

  private long deadline() {
    return old.loop.nowNanos() + timeout.toNanos();
  }

  private <T> CompletableFuture<T> briefly(CompletableFuture<T> work) {
    return within(work, next.interval.multipliedBy(INTERVALS_FOR_LAST_LOOK));
  }

  private <T> CompletableFuture<T> within(CompletableFuture<T> work) {
    return within(work, timeout);
  }

  private <T> CompletableFuture<T> within(CompletableFuture<T> work, Duration limit) {
    old.loop.schedule(limit.toNanos(), () -> work.completeExceptionally(tooSlow()));
    return work;
  }

  private RefusedException tooSlow() {
    return new RefusedException(
        "the standby did not catch up in %d ms, so the roles are as they were: see that a mirror runs, and that both clusters are healthy"
            .formatted(timeout.toMillis()));
  }
}
