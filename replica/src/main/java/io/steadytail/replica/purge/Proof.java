package io.steadytail.replica.purge;

import io.steadytail.core.ClusterVersion;
import io.steadytail.core.Version;
import io.steadytail.engine.Entry;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.partition.Barrier;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.PartitionState;
import io.steadytail.replica.partition.PurgeMark;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Consumers;
import io.steadytail.replica.peer.Eras;
import io.steadytail.replica.peer.Standing;
import io.steadytail.replica.peer.Watermarks;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Says which of a replica's tombstones and records may go, and has every condition for that (R7).
 * Each step raises a number, and waits until the {@link Barrier} finds it stable.
 *
 * <ol>
 *   <li>It notes the head of its log, and raises the <i>floor</i>. Once that is stable, all hold
 *       its tombstones, and later writes outrank them. It saves this as a {@link PurgeMark}.
 *   <li>It moves on two <i>eras</i>, which refuses stores from before that. Once the second is
 *       stable, no write at or below the floor is in flight, and every quorum has those that any
 *       member has.
 *   <li>It calls the floor <i>settled</i> (C9). A conditional write that finds a key absent then
 *       ranks just above it.
 *   <li>Once that is stable, whatever a member lacks later on is above the floor, and is never
 *       taken for a purged key (R11). It calls the floor <i>forgotten</i>.
 * </ol>
 *
 * <p>All four are saved, so a restart or a move repeats only the wait that it interrupts. The last
 * three are the partition's: any whole member may take them, and the others inherit them.
 *
 * <p>A sealed pair needs no word from the third, whose votes count for nothing until it has caught
 * up, and which then finds that it missed a purge (R8). That makes its disk known bad for a while.
 * So a pair readies a proof as the index fills, and uses it only when room is short.
 *
 * <p>While a consumer holds a mark back, further marks take the same steps for the records alone.
 */
final class Proof {
  private static final int HURRIED_ERAS_PER_INTERVAL = 10;

  private final Partition partition;
  private final PartitionState state;
  private final ShardContext shard;
  private final Barrier barrier;
  private final Map<Integer, Standing> lastShown;

  /** Its floor is not yet stable, so it has no era. */
  private @Nullable PurgeMark begun;

  /** A pair's earlier mark, which waits only for room to be short. */
  private @Nullable PurgeMark ready;

  /** A later mark, while the saved one waits for a consumer. */
  private @Nullable PurgeMark ofRecords;

  private int era;
  private long eraSinceNanos;
  private int sealedTerm = -1;

  /** The member that the pair has left out can't be clean in it. */
  private int eraOfPair;

  Proof(Partition partition, Map<Integer, Standing> lastShown) {
    this.partition = partition;
    this.state = partition.state;
    this.shard = partition.shard;
    this.barrier = partition.barrier;
    this.lastShown = lastShown;
    this.era = state.eras().admission();
    this.eraSinceNanos = shard.now() - state.purges().eraAgeTenths() * tenthNanos();
  }

  void cancel() {
    begun = null;
    ready = null;
    ofRecords = null;
  }

  /** Takes the step that is due. Returns the mark up to which entries may now go, if any. */
  @Nullable PurgeMark advance() {
    noteEra();
    if (partition.isSaving() || state.eras().missedPurge() || state.isSetAside()) {
      return null;
    }
    PurgeMark mark = state.purges().mark();
    if (mark != null && isProven(mark) && takesTombstones(mark)) {
      return mark;
    }
    if (ready != null && isProven(ready) && takesTombstones(ready)) {
      return ready;
    }
    if (ofRecords != null && isProven(ofRecords)) {
      return ofRecords;
    }
    if (!barrier.isOpen() || (state.isSealed() && !pairNeedsRoom(0.5))) {
      return null;
    }
    if (ready != null && state.isSealed() && pairNeedsRoom(1) && isRipe(ready)) {
      finish(ready);
    } else if (mark == null) {
      mark(this::keep);
    } else if (!partition.isWhole()) {
      return null; // The whole members take the other steps.
    } else if (!isRipe(mark)) {
      endEra();
    } else if (!state.isSealed() || pairNeedsRoom(1)) {
      finish(mark);
    } else {
      ready = mark;
      state.purges().dropMark();
    }
    return null;
  }

  /** Call it once all that the mark covers is gone, or must stay for other reasons. */
  void onPurged(PurgeMark mark) {
    ready = null;
    ofRecords = mark.equals(ofRecords) ? null : ofRecords;
    if (mark.equals(state.purges().mark())) {
      state.purges().dropMark();
    }
  }

  /** Whether a proven mark lets more than its records go. */
  boolean takesTombstones(PurgeMark mark) {
    return state.eras().tombstonesPurged() >= mark.era();
  }

  /** Without its tombstone, a record would look like a proposal that is yet to be committed. */
  boolean mayGo(Entry tombstone) {
    return tombstone.version().counter() <= state.eras().forgotten()
        && partition.records.newestRank(tombstone.key()).equals(Version.ABSENT);
  }

  /** One that is behind can't raise what is forgotten, so it takes what the last purge allows. */
  private boolean isProven(PurgeMark mark) {
    Eras eras = state.eras();
    long floor = partition.isWhole() ? mark.floor() : Math.min(mark.floor(), eras.settled());
    return eras.purged() >= mark.era() && eras.forgotten() >= floor;
  }

  private void keep(PurgeMark mark) {
    state.purges().keepMark(mark);
    partition.saveCursors();
  }

  private void mark(Consumer<PurgeMark> made) {
    if (begun == null && partition.awaitsPurge()) {
      long highest = shard.store().size(partition.id).highestTombstoneCounter();
      // Peers have pulled this head only if they saw a floor that it did not show before.
      long floor = Math.max(highest, state.eras().floor() + 1);
      begun = new PurgeMark(shard.store().replication().head().sequence(), floor, 0);
      state.purges().raiseFloor(floor);
      partition.spreadNews();
    } else if (begun != null && barrier.stable().floor() >= begun.floor()) {
      // Peers' eras are inherited on first contact, so ours is the highest.
      made.accept(new PurgeMark(begun.sequence(), begun.floor(), state.eras().admission() + 2));
      begun = null;
    }
  }

  private int eraOf(PurgeMark mark) {
    return state.isSealed() ? Math.max(mark.era(), eraOfPair) : mark.era();
  }

  private boolean isRipe(PurgeMark mark) {
    return barrier.stable().era() >= eraOf(mark);
  }

  /** No member gets more than one era ahead of another, unless it is left out. */
  private void endEra() {
    if (barrier.stable().era() >= era && shard.now() - eraSinceNanos >= leastEraNanos()) {
      state.purges().beginEra();
      partition.spreadNews();
    }
  }

  private void finish(PurgeMark mark) {
    Eras eras = state.eras();
    if (eras.tombstonesPurged() < eraOf(mark) || eras.settled() < mark.floor()) {
      if (awaitsConsumer(eraOf(mark))) {
        advanceRecords();
        return;
      }
      if (!awaitsNewcomer(eraOf(mark))) {
        state.purges().settlePurge(eraOf(mark), mark.floor());
        partition.spreadNews();
      }
    } else {
      forget(mark);
    }
  }

  /** No consumer needs records. Release 0.4.0 would take the tombstones with them. */
  private void advanceRecords() {
    if (state.isSealed() || shard.peers().clusterVersion() < ClusterVersion.REVISED_RULES) {
      return;
    }
    Eras eras = state.eras();
    if (ofRecords == null) {
      if (!partition.records.isEmpty()) {
        mark(made -> ofRecords = made);
      }
    } else if (!isRipe(ofRecords)) {
      endEra();
    } else if (eras.purged() >= ofRecords.era() && eras.settled() >= ofRecords.floor()) {
      forget(ofRecords);
    } else if (!awaitsNewcomer(ofRecords.era())) {
      state.inherit(eras.purgingRecords(ofRecords.era(), ofRecords.floor()));
      partition.spreadNews();
    }
  }

  private void forget(PurgeMark mark) {
    if (state.isSealed() || barrier.stable().settled() >= mark.floor()) {
      // Each of a pair holds every write as it is.
      state.purges().forgetUpTo(mark.floor());
      partition.spreadNews();
    }
  }

  /** Nothing rests on a newcomer, but one that misses a purge must compare all its keys again. */
  private boolean awaitsNewcomer(int purgeEra) {
    if (state.placement().phase() == Placement.Phase.STABLE) {
      return false;
    }
    Standing shown = lastShown.get(state.placement().newcomer());
    boolean hasHadAnEra = shard.now() - eraSinceNanos >= shard.settings().eraInterval().toNanos();
    return (shown == null || shown.eras().clean() < purgeEra)
        && !(hasHadAnEra && shard.isShortOfRoom());
  }

  /** Nothing rests on a consumer either, but one that misses a purge must list all keys (R15). */
  private boolean awaitsConsumer(int purgeEra) {
    Consumers consumers = state.watermarks().consumers();
    if (consumers.holds().isEmpty()) {
      return false;
    }
    long nowMillis = partition.time.agreedMillis();
    if (!consumers.holdBack(purgeEra, nowMillis)) {
      partition.inherit(Watermarks.of(consumers.endingAt(nowMillis)));
      return false;
    }
    return !shard.isShortOfRoom()
        && !shard.store().room(true, false).isFull()
        && state.eras().hasSettledItsPurges();
  }

  private void noteEra() {
    if (era != state.eras().admission()) {
      era = state.eras().admission();
      eraSinceNanos = shard.now();
    }
    noteEraAge();
    if (state.isSealed() && sealedTerm != state.fence().term()) {
      sealedTerm = state.fence().term();
      eraOfPair = era + 2;
    }
  }

  /** Or no era would end while every member restarts within each. A calm replica adds no saves. */
  private void noteEraAge() {
    int tenths = (int) Math.min(10, (shard.now() - eraSinceNanos) / tenthNanos());
    if (tenths > state.purges().eraAgeTenths()) {
      state.purges().noteEraAge(tenths);
      if (state.purges().mark() != null && barrier.ageNanos() < 10 * tenthNanos()) {
        partition.saveCursors();
      }
    }
  }

  private long tenthNanos() {
    return shard.settings().eraInterval().toNanos() / 10;
  }

  /** A short era is as safe as a long one, but a store that outlasts it may be refused (R7). */
  private long leastEraNanos() {
    if (!state.eras().hasSettledItsPurges()) {
      // After an upgrade, conditional writes of new keys wait for this purge.
      return 0;
    }
    long usual = shard.settings().eraInterval().toNanos();
    // A pair began its proof late, and what room is left may not last for two usual eras.
    boolean hurries = state.isSealed() && shard.isShortOfRoom();
    return hurries ? usual / HURRIED_ERAS_PER_INTERVAL : usual;
  }

  /** Nothing is gained by waiting for a third that is removed. */
  private boolean pairNeedsRoom(double partOfLimit) {
    return shard.peers().isRemoved(state.fence().out())
        || shard.store().indexShare() >= partOfLimit * shard.settings().pairPurgesAt();
  }
}
