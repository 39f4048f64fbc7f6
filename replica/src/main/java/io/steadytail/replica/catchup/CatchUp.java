package io.steadytail.replica.catchup;

import io.steadytail.core.Invariant;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Store;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.ShardStatus;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.catchup.Decision.Wait;
import io.steadytail.replica.catchup.Progress.Copied;
import io.steadytail.replica.catchup.Progress.Copying;
import io.steadytail.replica.catchup.Progress.Fetching;
import io.steadytail.replica.catchup.Progress.Listing;
import io.steadytail.replica.catchup.Progress.ListingAhead;
import io.steadytail.replica.catchup.Progress.Sifting;
import io.steadytail.replica.catchup.Progress.UnderFence;
import io.steadytail.replica.catchup.Progress.Unfenced;
import io.steadytail.replica.catchup.Progress.Whole;
import io.steadytail.replica.partition.MissingKeys;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.PartitionState;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.partition.Turns;
import io.steadytail.replica.peer.AcceptedLoss;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.Fitness;
import io.steadytail.replica.peer.Standing;
import io.steadytail.replica.peer.Watermarks;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Brings a replica from a start to whole (R4): it fences, lists the versions that it lacks, votes
 * on all other keys, and fetches the values. A known-bad disk skips the listing and votes last. One
 * that was sealed out lists before it opens its term, since that slows the others' reads.
 *
 * <p>A newcomer first copies in bulk without fencing, and catches up once the map swaps it in (R6).
 * {@link Progress} has the steps, and {@link Recovery} chooses and judges the sources.
 */
public final class CatchUp {
  private final Partition partition;
  private final PartitionState state;
  private final ShardContext shard;
  private final MissingKeys missing;
  private final Round round;
  private final Salvage salvage;
  private final Map<Integer, Standing> lastShown;

  private Progress progress;

  private boolean busy;
  private long notBeforeNanos;
  private long behindSinceNanos;
  private boolean wasWhole;
  private boolean awaitsRelief;
  private boolean awaitsConvoy;
  private boolean listedAhead;
  private boolean hasLeapt;
  private boolean diskChecked;
  private int unsavedRebuilds;

  public CatchUp(Partition partition, Map<Integer, Standing> lastShown) {
    this.partition = partition;
    this.state = partition.state;
    this.shard = partition.shard;
    this.missing = partition.missing;
    this.notBeforeNanos = shard.now();
    this.behindSinceNanos = shard.now();
    this.round = new Round(partition, source -> rules().mayLoseWith(source));
    this.salvage = new Salvage(partition, this::rules, lastShown);
    this.lastShown = lastShown;
    this.progress = firstStep(partition);
  }

  /**
   * Whether another disk may now be lost, as far as this replica can tell: it has caught up, is not
   * known bad after a crash either, can read all that it holds, and has had room for all that its
   * peers hold. Every report of health, every promotion and every leaver's drop goes by this.
   */
  public boolean isDone() {
    return partition.isWhole()
        && unsavedRebuilds == 0
        && partition.isIntact()
        && !partition.isStarved();
  }

  /** Whether it may be behind for want of room, but has lost nothing that it ever held. */
  public boolean isFullButGood() {
    return shard.peers().ownFitness() == Fitness.FULL
        && !state.isBad()
        && !state.eras().missedPurge()
        && unsavedRebuilds == 0
        && partition.isIntact();
  }

  public boolean hasFenced() {
    return progress instanceof UnderFence;
  }

  /** The silent member whose removal would let it vote, at no loss. Otherwise none. */
  public int heldUpBy() {
    return progress instanceof Unfenced(Wait cause) && cause.endsByRemoval()
        ? cause.nodes().getFirst()
        : Member.NONE;
  }

  /** Whether peers may count this disk: it has been checked for a rollback, or needs no check. */
  boolean mayBeListed() {
    return diskChecked || state.isBad() || state.isSealed();
  }

  public void restart() {
    if (progress instanceof Whole) {
      behindSinceNanos = shard.now();
      wasWhole = true;
      partition.accepted.endForOwnDisk();
    }
    partition.abandonAttempt();
    awaitsRelief = false;
    listedAhead = false;
    hasLeapt = false;
    set(firstStep(partition));
    notBeforeNanos = shard.now();
    shard.loop().execute(this::advance);
  }

  public void tick() {
    partition.accepted.tick(lastShown);
    if (!partition.isWhole()) {
      // A link that closed during a long wait would be too new for the next try, and so for ever.
      partition.sources().forEach(partition::peer);
    }
    partition.incarnation.noteStalled(isStalled());
    advance();
    int epoch = state.placement().epoch();
    if (progress instanceof Copied && partition.isIntact()) {
      shard.moves().copied(partition.id, epoch);
    } else if (isDone()) {
      behindSinceNanos = shard.now();
      if (partition.isNewcomer() && !partition.isSaving()) {
        shard.moves().ready(partition.id, epoch);
      }
    }
  }

  public ShardStatus.Behind describe() {
    Wait doing =
        switch (progress) {
          case Copying _, Copied _, Whole _ -> new Wait(stageOnceCopied(), List.of());
          case Unfenced(Wait cause) -> cause;
          case ListingAhead(Plan plan) ->
              new Wait(Stage.LISTING_VERSIONS, round.remaining(plan.sources()));
          case UnderFence step when isStalled() ->
              Wait.forPeers(
                  course(step.plan()).needed().stream()
                      .filter(node -> !partition.reaches(node))
                      .toList());
          case Sifting(Plan plan) -> new Wait(Stage.LISTING_VERSIONS, plan.sources());
          case Listing(Plan plan) ->
              new Wait(Stage.LISTING_VERSIONS, round.remaining(course(plan).needed()));
          case Fetching(Plan plan, _) -> whileFetching(plan);
        };
    Store.PartitionSize size = shard.store().size(partition.id);
    return new ShardStatus.Behind(
        partition.id,
        doing.stage(),
        doing.nodes(),
        partition.votes(),
        missing.size() + partition.damagedValues(),
        (shard.now() - behindSinceNanos) / 1_000_000,
        state.isBad(),
        state.isOnlyCopied(),
        size.values());
  }

  private Recovery rules() {
    return new Recovery(Situation.of(partition, partition.accepted.nodes()));
  }

  private Recovery.Course course(Plan plan) {
    return rules().steer(plan, round.pulled(), lastShown);
  }

  private boolean isStalled() {
    return progress instanceof UnderFence step
        && !step.knowsEveryVersion()
        // The rules imply this. It spares each tick of a long rebuild their cost.
        && !lastShown.keySet().stream().allMatch(partition::reaches)
        && course(step.plan()).awaitsTrustee();
  }

  private Stage stageOnceCopied() {
    if (!partition.isVoter()) {
      return Stage.MOVING;
    } else if (!partition.isIntact()) {
      return Stage.MENDING_DAMAGE;
    }
    return partition.isStarved() ? Stage.SHORT_OF_ROOM : Stage.FETCHING_VALUES;
  }

  private Wait whileFetching(Plan plan) {
    List<Integer> left = round.remaining(course(plan).needed());
    return left.isEmpty()
            && salvage.remaining(plan, round.pulled()).stream().anyMatch(salvage::isSilent)
        ? new Wait(Stage.WAITING_FOR_OPERATOR, rules().lostDisks(round.pulled()))
        : new Wait(Stage.FETCHING_VALUES, left);
  }

  private static Progress firstStep(Partition partition) {
    return partition.isNewcomer() && partition.state.placement().phase() == Placement.Phase.COPYING
        ? new Copying()
        : unfenced();
  }

  private static Unfenced unfenced() {
    return new Unfenced(Wait.forPeers(List.of()));
  }

  private void enter(Progress next) {
    Invariant.check(next.mayFollow(progress), "catch-up takes its steps in order");
    Invariant.check(
        !next.knowsEveryVersion() || !(state.isBad() || state.eras().missedPurge()),
        "a known-bad disk doesn't vote");
    set(next);
  }

  private void set(Progress next) {
    boolean listsOn = progress instanceof ListingAhead && next instanceof Listing;
    progress = next;
    awaitsConvoy =
        partition.isNewcomer()
            ? next instanceof Copying
            : next instanceof Fetching && state.isBad();
    partition.noteProgress(next.knowsEveryVersion(), next instanceof Whole);
    round.clear();
    salvage.clear();
    if (!listsOn && !(next instanceof Fetching fetching && fetching.listed())) {
      missing.clear();
    }
  }

  private void advance() {
    if (busy || partition.isClosed() || state.isSetAside() || shard.now() - notBeforeNanos < 0) {
      return;
    }
    switch (progress) {
      case Copying _ when awaitsConvoy -> joinConvoyOfMoves();
      case Copying _ -> inTurn(shard.copyTurns(), this::copy);
      case Unfenced _ when awaitsRelief -> inTurn(shard.catchUpTurns(), this::relieve);
      case Unfenced _ -> inTurn(shard.fencingTurns(), this::fence);
      case ListingAhead(Plan plan) -> inListingTurn(over -> listAhead(plan, over));
      case Sifting step -> inListingTurn(over -> sift(step.plan(), over));
      case Listing step -> inListingTurn(over -> pull(step, over));
      case Fetching step when awaitsConvoy -> joinConvoy(course(step.plan()).needed(), Work.REPAIR);
      case Fetching step -> {
        if (!wasWhole || !shard.isWinningVotes(behindSinceNanos)) {
          inTurn(shard.catchUpTurns(), over -> pull(step, over));
        }
      }
      case Copied _, Whole _ -> {}
    }
  }

  /** Holds until the next restart. */
  private BooleanSupplier thisAttempt() {
    int mine = partition.attempt();
    return () -> mine == partition.attempt();
  }

  private void inTurn(Turns turns, Consumer<Runnable> step) {
    if (round.pulled().isEmpty()) {
      turns.take(begin(step));
    } else {
      turns.takeNext(begin(step));
    }
  }

  private void inListingTurn(Consumer<Runnable> step) {
    if (isAwaited()) {
      inTurn(shard.awaitedTurns(), step);
    } else {
      shard.listings().join(partition.id, listedAhead || !round.pulled().isEmpty(), begin(step));
    }
  }

  /** Whether no request can succeed until this replica votes, so that pacing would spare none. */
  private boolean isAwaited() {
    boolean hasServed = wasWhole || !partition.incarnation.isFounder();
    return hasServed && partition.sources().stream().filter(this::seemsToVote).count() < 2;
  }

  private boolean seemsToVote(int node) {
    Standing shown = lastShown.get(node);
    return shown != null && shown.voting() && partition.reaches(node);
  }

  /** Makes a job of one step, which must end by running the task that it is handed. */
  private Consumer<Runnable> begin(Consumer<Runnable> step) {
    busy = true;
    BooleanSupplier wanted = thisAttempt();
    return release -> {
      Runnable over =
          () -> {
            Invariant.check(busy, "a step of catch-up ends once");
            busy = false;
            advance();
            release.run();
          };
      if (wanted.getAsBoolean()) {
        step.accept(over);
      } else {
        over.run();
      }
    };
  }

  private void fence(Runnable over) {
    BooleanSupplier wanted = thisAttempt();
    new Fencing(
            partition,
            this::rules,
            wanted,
            outcome -> {
              if (wanted.getAsBoolean()) {
                awaitsRelief = outcome instanceof Fencing.TooFull;
                switch (outcome) {
                  case Fencing.TooFull _ -> enter(unfenced());
                  case Fencing.Reserved(Plan plan) -> enter(new ListingAhead(plan));
                  case Fencing.Fenced(Plan plan) -> onFenced(plan);
                  case Fencing.Waiting(Wait cause) -> {
                    enter(new Unfenced(cause));
                    backOff();
                  }
                }
              }
              over.run();
            })
        .start();
  }

  /**
   * Stores nothing, and counts for nothing: each source is listed again under the fence, from where
   * this stopped. So it ends at the first failure, or once requests wait for this replica.
   */
  private void listAhead(Plan plan, Runnable over) {
    if (isAwaited() || round.remaining(plan.sources()).isEmpty()) {
      openTerm(plan);
      over.run();
      return;
    }
    BooleanSupplier wanted = thisAttempt();
    round.pullNext(
        new Round.Order(plan.sources(), Work.REPAIR, missing, 0),
        wanted,
        (_, counts) -> {
          if (wanted.getAsBoolean() && !counts) {
            openTerm(plan);
          }
          over.run();
        });
  }

  private void openTerm(Plan plan) {
    if (partition.incarnation.leads() && !state.isBad()) {
      listedAhead = true;
      Fencing.open(partition, plan);
      onFenced(plan);
    } else {
      restart();
    }
  }

  private void relieve(Runnable over) {
    awaitsRelief = false;
    Relief.start(
        partition,
        this::rules,
        thisAttempt(),
        () -> {
          backOff();
          over.run();
        });
  }

  private void onFenced(Plan plan) {
    diskChecked = true;
    if (state.isBad() && plan.sources().stream().anyMatch(rules()::isAccepted)) {
      // Such a source may keep a key that our cursor has passed, and that was since purged here.
      state.markDamaged();
    }
    if (state.eras().missedPurge()) {
      enter(new Sifting(plan));
    } else {
      enter(state.isBad() ? new Fetching(plan, false) : new Listing(plan));
    }
  }

  private void sift(Plan plan, Runnable over) {
    BooleanSupplier wanted = thisAttempt();
    new Sift(
            partition,
            this::rules,
            course(plan).needed(),
            answered -> rules().areEnough(plan, answered),
            answered -> rules().areComplete(plan, answered),
            rules().isAccepted(shard.self()),
            wanted,
            clean -> {
              if (clean) {
                enter(new Fetching(plan, false));
              } else if (wanted.getAsBoolean()) {
                if (!course(plan).hasTrustee()) {
                  restart();
                }
                backOff();
              }
              over.run();
            })
        .start();
  }

  private void copy(Runnable over) {
    Round.Order order = copyOrder();
    if (state.eras().missedPurge()) {
      siftBeforeCopying(order.sources(), over);
    } else {
      pullNext(order, () -> enter(new Copied()), over);
    }
  }

  private Round.Order copyOrder() {
    List<Integer> sources =
        partition.sources().stream().filter(node -> !shard.peers().isRemoved(node)).toList();
    // One that is sealed out may be in no state to list. The swap's fence brings it in.
    List<Integer> voting = sources.stream().filter(node -> node != state.fence().out()).toList();
    Work work = Convoys.workOf(state.placement(), shard.self(), shard.peers());
    return new Round.Order(voting, work, null, 0);
  }

  /** On less than two good disks' word it would keep failed writes, and pass for clean (R1). */
  private void siftBeforeCopying(List<Integer> voting, Runnable over) {
    BooleanSupplier wanted = thisAttempt();
    Predicate<Map<Integer, Standing>> twoGood = answered -> rules().areTwoTrusted(answered);
    new Sift(
            partition,
            this::rules,
            voting,
            twoGood,
            twoGood,
            false,
            wanted,
            clean -> {
              if (!clean && wanted.getAsBoolean() && voting.size() < 2) {
                // Only the swap's fence can bring a second, or the operator's word in its place.
                enter(new Copied());
              } else if (!clean) {
                backOff();
              }
              over.run();
            })
        .start();
  }

  /** A few moves are too few for their values to be neighbours, or else each one's own are. */
  private void joinConvoyOfMoves() {
    boolean gains = shard.copyTurns().isFull() && !state.eras().missedPurge();
    Round.Order order = copyOrder();
    joinConvoy(gains ? order.sources() : List.of(), order.work());
  }

  /** It takes no turn, since the more partitions go together, the less each costs. */
  private void joinConvoy(List<Integer> sources, Work work) {
    awaitsConvoy = false;
    if (!Convoys.suits(partition, sources)) {
      advance();
      return;
    }
    busy = true;
    BooleanSupplier wanted = thisAttempt();
    Consumer<Boolean> over =
        rejoins -> {
          busy = false;
          if (rejoins && wanted.getAsBoolean()) {
            awaitsConvoy = true;
            backOff();
          }
          advance();
        };
    shard.convoys().join(partition, work, sources, wanted, over);
  }

  private void pull(UnderFence step, Runnable over) {
    Plan plan = step.plan();
    List<Integer> sources = course(plan).needed();
    if (round.remaining(sources).stream().anyMatch(shard.peers()::isRemoved)) {
      restart();
      over.run();
      return;
    }
    List<Integer> keepers = salvage.remaining(plan, round.pulled());
    if (step instanceof Fetching && !keepers.isEmpty() && round.remaining(sources).isEmpty()) {
      salvageFrom(keepers.getFirst(), over);
      return;
    }
    MissingKeys listOnly = step instanceof Listing ? missing : null;
    Work work = listOnly != null && isAwaited() ? Work.FOREGROUND : Work.REPAIR;
    pullNext(new Round.Order(sources, work, listOnly, plan.rank()), () -> onAllPulled(step), over);
  }

  private void salvageFrom(int keeper, Runnable over) {
    BooleanSupplier wanted = thisAttempt();
    salvage.pull(
        keeper,
        round.pulled(),
        wanted,
        taken -> {
          if (wanted.getAsBoolean() && (taken || salvage.isOvertaken(round.pulled()))) {
            // That may have taken long, so the members get the last word.
            round.clear();
          } else if (wanted.getAsBoolean()) {
            backOff();
          }
          over.run();
        });
  }

  private void pullNext(Round.Order order, Runnable allPulled, Runnable over) {
    if (round.remaining(order.sources()).isEmpty()) {
      allPulled.run();
      over.run();
      return;
    }
    BooleanSupplier wanted = thisAttempt();
    round.pullNext(
        order,
        wanted,
        (source, counts) -> {
          if (wanted.getAsBoolean() && !counts) {
            afterFailure(source);
          }
          over.run();
        });
  }

  private void afterFailure(int source) {
    if (progress instanceof Listing(Plan plan) && missing.isFull()) {
      enter(new Fetching(plan, false));
      return;
    }
    if (progress instanceof UnderFence step
        && !step.knowsEveryVersion()
        && !partition.reaches(source)
        && !course(step.plan()).hasTrustee()) {
      // The others may have sealed since, and status should name whom we wait for.
      restart();
    }
    backOff();
  }

  private void onAllPulled(UnderFence step) {
    Plan plan = step.plan();
    if (!rules().areEnough(plan, round.pulled())) {
      restart();
      backOff();
      return;
    }
    if (plan.throughSeal() && state.isSealed() && mayHavePulledAStandIn(plan)) {
      // The partner can fence through our seal, and nothing is served before it has. To go on now
      // would strand every key, perhaps until the third is back (S17).
      round.clear();
      backOff();
      return;
    }
    if (!hasLeapt && rules().mayHaveLostEntries(plan, round.pulled())) {
      goOnWithoutLostEntries(plan);
    }
    if (step instanceof Fetching && !partition.slots.oldClaims().isEmpty()) {
      awaitClaims();
      return;
    }
    if (!step.knowsEveryVersion() && mayHaveMissedFailedWrites(plan)) {
      partition.reservations.strandAll();
    }
    if (step instanceof Listing) {
      // After a loss, the members' versions are not all that there are.
      enter(new Fetching(plan, !rules().isAfterLoss(plan, round.pulled())));
    } else {
      becomeWhole(plan);
    }
  }

  /** S17: a request's receipt may be gone. After a leap of the eras, none from before runs. */
  private void goOnWithoutLostEntries(Plan plan) {
    hasLeapt = true;
    if (mayHaveMissedFailedWrites(plan)) {
      partition.reservations.strandResults();
    }
    state.inherit(AcceptedLoss.erasAfterUncounted(state.eras()));
    partition.slots.voidIntentsBefore(plan.rank());
    partition.save();
    partition.spreadNews();
  }

  /**
   * S10: this disk may have held a decided entry, which is now only in others' memory. If it were
   * whole, they could restart and forget it. The next pulls bring the position that closes it.
   */
  private void awaitClaims() {
    partition.slots.awaitOnlyClaims();
    if (partition.isNewcomer()) {
      var close = new Body.CloseClaims(partition.slots.oldClaims());
      state.placement().voters().forEach(voter -> partition.call(voter, close, _ -> {}));
    }
    round.clear();
    backOff();
  }

  /** No catch-up reaches a newcomer, which may be about to join with the last copy of one (R1). */
  private boolean mayHaveMissedFailedWrites(Plan plan) {
    return (state.placement().phase() == Placement.Phase.SWAPPED && !partition.isNewcomer())
        || mayHavePulledAStandIn(plan);
  }

  /** Whether a source's node may yet come back with another disk, which nothing marks as old. */
  private boolean mayHavePulledAStandIn(Plan plan) {
    return round.pulled().entrySet().stream()
        .anyMatch(
            peer ->
                !rules().isAccepted(peer.getKey())
                    && !plan.setAside().contains(peer.getKey())
                    && !partition.showsAllItHas(peer.getValue()));
  }

  private void becomeWhole(Plan plan) {
    boolean rebuilt = state.isBad();
    boolean afterLoss = rules().isAfterLoss(plan, round.pulled());
    long forcedMark = rules().forcedMark(round.pulled());
    long mark = Math.max(partition.accepted.held().mark(), forcedMark);
    if (afterLoss && forcedMark > 0) {
      // A peer that recorded this loss first has closed the gate, so an open one is the operator's.
      if (!isRecorded(forcedMark)) {
        partition.inherit(Watermarks.of(partition.gate().afterLoss()));
      }
      state.inherit(AcceptedLoss.erasAfterUncounted(state.eras()));
    }
    if (afterLoss || (rebuilt && rules().isAccepted(shard.self()))) {
      partition.inherit(AcceptedLoss.ceilingAfter(mark));
    }
    state.caughtUp(plan.rank(), plan.throughSeal());
    if (afterLoss) {
      salvage.record(mark, round.heads());
    }
    enter(new Whole(plan));

    partition.starvedOf.clear();
    partition.save();
    if (rebuilt) {
      unsavedRebuilds++;
      shard.store().whenDurable(() -> unsavedRebuilds--);
    }
    partition.spreadNews();
  }

  /** A peer that has gone on no longer shows its own mark, which may have been the highest. */
  private boolean isRecorded(long forcedMark) {
    long known = state.watermarks().loss().mark();
    return known == forcedMark
        || (known > forcedMark && round.pulled().values().stream().anyMatch(Standing::whole));
  }

  private void backOff() {
    long retryNanos = shard.settings().retryInterval().toNanos();
    // Room seldom comes soon, and each try costs a peer a page of its listing.
    boolean full = partition.isStarved() || shard.peers().ownFitness() == Fitness.FULL;
    notBeforeNanos = shard.now() + (full ? 5 * retryNanos : retryNanos / 4);
  }
}
