package io.steadytail.replica;

import io.steadytail.engine.Pulse;
import io.steadytail.engine.Replication;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.catchup.CatchUp;
import io.steadytail.replica.catchup.Farewell;
import io.steadytail.replica.catchup.Repair;
import io.steadytail.replica.catchup.SealPull;
import io.steadytail.replica.catchup.TombstonePull;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.PartitionState;
import io.steadytail.replica.peer.AcceptedLoss;
import io.steadytail.replica.peer.Cursor;
import io.steadytail.replica.peer.Eras;
import io.steadytail.replica.peer.Escrow;
import io.steadytail.replica.peer.Fence;
import io.steadytail.replica.peer.Incarnations;
import io.steadytail.replica.peer.Standing;
import io.steadytail.replica.peer.Watermarks;
import io.steadytail.replica.purge.ExpirySweep;
import io.steadytail.replica.purge.Lapse;
import io.steadytail.replica.purge.Purge;
import io.steadytail.replica.seal.Seal;
import java.util.Map;
import java.util.TreeMap;

/** One partition's activities on this node, and how news from its other holders steers them. */
final class Replica {
  final Partition partition;
  final CatchUp catchUp;
  final Seal seal;

  private final PartitionState state;
  private final Repair repair;
  private final SealPull sealPull;
  private final Farewell farewell;
  private final TombstonePull tombstonePull;
  private final Purge purge;
  private final Lapse lapse;
  private final ExpirySweep expiry;
  private final Rest rest;

  /** What each holder last showed in this epoch. Any entry may be old, or from a past life. */
  private final Map<Integer, Standing> lastShown = new TreeMap<>();

  /** False while all that it holds are live writes, which no loss can have left behind. */
  private boolean mayHoldOldItems;

  Replica(Partition partition) {
    this.partition = partition;
    this.state = partition.state;
    this.mayHoldOldItems = hasItems();
    this.catchUp = new CatchUp(partition, lastShown);
    this.seal = new Seal(partition, lastShown);
    this.sealPull = new SealPull(partition, seal);
    this.farewell = new Farewell(partition, lastShown, this::startOver);
    this.repair = new Repair(partition, lastShown);
    this.tombstonePull = new TombstonePull(partition, catchUp);
    this.purge = new Purge(partition, lastShown);
    this.lapse = new Lapse(partition, repair.lastPulled());
    this.expiry = new ExpirySweep(partition);
    this.rest = new Rest(partition, lastShown);
    partition.slots.pullWith(this::pullSoon);
  }

  void tick() {
    partition.saveIfChanged();
    if (rest.lasts()) {
      return;
    }
    rest.end();
    catchUp.tick();
    farewell.tick();
    if (partition.proxy.isHeld()) {
      // The third seconds only a stamp that it knows, and can't call to ask.
      partition.spreadNews();
    }
    boolean purgeWaits = purge.tick();
    if (partition.isWhole()) {
      seal.tick();
      sealPull.tick();
      if (lapse.tick() || purgeWaits) {
        repair.hurry();
      }
      repair.tick();
      expiry.tick();
      if (!purge.isUrgent()) {
        rest.takeUntil(lapse.dueNanos(repair.dueNanos()));
      }
    } else {
      seal.tickWhileBehind();
      if (purgeWaits) {
        tombstonePull.hurry();
      }
      tombstonePull.tick();
    }
  }

  private void pullSoon() {
    rest.end();
    repair.hurry();
  }

  boolean isWorthDelayingAStop() {
    return seal.isWorthAwaiting() || farewell.isWorthAwaiting();
  }

  /** Stops voting, and runs R4 as after a start. */
  void startOver() {
    rest.end();
    sealPull.cancel();
    repair.cancel();
    purge.cancel();
    catchUp.restart();
  }

  /** Follows a newer placement that still names this node. */
  void moveTo(Placement next) {
    Placement last = state.placement();
    boolean wasNewcomer = partition.isNewcomer();
    boolean isNewcomer = next.newcomer() == partition.shard.self();
    // After a longer jump, the move that a newcomer finished may be one that was aborted.
    boolean promoted = last.phase() == Placement.Phase.SWAPPED && next.equals(last.promoted());
    state.moveTo(next);
    lastShown.clear();
    rest.end();
    if (isNewcomer && next.phase() == Placement.Phase.COPYING && hasItems()) {
      // They are left from a move whose end it never saw.
      state.markOldCopy();
    } else if (isNewcomer) {
      state.markBad();
    }
    partition.spreadNews();
    // Within one fence, epochs only rise.
    boolean fell = next.epoch() <= last.epoch();
    if (!partition.isWhole() || isNewcomer || (wasNewcomer && !promoted) || fell) {
      startOver();
    }
  }

  /** Takes in a holder's standing. Everything taken only rises, so a late one does no harm. */
  void learn(int from, Standing peer) {
    if (partition.isClosed()) {
      return;
    }
    if (state.incarnations().supersede(from, peer)) {
      partition.incarnation.learnBidToBeat(peer);
      return;
    }
    if (partition.incarnation.isSupersededBy(peer)) {
      close();
      partition.shard.moves().superseded(peer.incarnations().diskOf(partition.shard.self()));
      return;
    }
    checkForMissedLoss(peer.watermarks().loss());
    // What a peer remembers from before a loss is of disks that are gone. A reply shows it later.
    boolean knowsLastLoss = peer.watermarks().loss().mark() >= state.watermarks().loss().mark();
    if (knowsLastLoss) {
      checkForOldCopy(peer);
    }
    learnIncarnations(peer, knowsLastLoss);
    if (peer.placement().epoch() == state.placement().epoch()) {
      lastShown.put(from, peer);
    }
    Fence theirs = peer.fence();
    boolean isOut = theirs.out() == partition.shard.self();
    if (isOut) {
      partition.proxy.noteLeftOut(theirs);
    }
    if (isOut && theirs.term() >= state.fence().term() && catchUp.hasFenced()) {
      // The others went on without us. Only a new term ends their seal and lets our votes count.
      startOver();
    }
    if (knowsLastLoss) {
      learnEras(peer.eras());
    }
    partition.inherit(knowsLastLoss ? peer.watermarks() : peer.watermarks().withoutGate());
    long lossMark = state.watermarks().loss().mark();
    if (lossMark > 0 && !state.isSetAside()) {
      partition.shard.store().replication().raiseLossMark(partition.id, lossMark);
    }
    if (knowsLastLoss) {
      checkForRollback(peer.cursor(), peer.presence().pulsesHeard());
    }
    state.noteReservedBy(from, peer);
    partition.incarnation.checkContinuity(from, peer);
    if (peer.reserved() > state.reserved()) {
      state.reserve(peer.reserved());
      partition.save();
    }
    if (!isOut && state.fence().yieldsTo(theirs)) {
      Escrow escrow = peer.escrow();
      partition.adopt(theirs, escrow == null ? null : escrow.forPartner());
    }
    partition.notePeersFence(theirs);
    cleanAlongWith(peer);
    partition.barrier.noteShown(from, peer);
    rest.endIfUnsettled();
  }

  /**
   * Hears of an earlier loss from an operator's order, since every member may have forgotten it.
   */
  void recall(AcceptedLoss earlier) {
    if (!partition.isWhole()
        && earlier.mark() > state.watermarks().loss().mark()
        && !partition.hasPartedFrom(earlier)) {
      checkForMissedLoss(earlier);
      partition.inherit(new Watermarks(0, 0, earlier));
    }
  }

  void close() {
    partition.close();
    startOver();
  }

  boolean hasItems() {
    return Holdings.hasItems(partition.shard.store(), partition.id) || partition.slots.haveBegun();
  }

  private void learnIncarnations(Standing peer, boolean withFences) {
    if (catchUp.hasFenced()
        && peer.fence().rank() > state.fence().rank()
        && !partition.incarnation.isNamedBy(peer)) {
      // The others have forgotten this process, so another may have taken that fence in its name.
      startOver();
    }
    Incarnations shown = withFences ? peer.incarnations() : peer.incarnations().withoutFences();
    if (state.inherit(shown)) {
      partition.save();
    }
  }

  private void learnEras(Eras theirs) {
    Eras before = state.eras();
    if (!state.inherit(theirs)) {
      return;
    }
    boolean fellBehind = state.eras().missedPurge() && !before.missedPurge();
    if (fellBehind) {
      startOver();
    }
    partition.save();
  }

  /**
   * An era is clean here only once a whole peer shows it under our own fence (R8). Anyone else may
   * have it from a pair that went on without us, and that will purge in it.
   */
  private void cleanAlongWith(Standing peer) {
    if (partition.isWhole()
        && peer.whole()
        && peer.fence().term() == state.fence().term()
        && peer.fence().out() == state.fence().out()
        && peer.eras().admission() > state.eras().clean()) {
      state.purges().markClean(peer.eras().admission());
      partition.save();
    }
  }

  /**
   * A member may have got a lost disk back, and a newcomer starts from what it kept or had copied.
   * A conditional write ranks just above its base, so their items could undo those made since.
   */
  private void checkForMissedLoss(AcceptedLoss loss) {
    if (loss.leftOut(
        partition.shard.store().replication(), partition.id, state.watermarks().loss())) {
      // These tell of disks that are gone, and would make the new ones seem old.
      state.forgetLostDisks();
      state.purges().forgetErasPastLeapOf(loss);
      if (mayHoldOldItems && hasItems()) {
        state.setAside();
        partition.save();
        startOver();
      }
    }
    mayHoldOldItems = true;
  }

  /**
   * A failed write may be here that no voter has any more (R1): because this node went on with
   * another disk, or because a newcomer's source did or was left out. Nobody pulls from a newcomer.
   */
  private void checkForOldCopy(Standing peer) {
    boolean sourcesChanged =
        partition.isNewcomer() && state.isBad() && state.fence().yieldsTo(peer.fence());
    if (!partition.isWhole()
        && !state.eras().isOldCopy()
        && (sourcesChanged || partition.incarnation.ranElsewhere(peer))
        && (!state.isBad() || hasItems() || partition.ingest.hasCopied())) {
      state.markOldCopy();
      partition.save();
      startOver();
    } else if (sourcesChanged && (state.eras().isOldCopy() || peer.fence().excludesSomeone())) {
      // Its sift may have gone by that source's word, or its first items be on their way from it.
      startOver();
    }
  }

  /** A cursor or a pulse past the end of our history shows that this disk is an old copy. */
  private void checkForRollback(Cursor intoUs, int pulsesHeard) {
    Replication history = partition.shard.store().replication();
    var heard = new Pulse(intoUs.position().opening(), pulsesHeard);
    if (!partition.isWhole()
        && (!state.isBad() || state.isOnlyCopied())
        && intoUs.fenceRank() >= state.caughtUpRank()
        && !(history.hasReached(intoUs.position()) && history.hasSaved(heard))) {
      state.markBad();
      partition.save();
      startOver();
    }
  }
}
