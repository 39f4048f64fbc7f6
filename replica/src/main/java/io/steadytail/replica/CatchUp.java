package io.steadytail.replica;

import io.steadytail.core.pace.Work;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.Fencing.Fenced;
import io.steadytail.replica.Fencing.Waiting;
import io.steadytail.replica.ShardStatus.Stage;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Brings a replica from a start to whole (R4): it fences, lists the versions that it lacks, votes
 * on all other keys, and fetches the values. A known-bad disk skips the listing and votes last.
 *
 * <p>A newcomer first copies in bulk without fencing, and catches up once the map swaps it in (R6).
 */
final class CatchUp {
  private final Partition partition;
  private final PartitionState state;
  private final ShardContext shard;
  private final Coverage coverage;
  private final MissingKeys missing;
  private final Round round;

  /** Rises at each restart, which abandons whatever was under way. */
  private int attempt;

  private boolean busy;
  private long notBeforeNanos;
  private long behindSinceNanos;
  private boolean wasWhole;
  private boolean diskChecked;
  private Waiting waiting = new Waiting(Stage.WAITING_FOR_PEERS, List.of());

  private @Nullable Fenced fenced;
  private boolean skipListing;
  private boolean versionsKnown;
  private boolean copied;
  private int unsavedRebuilds;

  CatchUp(Partition partition) {
    this.partition = partition;
    this.state = partition.state;
    this.shard = partition.shard;
    this.coverage = new Coverage(partition);
    this.missing = new MissingKeys(shard.missingBudget());
    this.notBeforeNanos = shard.now();
    this.behindSinceNanos = shard.now();
    this.round = new Round(partition, coverage);
  }

  boolean knowsEveryVersion() {
    return versionsKnown;
  }

  /** Whole, and not known bad after a crash either, so that another disk may now be lost. */
  boolean isDone() {
    return partition.whole && unsavedRebuilds == 0;
  }

  boolean hasFenced() {
    return fenced != null;
  }

  MissingKeys missing() {
    return missing;
  }

  int attempt() {
    return attempt;
  }

  /** Whether peers may count this disk: it has been checked for a rollback, or needs no check. */
  boolean mayBeListed() {
    return diskChecked || state.bad || state.sealed;
  }

  void acceptLoss(Set<Integer> nodes) {
    if (!partition.whole) {
      coverage.accept(nodes);
    }
  }

  void restart() {
    behindSinceNanos = partition.whole ? shard.now() : behindSinceNanos;
    wasWhole |= partition.whole;
    attempt++;
    partition.whole = false;
    versionsKnown = false;
    skipListing = false;
    copied = false;
    fenced = null;
    round.clear();
    missing.clear();
    notBeforeNanos = shard.now();
    shard.loop().execute(this::advance);
  }

  void tick() {
    if (!partition.whole) {
      // A link that closed during a long wait would be too new for the next try, and so for ever.
      partition.sources().forEach(partition::peer);
    }
    advance();
    int epoch = state.placement.epoch();
    if (copied) {
      shard.moves().copied(partition.id, epoch);
    } else if (partition.whole && partition.isNewcomer() && !partition.isSaving()) {
      shard.moves().ready(partition.id, epoch);
    }
  }

  ShardStatus.Behind describe() {
    Stage stage;
    List<Integer> nodes;
    if (partition.whole || isCopying()) {
      stage = partition.isVoter() ? Stage.FETCHING_VALUES : Stage.MOVING;
      nodes = List.of();
    } else if (fenced == null) {
      stage = waiting.stage();
      nodes = waiting.nodes();
    } else {
      stage = isListing() ? Stage.LISTING_VERSIONS : Stage.FETCHING_VALUES;
      nodes = round.remaining(fenced.sources());
    }
    return new ShardStatus.Behind(
        partition.id,
        stage,
        nodes,
        versionsKnown && partition.isVoter(),
        missing.size(),
        (shard.now() - behindSinceNanos) / 1_000_000);
  }

  private boolean isCopying() {
    return partition.isNewcomer() && state.placement.phase() == Placement.Phase.COPYING;
  }

  private boolean isListing() {
    return !versionsKnown && !skipListing && !state.bad;
  }

  private void advance() {
    if (busy
        || partition.whole
        || copied
        || partition.isClosed()
        || shard.now() - notBeforeNanos < 0) {
      return;
    }
    if (isCopying()) {
      inTurn(shard.copyTurns(), this::copy);
    } else if (fenced == null) {
      inTurn(shard.fencingTurns(), this::fence);
    } else if (isListing() || !wasWhole || !shard.isWinningVotes(behindSinceNanos)) {
      Fenced plan = fenced;
      inTurn(isListing() ? shard.listingTurns() : shard.catchUpTurns(), over -> pull(plan, over));
    }
  }

  /** Runs one step, which must end by running the task that it is handed. */
  private void inTurn(Turns turns, Consumer<Runnable> step) {
    busy = true;
    int mine = attempt;
    Consumer<Runnable> job =
        release -> {
          Runnable over =
              () -> {
                busy = false;
                advance();
                release.run();
              };
          if (mine == attempt) {
            step.accept(over);
          } else {
            over.run();
          }
        };
    if (round.pulled().isEmpty()) {
      turns.take(job);
    } else {
      turns.takeNext(job);
    }
  }

  private void fence(Runnable over) {
    int mine = attempt;
    new Fencing(
            partition,
            coverage,
            () -> mine == attempt,
            outcome -> {
              if (mine == attempt) {
                switch (outcome) {
                  case Fenced plan -> {
                    fenced = plan;
                    diskChecked = true;
                    partition.discardIfItMissedAPurge();
                  }
                  case Waiting wait -> {
                    waiting = wait;
                    backOff();
                  }
                }
              }
              over.run();
            })
        .start();
  }

  private void copy(Runnable over) {
    partition.discardIfItMissedAPurge();
    List<Integer> sources =
        partition.sources().stream().filter(node -> !shard.peers().isRemoved(node)).toList();
    Work work = sources.size() < partition.sources().size() ? Work.REPAIR : Work.REBALANCE;
    pullNext(new Round.Order(sources, work, null, 0), () -> copied = true, over);
  }

  private void pull(Fenced plan, Runnable over) {
    if (round.remaining(plan.sources()).stream().anyMatch(coverage::isGivenUp)) {
      restart();
      over.run();
      return;
    }
    MissingKeys listOnly = isListing() ? missing : null;
    pullNext(
        new Round.Order(plan.sources(), Work.REPAIR, listOnly, plan.rank()),
        () -> finishStep(plan),
        over);
  }

  private void pullNext(Round.Order order, Runnable allPulled, Runnable over) {
    if (round.remaining(order.sources()).isEmpty()) {
      allPulled.run();
      over.run();
      return;
    }
    int mine = attempt;
    round.pullNext(
        order,
        () -> mine == attempt,
        (source, counts) -> {
          if (mine == attempt && !counts) {
            afterFailure(order, source);
          }
          over.run();
        });
  }

  private void afterFailure(Round.Order order, int source) {
    if (order.listOnly() != null && missing.isFull()) {
      skipListing = true;
      round.clear();
      missing.clear();
      return;
    }
    if (!versionsKnown && fenced != null && !partition.reaches(source)) {
      // The others may have sealed since, and status should name whom we wait for.
      restart();
    }
    backOff();
  }

  private void finishStep(Fenced plan) {
    if (!coverage.stillHolds(plan, round.pulled())) {
      restart();
      backOff();
      return;
    }
    boolean valuesToo = !isListing();
    versionsKnown = true;
    round.clear();
    if (valuesToo) {
      partition.whole = true;
      missing.clear();
      coverage.forgetAcceptances();
      boolean rebuilt = state.bad;
      state.bad = false;
      state.sealed |= plan.throughSeal();
      state.caughtUpRank = plan.rank();
      state.eras = state.eras.withClean(state.eras.admission());
      partition.save();
      if (rebuilt) {
        unsavedRebuilds++;
        shard.store().whenDurable(() -> unsavedRebuilds--);
      }
      partition.spreadNews();
    }
  }

  private void backOff() {
    long retryNanos = shard.settings().retryInterval().toNanos();
    // Room seldom comes soon, and each try costs a peer a page of its listing.
    notBeforeNanos = shard.now() + (partition.starved ? 5 * retryNanos : retryNanos / 4);
  }
}
