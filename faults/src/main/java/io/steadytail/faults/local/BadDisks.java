package io.steadytail.faults.local;

import io.steadytail.faults.history.Note;
import io.steadytail.faults.load.Bursts;
import io.steadytail.testkit.process.DiskCap;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Disks that are slow, give errors or are replaced, each under traffic that suits the fault. */
final class BadDisks {
  private static final int CAPPED_BYTES_PER_SECOND = 60 << 20;
  private static final List<String> FAILURES =
      List.of(
          "fdatasync,fsync:error=EIO",
          "fdatasync,fsync:error=EIO:when=1+7",
          "pwrite64:error=EIO",
          "pwrite64:error=EIO:when=1+7",
          "pwrite64,fallocate:error=ENOSPC");

  private final Outages outages;
  private final Bursts bursts;
  private final Deck<String> failures;

  BadDisks(Outages outages, Bursts bursts) {
    this.outages = outages;
    this.bursts = bursts;
    failures = new Deck<>(FAILURES, outages.random());
  }

  void slow() throws IOException, InterruptedException {
    Random random = outages.random();
    List<Server> nodes = outages.shuffled().subList(0, random.nextInt(1, 3));
    int operationsPerSecond = 50 << random.nextInt(4);
    bursts.sweepSmallKeys(true);
    bursts.sweepSmallKeys(false);
    outages
        .recorder()
        .note(
            Note.Kind.FAULT,
            "SLOW " + nodes + " at " + operationsPerSecond + " operations a second");
    List<DiskCap> caps = new ArrayList<>();
    try {
      cap(nodes, operationsPerSecond, caps);
      rewriteAndRead(Duration.ofSeconds(8));
    } finally {
      lift(caps);
    }
  }

  void outrunCleaning() throws IOException, InterruptedException {
    outages.recorder().note(Note.Kind.FAULT, "DEBT");
    List<Server> nodes = outages.cluster().members();
    Duration length = Duration.ofSeconds(50);
    Thread churn = Thread.startVirtualThread(() -> bursts.churn(length));
    List<DiskCap> caps = new ArrayList<>();
    try {
      cap(nodes, 10_000, caps);
      new SheddingWatch(outages.recorder()).watch(nodes, length);
    } finally {
      lift(caps);
    }
    churn.join();
  }

  /** Each cap is added to {@code caps} as soon as it exists, so that a failure leaves none. */
  private static void cap(List<Server> nodes, int operationsPerSecond, List<DiskCap> caps)
      throws IOException, InterruptedException {
    for (Server node : nodes) {
      caps.add(new DiskCap("steadytail-faults-" + node.pid(), node.folder()));
      caps.getLast().set(operationsPerSecond, CAPPED_BYTES_PER_SECOND);
      caps.getLast().hold(ProcessHandle.of(node.pid()).orElseThrow());
    }
  }

  private static void lift(List<DiskCap> caps) throws IOException {
    for (DiskCap cap : caps) {
      cap.close();
    }
  }

  /** Only a read that takes its value from the rebuilt node can show a wrong copy there. */
  void rebuildTinyValues() throws IOException, InterruptedException {
    List<Server> nodes = outages.shuffled();
    outages.recorder().note(Note.Kind.FAULT, "REBUILD " + nodes.getFirst());
    bursts.sweepTinyKeys(true, 1);
    outages.operator().awaitHealthy();
    outages.operator().stop(nodes, true);
    Folders.delete(nodes.getFirst().folder());
    outages.operator().start(nodes);
    outages.pause(10_000);
    bursts.sweepTinyKeys(true, 10);
    outages.operator().awaitHealed();
    nodes.getLast().signal("STOP");
    bursts.sweepTinyKeys(false, 1);
    nodes.getLast().signal("CONT");
  }

  /** A slow node falls behind on the writes, so its cache holds values that are out of date. */
  private void rewriteAndRead(Duration length) {
    long end = outages.recorder().now() + length.toNanos();
    Thread writer = Thread.startVirtualThread(() -> bursts.sweepSmallKeys(true));
    while (outages.recorder().now() < end || writer.isAlive()) {
      bursts.sweepSmallKeys(false);
    }
  }

  /**
   * The nodes must recover from a first spell by themselves. The second ends in a kill, since a
   * cache can hide, and cleaning mend, an acknowledged write that reached no disk.
   */
  void fail() throws IOException, InterruptedException {
    String failure = failures.draw();
    List<Server> all = outages.shuffled();
    fail(all.subList(0, 1 + outages.random().nextInt(all.size())), failure);
    outages.operator().awaitHealed();
    fail(all, failure);
    outages.killAll();
  }

  private void fail(List<Server> nodes, String failure) throws IOException, InterruptedException {
    outages.recorder().note(Note.Kind.FAULT, "FAILING " + nodes + " " + failure);
    List<Tracer> tracers = new ArrayList<>();
    for (Server node : nodes) {
      tracers.add(Tracer.attach(node, failure, List.of()));
    }
    Thread.sleep(3_000);
    outages.pause(3_000);
    Tracer.detach(tracers, outages.recorder());
  }
}
