package io.steadytail.replica.partition;

import io.steadytail.core.Loop;
import io.steadytail.core.pace.Pacer;
import io.steadytail.engine.Store;
import io.steadytail.engine.WritableStore;
import io.steadytail.replica.ReplicaCounters;
import io.steadytail.replica.ReplicaSettings;
import io.steadytail.replica.ShardReplicas;
import io.steadytail.replica.catchup.Convoys;
import io.steadytail.replica.paged.Orders;
import io.steadytail.replica.peer.Peers;
import io.steadytail.replica.slot.SlotMemory;

/** What all the partitions of one shard share. */
public record ShardContext(
    int self,
    Birth birth,
    Loop loop,
    Store store,
    Ingest.Access ingestAccess,
    Pacer pacer,
    ReplicaSettings settings,
    Peers peers,
    ShardReplicas.MoveListener moves,
    ReplicaCounters counters,
    RepairDebt debt,
    SourceLoad sourceLoad,
    Convoys convoys,
    MissingKeys.Budget missingBudget,
    Reservations.Budget reservationBudget,
    SlotMemory slotMemory,
    Orders orders,
    Turns fencingTurns,
    ListingLine listings,
    Turns awaitedTurns,
    Turns catchUpTurns,
    Turns copyTurns,
    Turns sealTurns,
    Turns repairTurns) {
  /** Each kind has its own turns, so that long copies delay neither votes, seals nor handovers. */
  public static ShardContext of(
      int self,
      long disk,
      Loop loop,
      WritableStore store,
      Pacer pacer,
      ReplicaSettings settings,
      Peers peers,
      ShardReplicas.MoveListener moves) {
    return new ShardContext(
        self,
        new Birth(disk, peers.life()),
        loop,
        store,
        new Ingest.Access(store),
        pacer,
        settings,
        peers,
        moves,
        new ReplicaCounters(),
        new RepairDebt(loop, pacer),
        new SourceLoad(),
        new Convoys(),
        new MissingKeys.Budget(settings.missingKeysBudget()),
        new Reservations.Budget(),
        new SlotMemory(),
        new Orders(),
        new Turns(loop, 32),
        new ListingLine(new Turns(loop, 8)),
        new Turns(loop, 64),
        new Turns(loop, 12),
        // Tests have small pages and few partitions, and must reach convoys too.
        new Turns(loop, Math.min(12, settings.pageEntries())),
        new Turns(loop, 64),
        new Turns(loop, 8));
  }

  /** Whether the index is so full that purging waits for neither a third member nor a consumer. */
  public boolean isShortOfRoom() {
    return store().indexShare() >= settings().pairPurgesAt();
  }

  /** What admitted writes and claimed entries may yet add to the index. */
  public long indexBytesUnderWay() {
    return reservationBudget.indexBytes() + slotMemory.claimedIndexBytes();
  }

  public long now() {
    return loop.nowNanos();
  }

  /**
   * Whether a partition's values should wait for other partitions' listings. Those would queue
   * behind the values at the peers, whose disks carry this replica's reads until it votes. The wait
   * is bounded, as a listing may never end. It is not for a process that has just started, whose
   * cold code is better off voting late.
   */
  public boolean isWinningVotes(long behindSinceNanos) {
    return (fencingTurns.isBusy() || listings.isBusy() || awaitedTurns.isBusy())
        && now() - behindSinceNanos < 10 * settings.retryInterval().toNanos();
  }
}
