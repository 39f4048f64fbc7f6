package io.steadytail.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.steadytail.client.Coordinator;
import io.steadytail.client.RefusedException;
import io.steadytail.client.feed.FeedEvent;
import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.protocol.feed.WriteGate.Role;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * An operator's changes to a cluster's role (R16). One that is interrupted may have changed some
 * partitions only, and is finished by running it again. A refusal is a {@link RefusedException}.
 */
public final class Roles {
  /** A gate with a term of one's own, and what the cluster showed when it had saved that. */
  record Claim(WriteGate gate, Survey survey) {}

  private Roles() {}

  /** Makes an empty cluster a standby. */
  public static CompletableFuture<?> mark(Site source, Site standby) {
    Consumer<WriteGate> check =
        gate ->
            require(
                gate.role() != Role.STANDBY || gate.follows(source.id()), describe(standby, gate));
    return lookAtSource(source, standby)
        .thenCompose(
            ofSource ->
                standby
                    .gates
                    .look()
                    .thenCompose(
                        found -> {
                          check.accept(found.gate());
                          return found.gate().follows(source.id())
                              ? set(standby, found.gate())
                              : markIfEmpty(source, ofSource, standby, check);
                        }));
  }

  /** Makes a standby copy everything again, even if its source has lost writes. */
  public static CompletableFuture<?> resync(Site source, Site standby) {
    return follow(
        source, standby, gate -> require(gate.follows(source.id()), describe(standby, gate)));
  }

  /**
   * Makes a standby a primary, which no mirror can write to.
   *
   * @param force whether to do so even if it has never held all of its source, or a switch may yet
   *     open that
   * @return how far it had got, also if it was promoted already
   */
  public static CompletableFuture<Checkpoint> promote(Site standby, boolean force) {
    return standby
        .gates
        .look()
        .thenCompose(
            found ->
                progressOf(standby, found)
                    .thenCompose(
                        saved -> {
                          require(
                              force || saved.isComplete() || found.gate().role() != Role.STANDBY,
                              "no mirror has finished a copy into this standby, so keys may be missing: --force promotes it all the same");
                          Supplier<CompletableFuture<?>> check =
                              () ->
                                  force
                                      ? completedFuture(true)
                                      : requireNoReopening(standby, found.gate());
                          // The first check disturbs nobody. The second is behind the claim.
                          return check
                              .get()
                              .thenCompose(none -> openStandby(standby, found.gate(), check))
                              .thenApply(opened -> saved);
                        }));
  }

  private static CompletableFuture<?> requireNoReopening(Site standby, WriteGate gate) {
    return gate.role() != Role.STANDBY
        ? completedFuture(true)
        : new Reopenings(standby, gate.source())
            .areNone()
            .thenAccept(
                none ->
                    require(
                        none,
                        "a switch has given up, and may have opened the source or may yet: end that switch, run 'steadytail standby close' at the source unless it is lost, and then add --force"));
  }

  /** Refuses all writes from now on. */
  public static CompletableFuture<?> close(Site site) {
    return claim(site, unless(site, Role.STANDBY))
        .thenCompose(claim -> set(site, claim.gate.closed()));
  }

  /** Undoes {@link #close}. A primary that was claimed may have a closing on its way. */
  public static CompletableFuture<?> open(Site site) {
    return site.gates
        .look()
        .thenApply(Survey::gate)
        .thenCompose(
            seen -> {
              unless(site, Role.STANDBY).accept(seen);
              return seen.role() == Role.PRIMARY && seen.term() == seen.generation()
                  ? set(site, seen)
                  : reopen(site, seen.generation());
            });
  }

  /**
   * It first closes the cluster anew, which stops a stalled switch or shows that it went through.
   */
  private static CompletableFuture<Survey> reopen(Site site, long generation) {
    return claim(site, onlyIn(site, generation))
        .thenCompose(claim -> undoClosing(site, claim.gate, () -> completedFuture(true)));
  }

  /**
   * If that has begun, it spreads the same gate. A new one could undo a switch back.
   *
   * @param check may object once every partition has the claim
   */
  static CompletableFuture<Survey> openStandby(
      Site site, WriteGate seen, Supplier<CompletableFuture<?>> check) {
    unless(site, Role.CLOSED).accept(seen);
    if (seen.role() == Role.PRIMARY) {
      return set(site, seen);
    }
    WriteGate own = seen.claimedToOpen(site.loop.random());
    return set(site, own)
        .thenCompose(claimed -> check.get())
        .thenCompose(passed -> set(site, own.opened()));
  }

  /**
   * Ends the closing that followed a claim, and opens the cluster or leaves it closed.
   *
   * <p>Between the two, another command may have made it a standby, and opened a new primary. That
   * command has then been through every partition, so any one of them can tell.
   *
   * @param opens is asked only once the cluster has answered, which may take any time
   */
  static CompletableFuture<Survey> undoClosing(
      Site site, WriteGate claimed, Supplier<CompletableFuture<Boolean>> opens) {
    WriteGate closed = claimed.closed();
    return site.gates
        .raiseAnywhere(closed)
        .thenCompose(
            found -> {
              require(
                  found.gate().lastStandby() <= claimed.generation(),
                  "another command came between, and may have opened another primary, so "
                      + describe(site, found.gate())
                      + ": see 'steadytail standby status' on both sides");
              return opens.get();
            })
        .thenCompose(open -> set(site, open ? closed.opened() : closed));
  }

  /**
   * Makes a closed cluster a standby, though it holds keys.
   *
   * @param unmirrored is given every change of the old cluster's that the source may lack
   * @param save must make those durable, or throw
   */
  public static CompletableFuture<?> rejoin(
      Site source, Site old, Consumer<FeedEvent> unmirrored, Runnable save) {
    return lookAtSource(source, old)
        .thenCompose(
            ofSource -> progressOf(source, ofSource).thenApply(saved -> saved.ifFrom(old.id())))
        .thenCompose(
            saved ->
                old.gates
                    .look()
                    .thenCompose(
                        found -> {
                          Supplier<CompletableFuture<?>> saving =
                              () ->
                                  old.readFeed(saved.sweptCursor(), each -> true, unmirrored)
                                      .thenRun(save);
                          return saveAndFollow(source, old, found.gate(), saving);
                        }))
        .thenCompose(marked -> dropCheckpoint(source));
  }

  /** Takes up a {@link #rejoin} that has given some partitions this gate. */
  public static CompletableFuture<?> finishRejoining(Site source, Site old, WriteGate following) {
    return lookAtSource(source, old)
        .thenCompose(ofSource -> set(old, following))
        .thenCompose(marked -> dropCheckpoint(source));
  }

  /** How far a standby has got, or had got when it was last promoted. */
  public static CompletableFuture<Checkpoint> progressOf(Site site, Survey survey) {
    return site.checkpoint().thenApply(saved -> saved.ifTrueOf(survey));
  }

  public static String describe(Site site, WriteGate gate) {
    String role =
        switch (gate.role()) {
          case PRIMARY -> "a primary";
          case CLOSED -> "closed to writes";
          case STANDBY -> "a standby of " + gate.source();
        };
    return "cluster " + site.id() + " is " + role;
  }

  /** Takes a new term, which shuts out its last holder, unless {@code check} throws. */
  static CompletableFuture<Claim> claim(Site site, Consumer<WriteGate> check) {
    return site.gates
        .look()
        .thenCompose(
            found -> {
              check.accept(found.gate());
              WriteGate own = found.gate().claimed(site.loop.random());
              return set(site, own).thenApply(survey -> new Claim(own, survey));
            });
  }

  static CompletableFuture<Survey> set(Site site, WriteGate gate) {
    return site.gates
        .raise(gate)
        .thenCompose(
            survey ->
                survey.gate().generation() == gate.generation()
                        && survey.gate().role() == gate.role()
                    ? completedFuture(survey)
                    // Perhaps only one replica has it. The next command must be sure to find it.
                    : site.gates
                        .raise(survey.gate())
                        .thenApply(
                            spread -> {
                              throw new RefusedException(
                                  "another command came between: " + describe(site, spread.gate()));
                            }));
  }

  static CompletableFuture<Boolean> dropCheckpoint(Site primary) {
    byte[] key = Checkpoint.keyIn(primary.id());
    return primary.insist((deadline, outcome) -> primary.client.delete(key, deadline, outcome));
  }

  static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new RefusedException(otherwise);
    }
  }

  static Consumer<WriteGate> unless(Site site, Role refused) {
    return gate -> require(gate.role() != refused, describe(site, gate));
  }

  private static Consumer<WriteGate> onlyIn(Site site, long generation) {
    return gate ->
        require(
            gate.generation() == generation,
            "another command came between: " + describe(site, gate));
  }

  /** The first scan disturbs nobody. The second is behind the gate, and so misses no write. */
  private static CompletableFuture<Survey> markIfEmpty(
      Site source, Survey ofSource, Site standby, Consumer<WriteGate> check) {
    String notEmpty =
        "cluster " + standby.id() + " holds keys, and only an empty one can be marked";
    return isEmpty(standby, standby.client, false)
        .thenAccept(empty -> require(empty, notEmpty))
        .thenCompose(empty -> claim(standby, check))
        .thenCompose(
            claim -> {
              WriteGate closed = claim.gate.closed();
              WriteGate marked = closed.following(source.id(), ofSource.lastLoss());
              return set(standby, closed)
                  .thenCompose(survey -> isEmpty(standby, standby.holderOf(closed), true))
                  .thenCompose(
                      empty ->
                          empty
                              ? set(standby, marked)
                              : undoClosing(
                                  standby,
                                  claim.gate,
                                  () -> completedFuture(claim.gate.role() == Role.PRIMARY)));
            })
        .thenApply(
            survey -> {
              require(survey.gate().follows(source.id()), notEmpty);
              return survey;
            });
  }

  private static CompletableFuture<Boolean> isEmpty(
      Site site, Coordinator through, boolean toDelete) {
    return site.scan(through, 0, site.partitions() - 1, toDelete, List::isEmpty);
  }

  private static CompletableFuture<Survey> saveAndFollow(
      Site source, Site old, WriteGate closed, Supplier<CompletableFuture<?>> save) {
    require(
        closed.role() == Role.CLOSED,
        describe(old, closed) + ", and only a closed cluster can rejoin");
    Consumer<WriteGate> check = onlyIn(old, closed.generation());
    return set(old, closed) // The closing may have been interrupted.
        .thenCompose(all -> old.gates.awaitQuiet(closed))
        .thenAccept(quiet -> check.accept(quiet.gate()))
        .thenCompose(quiet -> save.get())
        .thenCompose(saved -> follow(source, old, check));
  }

  private static CompletableFuture<Survey> follow(
      Site source, Site standby, Consumer<WriteGate> check) {
    return lookAtSource(source, standby)
        .thenCompose(
            ofSource ->
                claim(standby, check)
                    .thenCompose(
                        claim ->
                            set(standby, claim.gate.following(source.id(), ofSource.lastLoss()))));
  }

  private static CompletableFuture<Survey> lookAtSource(Site source, Site standby) {
    return source
        .gates
        .look()
        .thenApply(
            survey -> {
              source.requireFeed();
              standby.requireFeed();
              require(!source.id().equals(standby.id()), "a cluster can't be its own standby");
              require(
                  survey.gate().role() == Role.PRIMARY,
                  "the source must be a primary, but " + describe(source, survey.gate()));
              return survey;
            });
  }
}
