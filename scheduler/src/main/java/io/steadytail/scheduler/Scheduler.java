package io.steadytail.scheduler;

import io.steadytail.core.Loop;
import io.steadytail.core.disk.Disk;
import io.steadytail.core.pace.Pacer;
import io.steadytail.core.pace.Strain;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Paces one node's background work, and sheds load when that is not enough. Thread-safe.
 *
 * <p>Each shard measures its loop and disk ({@link ShardPacer}) and hands the figures to the node's
 * {@link Controller}. Ten times a second that moves three things:
 *
 * <ul>
 *   <li>the {@link Ceiling} on background work, down when the foreground suffers, and never up to
 *       the limits in the {@link DeviceModel}. Copying has a ceiling of its own: see {@link
 *       CopyPace};
 *   <li>the {@link Floors}, up with debt. Work within its floor runs whatever the ceiling says;
 *   <li>the {@link Ladder} of {@link Shedding}, one step at a time.
 * </ul>
 *
 * <p>It has no thread or clock of its own, and sets no timer while the node is idle.
 */
public final class Scheduler {
  private final Controller controller;
  private final List<ShardPacer> shards = new ArrayList<>();

  public Scheduler(SchedulerSettings settings) {
    controller = new Controller(settings);
  }

  public Pacer pacer(Loop loop) {
    return shard(loop);
  }

  /** The disk as the shard on this loop must use it, so that the scheduler sees its traffic. */
  public Disk metered(Loop loop, Disk disk) {
    return new MeteredDisk(disk, shard(loop).diskMeter());
  }

  /** Keeps the device's limits in a file on this disk, starting from those that are there. */
  public void remember(Loop loop, Disk disk) {
    LimitsFile file = new LimitsFile(disk);
    loop.execute(
        () ->
            file.load(
                known -> controller.recall(known, found -> loop.execute(() -> file.save(found)))));
  }

  /** Runs no compaction for a time, to show what debt does. Zero releases it. */
  public void holdCompaction(Duration time) {
    controller.holdCompaction(time.toNanos());
  }

  /** Whether a client has waited for this process yet. None does during a rebuild. */
  public boolean hasServed() {
    return controller.hasServed();
  }

  public Strain strain() {
    return controller.strain();
  }

  public SchedulerStats stats() {
    return controller.stats();
  }

  private synchronized ShardPacer shard(Loop loop) {
    for (ShardPacer shard : shards) {
      if (shard.loop().equals(loop)) {
        return shard;
      }
    }
    ShardPacer shard = new ShardPacer(loop, controller);
    shards.add(shard);
    return shard;
  }
}
