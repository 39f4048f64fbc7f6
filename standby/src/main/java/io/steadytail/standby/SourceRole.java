package io.steadytail.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.protocol.feed.WriteGate.Role;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes a mirror's source that was lost, since the mirror is the only process that keeps watching
 * both clusters (R16). That needs an admin's rights there.
 *
 * <p>It never opens one. A promotion could come between any look at the standby and the opening.
 */
final class SourceRole {
  private static final Logger LOG = LoggerFactory.getLogger(SourceRole.class);
  private static final int INTERVALS_UNTIL_LOST = 50;

  private final Site source;
  private final Site standby;
  private @Nullable WriteGate seen;

  SourceRole(Site source, Site standby) {
    this.source = source;
    this.standby = standby;
  }

  void onGate(WriteGate gate) {
    seen = gate;
  }

  /**
   * Closes a lost source as soon as it returns, if the standby is still promoted then. One that
   * answers now is not lost, so the promotion may be a drill.
   *
   * @param silent for how long it gave no answer before the mirror saw the promotion. After long
   *     enough it counts as lost, even if it has just returned
   * @return what to add to the mirror's last words
   */
  CompletableFuture<String> closeIfLost(WriteGate promoted, Duration silent) {
    WriteGate last = seen;
    if (last != null && last.role() == Role.STANDBY) {
      return completedFuture("");
    }
    return silent.compareTo(untilLost()) >= 0
        ? closeOnReturn(last, promoted)
        : measureSilence()
            .thenCompose(
                silence -> silence.isZero() ? completedFuture("") : closeOnReturn(last, promoted));
  }

  /** Zero if the source answers before it counts as lost. */
  CompletableFuture<Duration> measureSilence() {
    return source
        .gates
        .probe(INTERVALS_UNTIL_LOST)
        .thenApply(found -> found.isPresent() ? Duration.ZERO : untilLost());
  }

  private Duration untilLost() {
    return source.interval.multipliedBy(INTERVALS_UNTIL_LOST);
  }

  /**
   * Its first gate needs no claim, so each replica closes at once, and any command outranks it.
   *
   * @param last null if it has never seen the source's gate, and so must look first
   */
  private CompletableFuture<String> closeOnReturn(@Nullable WriteGate last, WriteGate promoted) {
    LOG.warn("The standby was promoted. The mirror stays to close the old primary if it returns");
    CompletableFuture<Survey> closing =
        last == null ? source.gates.look() : source.gates.raise(last.closed());
    cancelOnceDemoted(closing, promoted);
    return closing
        .thenCompose(found -> fence(last, found, promoted))
        .handle(
            (now, failure) ->
                failure == null
                    ? ", and " + Roles.describe(source, now.gate())
                    : ", which the mirror has not closed: see 'steadytail standby status' there");
  }

  /** A switch that was under way may have opened the source again, or may yet. */
  private CompletableFuture<Survey> fence(
      @Nullable WriteGate last, Survey found, WriteGate promoted) {
    if (last == null
        ? found.gate().role() == Role.STANDBY
        : found.gate().lastStandby() > last.generation()) {
      return completedFuture(found); // It has followed the new primary, so its role is meant.
    }
    return standby
        .gates
        .probe(INTERVALS_UNTIL_LOST)
        .thenCompose(
            now ->
                isDemoted(now.orElse(promoted), promoted)
                    ? completedFuture(found)
                    : source.gates.raise(found.gate().fenced()));
  }

  private static boolean isDemoted(WriteGate now, WriteGate promoted) {
    return now.generation() > promoted.generation() && now.role() != Role.PRIMARY;
  }

  private void cancelOnceDemoted(CompletableFuture<Survey> closing, WriteGate promoted) {
    var _ =
        standby
            .pause(standby.interval)
            .thenCompose(over -> standby.gates.glance())
            .thenAccept(
                now -> {
                  if (isDemoted(now.gate(), promoted)) {
                    closing.cancel(false);
                  } else if (!closing.isDone()) {
                    cancelOnceDemoted(closing, promoted);
                  }
                });
  }
}
