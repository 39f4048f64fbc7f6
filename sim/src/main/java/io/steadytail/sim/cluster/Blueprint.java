package io.steadytail.sim.cluster;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.engine.EngineSettings;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.protocol.collection.Paging;
import io.steadytail.replica.ReplicaSettings;
import io.steadytail.scheduler.SchedulerSettings;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * The shape and pace of a simulated cluster. Sizes and intervals are tiny, so that a few virtual
 * seconds hold many flushes, cleanings, seals and eras.
 *
 * @param maxShards each node has from one to this many
 * @param throughCodecs whether messages go through their bytes, which is slower
 */
public record Blueprint(
    int nodes,
    int maxShards,
    boolean throughCodecs,
    ClusterSettings cluster,
    ReplicaSettings replica,
    EngineSettings engine,
    SchedulerSettings scheduler) {
  private static final int KIB = 1024;
  private static final long MILLI = 1_000_000;

  public Blueprint {
    if (replica.interpreter().equals(Interpreter.NONE)) {
      replica = replica.withInterpreter(SimScripts.INTERPRETER);
    }
  }

  /** One partition on three nodes, so that a scenario knows where every key lives. */
  public static Blueprint onePartition() {
    return new Blueprint(
        3,
        1,
        true,
        ClusterSettings.defaults().withPartitions(1),
        new ReplicaSettings(
            Duration.ofMillis(20),
            Duration.ofMillis(40),
            Duration.ofMillis(50),
            Duration.ofMillis(150),
            Duration.ofMillis(50),
            Duration.ofHours(1),
            4,
            1000,
            ReplicaSettings.defaults().pairPurgesAt(),
            4),
        engine(4 * KIB, 16 * KIB, 8 * KIB, 256 * KIB, 500 * MILLI),
        SchedulerSettings.defaults());
  }

  public static Blueprint draw(RandomGenerator random, int nodes, int slowdown) {
    long pingMillis = slowdown * random.nextLong(10, 40);
    ReplicaSettings replica =
        new ReplicaSettings(
            Duration.ofMillis(pingMillis),
            Duration.ofMillis(slowdown * random.nextLong(20, 100)),
            Duration.ofMillis((long) slowdown * oneOf(random, 20, 60, 150, 600)),
            Duration.ofMillis(pingMillis * oneOf(random, 2, 3, 6, 20)),
            Duration.ofMillis(oneOf(random, 1, 20, 100)),
            // Comparing every version hides a cursor's mistakes, so most runs never do.
            Duration.ofMillis(oneOf(random, 700, 3_600_000, 3_600_000, 3_600_000)),
            oneOf(random, 1, 3, 64),
            oneOf(random, 2, 1000, 1000),
            // Seeds have too few keys to fill an index.
            oneOf(random, 0, 1, 1, 1),
            oneOf(random, 0, 1, 64, 64),
            // Room for three, or for all.
            oneOf(random, 700, 1 << 20, 1 << 20, 1 << 20),
            // A snapshot from since the last pulse passes for a restart, and must be tried too.
            Duration.ofMillis(pingMillis % 2 == 0 ? 6000 : 5 * pingMillis),
            SimScripts.INTERPRETER,
            // Small enough for a few rows to fill several pages.
            new Paging(pingMillis % 4 == 0 ? 24 : 10, pingMillis % 3 == 0 ? 64 : 2));
    // Partitions are rebuilt in a convoy only if several share a source.
    int several = pingMillis % 3 == 0 ? 2 : 4;
    return new Blueprint(
        nodes,
        oneOf(random, 1, 1, 1, 2),
        random.nextInt(4) == 0,
        ClusterSettings.defaults()
            .withPartitions(nodes > 3 ? oneOf(random, 2, 4) : oneOf(random, 1, 1, several)),
        replica,
        engine(
            oneOf(random, 2 * KIB, 4 * KIB, 64 * KIB),
            16 * KIB,
            oneOf(random, 4 * KIB, 16 * KIB),
            oneOf(random, 8 * KIB, 256 * KIB),
            oneOf(random, 300, 3000) * MILLI),
        random.nextInt(4) == 0 ? SchedulerSettings.unthrottled() : SchedulerSettings.defaults());
  }

  /** A sealed pair purges as if its indexes were always short of room. */
  public Blueprint withEagerPairs() {
    ReplicaSettings eager =
        new ReplicaSettings(
            replica.pingInterval(),
            replica.retryInterval(),
            replica.repairInterval(),
            replica.sealAfter(),
            replica.eraInterval(),
            replica.rescanInterval(),
            replica.pageEntries(),
            replica.missingKeysBudget(),
            0,
            replica.receipts());
    return new Blueprint(nodes, maxShards, throughCodecs, cluster, eager, engine, scheduler);
  }

  public Blueprint withReservationBytes(int bytes) {
    ReplicaSettings bounded = replica.withReservationBytes(bytes);
    return new Blueprint(nodes, maxShards, throughCodecs, cluster, bounded, engine, scheduler);
  }

  /** No pulse shows a snapshot's age, as none does if it is from the last few seconds. */
  public Blueprint withRarePulses() {
    ReplicaSettings rare = replica.withPulseInterval(Duration.ofHours(1));
    return new Blueprint(nodes, maxShards, throughCodecs, cluster, rare, engine, scheduler);
  }

  public Blueprint withInterpreter(Interpreter interpreter) {
    ReplicaSettings other = replica.withInterpreter(interpreter);
    return new Blueprint(nodes, maxShards, throughCodecs, cluster, other, engine, scheduler);
  }

  public Blueprint withPageBytes(int bytes) {
    ReplicaSettings other = replica.withPaging(new Paging(bytes, 4));
    return new Blueprint(nodes, maxShards, throughCodecs, cluster, other, engine, scheduler);
  }

  public Blueprint withIndexBytes(long bytes) {
    EngineSettings bounded = engine.withMemory(engine.cacheBytes(), bytes);
    return new Blueprint(nodes, maxShards, throughCodecs, cluster, replica, bounded, scheduler);
  }

  public Blueprint withCluster(ClusterSettings settings) {
    return new Blueprint(nodes, maxShards, throughCodecs, settings, replica, engine, scheduler);
  }

  private static EngineSettings engine(
      int cacheBytes, int segmentBytes, int tailBytes, int pendingBytes, long scrubPauseNanos) {
    EngineSettings tiny = EngineSettings.tiny();
    return new EngineSettings(
        cacheBytes,
        tiny.indexBytes(),
        tiny.offHeap(),
        tiny.slabBytes(),
        tiny.sliceBytes(),
        segmentBytes,
        segmentBytes,
        pendingBytes,
        tiny.commitIntervalNanos(),
        tailBytes,
        tiny.spaceRatio(),
        100 * MILLI,
        scrubPauseNanos,
        tiny.scrubBytesPerSecond());
  }

  private static int oneOf(RandomGenerator random, int... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
