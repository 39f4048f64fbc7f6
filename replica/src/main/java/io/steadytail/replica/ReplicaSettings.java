package io.steadytail.replica;

import io.steadytail.protocol.change.Interpreter;
import io.steadytail.protocol.collection.Paging;
import java.time.Duration;

/**
 * The pace of the replica protocol. Safety depends on none of these.
 *
 * @param pingInterval how often shards that share partitions show that they are alive
 * @param retryInterval how long a request to a peer waits before it is sent again
 * @param repairInterval how often a whole partition asks each peer what changed
 * @param sealAfter how long a peer is silent before the other two go on without it
 * @param eraInterval the usual length of an era; a write that takes longer may be refused
 * @param rescanInterval how often all versions are compared, for what cursors can't see
 * @param pageEntries the most keys in one listing
 * @param missingKeysBudget how many lacking keys a shard tracks so as to vote before it is whole
 * @param pairPurgesAt the share of the index from which a sealed pair purges without the third
 * @param receipts how many coordinators' last conditional writes a key remembers; at most 1,024
 * @param reservationBytes the heap for a shard's open reservations, and again for stranded ones
 * @param pulseInterval how often a shard saves a pulse, by which peers tell the age of its disk
 * @param interpreter runs the scripts of the rounds that it proposes
 * @param paging how the changes that it runs divide a large collection
 */
public record ReplicaSettings(
    Duration pingInterval,
    Duration retryInterval,
    Duration repairInterval,
    Duration sealAfter,
    Duration eraInterval,
    Duration rescanInterval,
    int pageEntries,
    int missingKeysBudget,
    double pairPurgesAt,
    int receipts,
    int reservationBytes,
    Duration pulseInterval,
    Interpreter interpreter,
    Paging paging) {

  /** With room for some 80,000 reservations of each kind. */
  public ReplicaSettings(
      Duration pingInterval,
      Duration retryInterval,
      Duration repairInterval,
      Duration sealAfter,
      Duration eraInterval,
      Duration rescanInterval,
      int pageEntries,
      int missingKeysBudget,
      double pairPurgesAt,
      int receipts) {
    this(
        pingInterval,
        retryInterval,
        repairInterval,
        sealAfter,
        eraInterval,
        rescanInterval,
        pageEntries,
        missingKeysBudget,
        pairPurgesAt,
        receipts,
        16 << 20,
        repairInterval.multipliedBy(2),
        Interpreter.NONE,
        Paging.DEFAULT);
  }

  public ReplicaSettings withReservationBytes(int bytes) {
    return with(bytes, pulseInterval, interpreter, paging);
  }

  public ReplicaSettings withPulseInterval(Duration interval) {
    return with(reservationBytes, interval, interpreter, paging);
  }

  public ReplicaSettings withInterpreter(Interpreter scripts) {
    return with(reservationBytes, pulseInterval, scripts, paging);
  }

  public ReplicaSettings withPaging(Paging pages) {
    return with(reservationBytes, pulseInterval, interpreter, pages);
  }

  private ReplicaSettings with(
      int bytes, Duration betweenPulses, Interpreter scripts, Paging pages) {
    return new ReplicaSettings(
        pingInterval,
        retryInterval,
        repairInterval,
        sealAfter,
        eraInterval,
        rescanInterval,
        pageEntries,
        missingKeysBudget,
        pairPurgesAt,
        receipts,
        bytes,
        betweenPulses,
        scripts,
        pages);
  }

  public static ReplicaSettings defaults() {
    return new ReplicaSettings(
        Duration.ofMillis(200),
        Duration.ofSeconds(1),
        Duration.ofSeconds(3),
        Duration.ofSeconds(3),
        Duration.ofMinutes(1),
        Duration.ofHours(12),
        256,
        1_500_000,
        0.8,
        1024);
  }
}
