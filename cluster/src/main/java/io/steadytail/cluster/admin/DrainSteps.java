package io.steadytail.cluster.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.steadytail.cluster.wire.Control.Drain;
import io.steadytail.cluster.wire.Control.Report;
import io.steadytail.protocol.map.Member;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Clears a node to stop, beside any other drains.
 *
 * <p>Invariant: a node is cleared only by a check that began after its claim, and a claim counts
 * against every other drain. So of two that conflict, at least one sees the other. A drain that
 * must wait has no claim, so that no two wait for each other.
 */
public final class DrainSteps {
  /** A number that is never claimed. Zero stands for the claims of release 0.5.0. */
  private static final long NO_CLAIM = -1;

  private final AdminClient admin;
  private final Inquiry inquiry;
  private final String name;

  DrainSteps(AdminClient admin, Inquiry inquiry, String name) {
    this.admin = admin;
    this.inquiry = inquiry;
    this.name = name;
  }

  /** Tells the node that it is about to be stopped. Says whether it has answered. */
  public CompletableFuture<Boolean> begin() {
    return turn(true);
  }

  /** Tells it that it no longer is. */
  public CompletableFuture<Boolean> cancel() {
    return turn(false);
  }

  /**
   * The reasons to wait. It prolongs the drain, and fails if that has been cancelled, forgotten in
   * a restart, or has lapsed.
   */
  public CompletableFuture<List<String>> check() {
    return admin.afterCensus(false, this::check);
  }

  /** The same, but if there are none, the node is safe to stop and stays so. */
  public CompletableFuture<List<String>> clear() {
    return admin.afterCensus(
        false,
        now ->
            check(now)
                .thenCompose(
                    objections ->
                        objections.isEmpty()
                            ? claim(now.named(name))
                            : completedFuture(objections)));
  }

  private CompletableFuture<Boolean> turn(boolean on) {
    var drain = new Drain(on, false, NO_CLAIM, true);
    return admin
        .afterCensus(false, now -> tell(now.named(name), drain))
        .thenApply(Optional::isPresent);
  }

  private CompletableFuture<List<String>> check(Census now) {
    Member node = now.named(name);
    return renew(node, NO_CLAIM, true, StopCheck.objectionsToDrain(now, node));
  }

  private CompletableFuture<List<String>> claim(Member node) {
    long claim = inquiry.loop().random().nextLong(1, Long.MAX_VALUE);
    return renew(node, claim, false, List.of())
        .thenCompose(
            silence ->
                silence.isEmpty()
                    ? inquiry
                        .census(false)
                        .thenApply(now -> StopCheck.objectionsToDrain(now, now.named(name)))
                    : completedFuture(silence))
        .thenCompose(objections -> renew(node, claim, !objections.isEmpty(), objections));
  }

  /** A check counts only if the drain held throughout. */
  private CompletableFuture<List<String>> renew(
      Member node, long claim, boolean waits, List<String> objections) {
    return tell(node, new Drain(true, true, claim, waits))
        .thenApply(
            said -> {
              if (!said.map(Report::draining).orElse(true)) {
                throw new IllegalStateException(
                    name
                        + " is no longer being drained: that was cancelled, or the node has"
                        + " restarted");
              }
              return said.isEmpty() && objections.isEmpty()
                  ? List.of(name + " doesn't answer")
                  : objections;
            });
  }

  private CompletableFuture<Optional<Report>> tell(Member node, Drain drain) {
    return inquiry
        .ask(List.of(node), drain, Report.class)
        .thenApply(answers -> answers.values().stream().findFirst());
  }
}
