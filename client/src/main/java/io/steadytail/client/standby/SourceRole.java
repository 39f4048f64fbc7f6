package io.steadytail.client.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.steadytail.client.feed.Survey;
import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.protocol.feed.WriteGate.Role;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The changes that a mirror makes to its source's role, since it is the only process that keeps
 * watching both clusters (R16). They need an admin's rights there.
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

  /** A switch that has overstayed its own limit is taken for dead. */
  void onGate(WriteGate gate) {
    if (gate.limitMillis() > 0 && (seen == null || seen.generation() != gate.generation())) {
      Duration limit = Duration.ofMillis(gate.limitMillis());
      source.loop.schedule(limit.plus(limit.dividedBy(4)).toNanos(), () -> reopen(gate));
    }
    seen = gate;
  }

  /**
   * Closes a lost source as soon as it returns, if the standby is still promoted then. One that
   * answers now is not lost, so the promotion may be a drill.
   *
   * @return what to add to the mirror's last words
   */
  CompletableFuture<String> closeIfLost(WriteGate promoted) {
    WriteGate last = seen;
    if (last == null || last.role() != Role.PRIMARY) {
      return completedFuture("");
    }
    CompletableFuture<Survey> answer = source.gates.raiseAnywhere(WriteGate.FIRST);
    source.loop.schedule(
        INTERVALS_UNTIL_LOST * source.interval.toNanos(), () -> answer.cancel(false));
    return answer
        .thenApply(alive -> "")
        .exceptionallyCompose(silent -> closeOnReturn(last, promoted));
  }

  private void reopen(WriteGate closed) {
    if (seen != null && seen.generation() == closed.generation()) {
      var unused =
          Roles.reopen(source, closed.generation())
              .whenComplete(
                  (opened, failure) ->
                      LOG.warn(
                          "A switch left the source closed, and the mirror {}",
                          failure == null
                              ? "has opened it again"
                              : "could not open it: " + failure.getMessage()));
    }
  }

  /** It makes no claim, so each replica closes at once, and any command outranks it. */
  private CompletableFuture<String> closeOnReturn(WriteGate last, WriteGate promoted) {
    LOG.warn("The standby was promoted. The mirror stays to close the old primary if it returns");
    CompletableFuture<Survey> closing = source.gates.raise(last.closed());
    cancelOnceDemoted(closing, promoted);
    return closing.handle(
        (now, failure) ->
            failure == null
                ? ", and " + Roles.describe(source, now.gate())
                : ", which the mirror has not closed: see 'steadytail standby status' there");
  }

  private void cancelOnceDemoted(CompletableFuture<Survey> closing, WriteGate promoted) {
    var unused =
        standby
            .pause(standby.interval)
            .thenCompose(over -> standby.gates.glance())
            .thenAccept(
                now -> {
                  if (now.gate().generation() > promoted.generation()
                      && now.gate().role() != Role.PRIMARY) {
                    closing.cancel(false);
                  } else if (!closing.isDone()) {
                    cancelOnceDemoted(closing, promoted);
                  }
                });
  }
}
