package io.steadytail.scheduler;

import io.steadytail.core.pace.Work;
import io.steadytail.scheduler.SchedulerSettings.Policy;

/** Turns each window's measurements into the rates of the {@link Budget}, as the policy says. */
final class Planner {
  private static final double URGENT = 0.6;

  /** A foreground read may find this much of the background's time ahead of it on the disk. */
  private static final double PIECE_SECONDS = 0.002;

  private static final int LEAST_PIECE_BYTES = 64 << 10;
  private static final int MOST_PIECE_BYTES = 1 << 20;

  private final SchedulerSettings settings;
  private final Budget budget;
  private final DeviceModel device;
  private final Ceiling ceiling = new Ceiling();
  private final Rates foreground = new Rates(0);
  private final Rates spent = new Rates(0);

  Planner(SchedulerSettings settings, Budget budget, DeviceModel device) {
    this.settings = settings;
    this.budget = budget;
    this.device = device;
  }

  void observe(Tally window, double seconds, Demand demand, boolean suffering, int shards) {
    budget.closeWindow(seconds, spent);
    for (Resource resource : Resource.DISK) {
      foreground.blend(resource, window.used(Work.FOREGROUND, resource) / seconds);
    }
    boolean urgent =
        demand.urgency(Work.COMPACTION) > URGENT || demand.urgency(Work.REPAIR) > URGENT;
    device.observe(window, seconds, foreground, spent, budget.ceiling(), urgent);
    ceiling.adjust(spent, suffering, shards);
  }

  /**
   * @param active for each kind of work, whether it has lately asked to run
   */
  void plan(Demand demand, boolean[] active, int shards) {
    for (Resource resource : Resource.ALL) {
      if (settings.followsLatency()) {
        adapt(resource, demand, active, shards);
      } else if (settings.policy() == Policy.FIXED) {
        fix(resource);
      }
    }
  }

  int pieceBytes() {
    if (!settings.followsLatency()) {
      return Integer.MAX_VALUE;
    }
    double rate = Math.max(spent.get(Resource.READ_BYTES), spent.get(Resource.WRITE_BYTES));
    long bytes = (long) (rate * PIECE_SECONDS);
    return Integer.highestOneBit(Math.clamp(bytes, LEAST_PIECE_BYTES, MOST_PIECE_BYTES));
  }

  /** A limit of the disk that holds background work back now, as opposed to latency. */
  boolean isHeldByDevice(Resource resource) {
    return settings.policy() == Policy.ADAPTIVE
        && spent.get(resource) >= 0.7 * device.room(resource, foreground);
  }

  private void adapt(Resource resource, Demand demand, boolean[] active, int shards) {
    boolean modelled = settings.policy() == Policy.ADAPTIVE;
    double allowed = ceiling.get(resource, shards);
    if (modelled) {
      allowed = Math.min(allowed, device.room(resource, foreground));
    }
    budget.ceiling().set(resource, allowed);

    double ingest = foreground.get(Resource.WRITE_BYTES);
    double sum = 0;
    double urgency = 0;
    for (Work work : Tally.WORKS) {
      double floor = Floors.of(work, resource, demand.urgency(work), ingest, allowed, shards);
      budget.floor(work).set(resource, floor);
      if (active[work.ordinal()]) {
        sum += floor;
        urgency = Math.max(urgency, demand.urgency(work));
      }
    }
    double room = modelled ? device.roomForFloors(resource, foreground, urgency) : sum;
    if (sum > room) {
      // Upkeep is spared: it only matches clients' writes, which a wrong limit must not slow.
      for (Work work : Tally.WORKS.subList(1, Tally.WORKS.size())) {
        budget.floor(work).set(resource, budget.floor(work).get(resource) * room / sum);
      }
    }
  }

  /** A fixed throttle caps each kind of work by itself, and leaves alone what writes wait for. */
  private void fix(Resource resource) {
    boolean bytes = resource.name().endsWith("BYTES");
    for (Work work : Tally.WORKS) {
      if (bytes && work != Work.FOREGROUND) {
        budget.floor(work).set(resource, (double) settings.fixedBytesPerSecond());
      }
    }
  }
}
