package io.steadytail.scheduler.model;

import io.steadytail.scheduler.Scheduler;
import io.steadytail.scheduler.SchedulerSettings;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.List;
import org.HdrHistogram.Histogram;

/**
 * A node of two shards around the real scheduler. Its load is set through its fields, and starts as
 * the customer's load on one node. There are no other replicas, so no hedge hides a slow read.
 */
public final class ModelNode {
  public double readsPerSecond = 2_500;
  public double writesPerSecond = 10_000;
  public double diskShareOfReads = 1;
  public double hedgeShareOfReads = 0.03;
  public long readCpuNanos = 10_000;
  public long writeCpuNanos = 25_000;

  /** Cleaning reads two bytes and writes one for each byte of this debt. Writes add to it. */
  public double debtBytes;

  public double debtLimitBytes = 1e9;

  /** Values to read one by one for a peer, or to write as they come from peers. */
  public double valuesToServe;

  public double valuesToStore;
  public int valuesPerSlice = 16;

  /** How many of the reads of a slice for a peer are in its estimate. */
  public double declaredShareOfReads = 1;

  public long storeCpuNanos;
  public double repairUrgency = 0.7;

  public long readsServed;
  public long writesServed;
  public long hedgesServed;
  public long readsRefused;
  public long writesRefused;
  public final Scheduler scheduler;

  final Histogram readMicros = new Histogram(2);
  private final SimWorld world;
  private final List<ModelShard> shards;

  public ModelNode(SimWorld world, Device device, SchedulerSettings settings) {
    this.world = world;
    scheduler = new Scheduler(settings);
    shards = List.of(new ModelShard(this, world, device), new ModelShard(this, world, device));
    shards.forEach(ModelShard::start);
  }

  /** From now on other processes take the loops' cores for part of each period. */
  public void starveLoops(Duration lost, Duration period) {
    shards.forEach(shard -> shard.loseCore(lost.toNanos()));
    world.schedule(period.toNanos(), () -> starveLoops(lost, period));
  }

  /** The read tail in the worst of some 10-second windows, in milliseconds. */
  public record Tail(double p99, double p999) {}

  public Tail run(int windows) {
    Tail worst = new Tail(0, 0);
    for (int i = 0; i < windows; i++) {
      readMicros.reset();
      world.runFor(Duration.ofSeconds(10));
      worst =
          new Tail(
              Math.max(worst.p99, readMicros.getValueAtPercentile(99) / 1e3),
              Math.max(worst.p999, readMicros.getValueAtPercentile(99.9) / 1e3));
    }
    return worst;
  }
}
