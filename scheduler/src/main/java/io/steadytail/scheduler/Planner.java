package io.steadytail.scheduler;

import io.steadytail.core.pace.Work;
import io.steadytail.scheduler.SchedulerSettings.Policy;
import java.util.List;

/** Turns each window's measurements into the rates of the {@link Budget}, as the policy says. */
final class Planner {
  private static final double URGENT = 0.6;

  /** A foreground read may find this much of the background's time ahead of it on the disk. */
  private static final double PIECE_SECONDS = 0.002;

  /** Work is expected to want this much more than it lately had. */
  private static final double HEADROOM = 1.25;

  /** In a window: 10 MB/s becomes 300 MB/s in seven seconds. */
  private static final double GROWTH = 1.05;

  private static final double NOTICEABLE = 0.01;
  private static final double CUT = 0.07;
  private static final int MOST_CUTS = 160;
  private static final int LEAST_READS = 4;
  private static final int MOST_READS = 32;
  private static final int LEAST_PIECE_BYTES = 64 << 10;
  private static final int MOST_PIECE_BYTES = 1 << 20;

  private final SchedulerSettings settings;
  private final Budget budget;
  private final DeviceModel device;
  private final ReadLimit readLimit;
  private final Ceiling ceiling = new Ceiling(GROWTH);
  private final Rates foreground = new Rates(0);
  private final CopyPace copies = new CopyPace();
  private final Respite respite = new Respite();
  private final Rates spent;

  /** For each resource, the ceiling of the work that uses more of it. */
  private final Rates binding = new Rates(Buckets.UNLIMITED);

  Planner(SchedulerSettings settings, Budget budget, DeviceModel device, ReadLimit readLimit) {
    this.settings = settings;
    this.budget = budget;
    this.device = device;
    this.readLimit = readLimit;
    spent = budget.all.spent;
  }

  void observe(Tally window, double seconds, Demand demand, boolean suffering, int shards) {
    boolean atFloor = !budget.hasCopiedAboveFloor();
    budget.closeWindow(seconds);
    for (Resource resource : Resource.DISK) {
      foreground.blend(resource, usedByClients(window, seconds, resource));
    }
    boolean urgent =
        demand.urgency(Work.COMPACTION) > URGENT || demand.urgency(Work.REPAIR) > URGENT;
    device.observe(window, seconds, foreground, spent, binding, urgent);
    double copied = budget.copying.spent.get(Resource.READ_OPS);
    double served = foreground.get(Resource.READ_OPS);
    respite.observe(device, Math.min(copied, served) > NOTICEABLE * (copied + served));
    ceiling.adjust(budget.upkeep.spent, suffering, shards);
    copies.adjust(window, budget.copying.spent, demand, atFloor, shards);
  }

  boolean givesRespite() {
    return settings.followsLatency() && respite.isOn();
  }

  Rates ceilings() {
    return binding;
  }

  void plan(Demand demand, int shards) {
    budget.setScrubIsAwaited(demand.urgency(Work.SCRUB) > 0);
    for (Resource resource : Resource.ALL) {
      if (settings.followsLatency()) {
        adapt(resource, demand, shards);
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

  /** Small reads need a deep queue to go fast, and get one only as they prove harmless. */
  int backgroundReads() {
    return Math.clamp(
        (long) (spent.get(Resource.READ_OPS) * PIECE_SECONDS / 4), LEAST_READS, MOST_READS);
  }

  /** A limit of the disk that holds background work back now, as opposed to latency. */
  boolean isHeldByDevice(Resource resource) {
    return settings.policy() == Policy.ADAPTIVE
        && spent.get(resource) >= 0.7 * device.room(resource, foreground);
  }

  /** Copied values mostly reach the disk inside clients' commits, and must not count twice. */
  private double usedByClients(Tally window, double seconds, Resource resource) {
    double used = window.used(Work.FOREGROUND, resource) / seconds;
    if (resource != Resource.WRITE_BYTES) {
      return used;
    }
    double copied = 0;
    for (Work work : List.of(Work.REPAIR, Work.REBALANCE)) {
      copied += budget.granted(work).get(resource) - window.used(work, resource) / seconds;
    }
    return used - Math.clamp(copied, 0, used);
  }

  private void adapt(Resource resource, Demand demand, int shards) {
    boolean modelled = settings.policy() == Policy.ADAPTIVE;
    double room = modelled ? device.room(resource, foreground) : Buckets.UNLIMITED;
    double allowed = Math.min(ceiling.get(resource, shards), room);
    // A stall harms nobody while no client is served, so a doubted limit is then tested at once.
    double most = !demand.isServing && device.isDoubted(resource) ? Buckets.UNLIMITED : room;
    double forCopies = Math.min(copies.ceiling.get(resource, shards), most);
    budget.all.buckets.rates.set(resource, most);
    budget.upkeep.buckets.rates.set(resource, allowed);
    budget.copying.buckets.rates.set(resource, forCopies);
    boolean mostlyCopies = budget.copying.spent.get(resource) > budget.upkeep.spent.get(resource);
    binding.set(resource, mostlyCopies ? forCopies : allowed);

    double ingest = foreground.get(Resource.WRITE_BYTES);
    double urgency = 0;
    for (Work work : Tally.WORKS) {
      // Copying for a peer would take the very reads that clients need while that peer is behind.
      boolean yields = resource == Resource.READ_OPS && work != Work.COMPACTION;
      double owed = yields && device.hasLatelyStalled(Direction.READ) ? 0 : demand.urgency(work);
      budget.floor(work).set(resource, Floors.of(work, resource, owed, ingest, allowed, shards));
      urgency = Math.max(urgency, owed);
    }
    if (resource == Resource.READ_OPS && respite.isOn()) {
      budget.floor(Work.REPAIR).set(resource, 0);
      budget.floor(Work.REBALANCE).set(resource, 0);
    }
    // Reads are held one by one. Writes can't be, so their slices are held by their estimates.
    if (modelled && (resource == Resource.READ_OPS || resource == Resource.READ_BYTES)) {
      readLimit.set(resource, device.confirmed(resource), demand.urgency(Work.COMPACTION));
    } else if (modelled) {
      fitFloors(resource, device.roomForFloors(resource, foreground, urgency));
    }
  }

  /**
   * Cuts the floors in proportion until what is taken of them fits, so one that goes unused takes
   * nothing from the others. Upkeep is spared: it only matches clients' writes, which a limit that
   * was learned too low must not slow.
   */
  private void fitFloors(Resource resource, double room) {
    List<Work> others = Tally.WORKS.subList(1, Tally.WORKS.size());
    double left = Math.max(room / 4, room - budget.granted(Work.FOREGROUND).get(resource));
    for (int cuts = 0; cuts < MOST_CUTS; cuts++) {
      double taken = 0;
      for (Work work : others) {
        double wanted = HEADROOM * budget.granted(work).get(resource);
        taken += Math.min(wanted, budget.floor(work).get(resource));
      }
      if (taken <= left) {
        return;
      }
      for (Work work : others) {
        // Debt costs only space for now, while a copy that is behind can't be hedged to.
        double cut = work == Work.REPAIR ? CUT / 3 : CUT;
        budget.floor(work).add(resource, -cut * budget.floor(work).get(resource));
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
