package io.steadytail.scheduler.model;

import static io.steadytail.scheduler.model.Device.MIB;

import io.steadytail.scheduler.SchedulerSettings;
import io.steadytail.scheduler.model.ModelNode.Tail;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/**
 * A backlog that a node must work off while it serves. Each starts after ten calm seconds, and runs
 * for three minutes of virtual time. Its main method prints the table of journal/scheduler.md.
 */
public enum Trial {
  /** Under the Slice rig's cap, read 800,000 values for a peer. */
  SERVE_CATCH_UP,
  /** Under the same cap, store 2 GB from peers. */
  STORE_CATCH_UP,
  /** Under the same cap, clean 1 GB of debt. */
  DRAIN_DEBT,
  /** The same on a disk with one queue. */
  SHARED_QUEUE,
  /** The same under a cap that starts at 120 MiB/s, is 40 from 20 s, and 120 again from 80 s. */
  CHANGING_CAP,
  /** The same with no cap, on a disk that freezes for 60 ms about every four seconds. */
  NOISY_DISK,
  /** No cap, and writes that need 300 MB/s of cleaning. */
  FAST_DISK;

  /**
   * @param seconds until the backlog was gone; 180 if it never was
   * @param peakDebt as a share of the limit
   */
  public record Result(
      Tail tail, int slowWindows, double seconds, double peakDebt, long refused, ModelNode node) {}

  public Result run(SchedulerSettings settings, long seed) {
    SimWorld world = new SimWorld(seed);
    Device device =
        switch (this) {
          case SHARED_QUEUE -> new SharedQueue(world, 120 * MIB, 20_000);
          case CHANGING_CAP -> new KernelCap(world, 120 * MIB, 10_000);
          case NOISY_DISK, FAST_DISK -> new KernelCap(world, 1500 * MIB, 120_000);
          default -> new KernelCap(world, 60 * MIB, 10_000);
        };
    ModelNode node = new ModelNode(world, device, settings);
    node.debtLimitBytes = 2e9;
    node.run(1);
    begin(world, device, node);
    double[] doneAt = {180};
    double[] peakDebt = {0};
    for (int second = 1; second < 180; second++) {
      int at = second;
      world.schedule(
          second * 1_000_000_000L,
          () -> {
            peakDebt[0] = Math.max(peakDebt[0], node.debtBytes / node.debtLimitBytes);
            boolean repair = this == SERVE_CATCH_UP || this == STORE_CATCH_UP;
            if (repair ? node.valuesToServe + node.valuesToStore == 0 : node.debtBytes < 5e7) {
              doneAt[0] = Math.min(doneAt[0], at);
            }
          });
    }
    Tail worst = new Tail(0, 0);
    int slowWindows = 0;
    for (int window = 0; window < (this == FAST_DISK ? 4 : 18); window++) {
      Tail tail = node.run(1);
      slowWindows += tail.p99() >= 5 || tail.p999() >= 20 ? 1 : 0;
      worst = new Tail(Math.max(worst.p99(), tail.p99()), Math.max(worst.p999(), tail.p999()));
    }
    return new Result(
        worst, slowWindows, doneAt[0], peakDebt[0], node.readsRefused + node.writesRefused, node);
  }

  private void begin(SimWorld world, Device device, ModelNode node) {
    switch (this) {
      case SERVE_CATCH_UP -> node.valuesToServe = 800_000;
      case STORE_CATCH_UP -> node.valuesToStore = 1_900_000;
      case FAST_DISK -> {
        node.writeCpuNanos = 2_000;
        node.writesPerSecond = 140_000;
        node.debtBytes = 1e8;
      }
      default -> node.debtBytes = 1e9;
    }
    if (this == CHANGING_CAP) {
      node.debtBytes = 1.5e9;
      world.schedule(Duration.ofSeconds(20).toNanos(), () -> device.setLimits(40 * MIB, 10_000));
      world.schedule(Duration.ofSeconds(80).toNanos(), () -> device.setLimits(120 * MIB, 10_000));
    }
    for (int i = 0; this == NOISY_DISK && i < 45; i++) {
      world.schedule(world.random().nextLong(180_000_000_000L), () -> device.freeze(60_000_000));
    }
  }

  public static void main(String[] seeds) {
    List<SchedulerSettings> designs =
        List.of(
            SchedulerSettings.unthrottled(),
            SchedulerSettings.fixed(16 << 20),
            SchedulerSettings.fixed(32 << 20),
            SchedulerSettings.feedback(),
            SchedulerSettings.defaults());
    System.out.println(
        "| trial | design | p99 ms | p999 ms | slow windows | done s | peak debt | refused |");
    for (Trial trial : values()) {
      designs.parallelStream()
          .map(design -> trial.row(design, Long.parseLong(seeds[0])))
          .forEachOrdered(System.out::println);
    }
  }

  private String row(SchedulerSettings design, long seed) {
    Result result = run(design, seed);
    long fixed = design.fixedBytesPerSecond() >> 20;
    return String.format(
        Locale.ROOT,
        "| %s | %s | %.1f | %.1f | %d | %.0f | %.2f | %d |",
        this,
        design.policy() + (fixed > 0 ? " " + fixed + " MiB/s" : ""),
        result.tail.p99(),
        result.tail.p999(),
        result.slowWindows,
        result.seconds,
        result.peakDebt,
        result.refused);
  }
}
