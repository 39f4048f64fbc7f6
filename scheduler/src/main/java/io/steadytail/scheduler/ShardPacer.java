package io.steadytail.scheduler;

import io.steadytail.core.Loop;
import io.steadytail.core.Spell;
import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Pacer;
import io.steadytail.core.pace.Work;

/**
 * One shard's end of the scheduler. While the shard is in use it ticks: the tick's lateness is the
 * loop's lag, and each tick hands the controller what was measured since the last.
 */
final class ShardPacer implements Pacer {
  static final long TICK_NANOS = 10_000_000;
  private static final int REQUESTS_PER_CLOCK_READ = 32;

  private final Loop loop;
  private final Controller controller;
  private final int index;
  private final Tally tally = new Tally();
  private final Demand demand = new Demand();
  private final DiskMeter disk;
  private final SliceQueues slices;
  private final Admission admission;
  private final Spell serving = new Spell(0, 1_000_000_000);
  private final Runnable tick = this::tick;
  private boolean ticking;
  private boolean usedSinceTick;
  private long tickDueNanos;
  private long lastTickLateNanos;
  private long measuredAtNanos;
  private long lagNanos;
  private long busyNanos;
  private long busyReadAtNanos;
  private int requests;

  ShardPacer(Loop loop, Controller controller) {
    this.loop = loop;
    this.controller = controller;
    index = controller.addShard();
    disk = new DiskMeter(loop, controller, tally, this::keepTicking);
    slices = new SliceQueues(loop, controller, disk, demand, tally);
    admission = new Admission(controller, disk, demand, tally);
  }

  Loop loop() {
    return loop;
  }

  DiskMeter diskMeter() {
    return disk;
  }

  @Override
  public void submit(Work work, Cost cost, Runnable slice) {
    keepTicking();
    slices.add(work, cost, slice);
  }

  @Override
  public void submitBrief(Work work, Runnable slice) {
    keepTicking();
    slices.addBrief(work, slice);
  }

  @Override
  public void reportDebt(Work work, double urgency) {
    double clamped = Math.clamp(urgency, 0, 1);
    if (clamped != demand.urgency(work)) {
      demand.urgency[work.ordinal()] = clamped;
      keepTicking();
    }
  }

  @Override
  public boolean isCompactionHeld() {
    return controller.isHoldingCompaction();
  }

  @Override
  public boolean admitRead(boolean hedge, boolean fromDisk) {
    onRequest();
    return hedge ? admission.admitHedge(fromDisk) : admission.admitRead(fromDisk);
  }

  @Override
  public boolean admitWrite() {
    onRequest();
    return admission.admitWrite();
  }

  @Override
  public void reportFull() {
    keepTicking();
    admission.queueIsFull();
  }

  @Override
  public int lagMicros() {
    return (int) Math.min(Integer.MAX_VALUE, lagNanos / 1000);
  }

  @Override
  public boolean dropsHedges() {
    return controller.orders().shedding().includes(Shedding.HEDGES);
  }

  @Override
  public void reportClientLatency(int micros) {
    keepTicking();
    long nanos = 1000L * Math.max(0, micros);
    admission.clientWaited(nanos);
    tally.waited(Wait.CLIENT_TAIL, nanos, controller.orders().isSlow(Wait.CLIENT_TAIL, nanos));
  }

  private void keepTicking() {
    usedSinceTick = true;
    if (!ticking) {
      ticking = true;
      scheduleTick(loop.nowNanos());
    }
  }

  private void scheduleTick(long nowNanos) {
    tickDueNanos = nowNanos + TICK_NANOS;
    loop.schedule(TICK_NANOS, tick);
  }

  /** A loop that is far behind runs its timers rarely, just when quick decisions matter most. */
  private void onRequest() {
    keepTicking();
    if (++requests % REQUESTS_PER_CLOCK_READ == 0) {
      long nowNanos = loop.nowNanos();
      if (nowNanos - measuredAtNanos > 2 * TICK_NANOS && nowNanos - tickDueNanos > TICK_NANOS) {
        measure(nowNanos, Math.max(lastTickLateNanos, nowNanos - tickDueNanos));
      }
    }
  }

  private void tick() {
    long nowNanos = loop.nowNanos();
    lastTickLateNanos = Math.max(0, nowNanos - tickDueNanos);
    measure(nowNanos, lastTickLateNanos);
    ticking =
        usedSinceTick
            || !slices.isEmpty()
            || disk.isBusy()
            || demand.needed != Shedding.NOTHING
            || controller.orders().shedding() != Shedding.NOTHING;
    usedSinceTick = false;
    if (ticking) {
      scheduleTick(nowNanos);
    } else {
      lagNanos = 0;
    }
  }

  /** Reading the thread's clock is a system call, so it is done once a window. */
  private void noteBusyTime(long nowNanos) {
    long elapsedNanos = nowNanos - busyReadAtNanos;
    if (Math.abs(elapsedNanos) >= Controller.WINDOW_NANOS) {
      long before = busyNanos;
      busyNanos = loop.workedNanos();
      busyReadAtNanos = nowNanos;
      demand.busyShare = Math.clamp((double) (busyNanos - before) / elapsedNanos, 0, 1);
    }
  }

  private void measure(long nowNanos, long lateNanos) {
    noteBusyTime(nowNanos);
    measuredAtNanos = nowNanos;
    if (requests > 0) {
      serving.note(true, nowNanos);
    }
    demand.isServing = serving.isOn(nowNanos);
    // A single pause is over by the time it is seen, so it counts for little.
    lagNanos += (Math.min(lateNanos, 2 * lagNanos + TICK_NANOS / 5) - lagNanos) / 2;
    tally.waited(Wait.LOOP_LAG, lateNanos, controller.orders().isSlow(Wait.LOOP_LAG, lateNanos));
    disk.tick(nowNanos, lateNanos);
    admission.tick(nowNanos, lateNanos, requests);
    requests = 0;
    controller.report(index, demand, tally, nowNanos);
    tally.clear();
  }
}
