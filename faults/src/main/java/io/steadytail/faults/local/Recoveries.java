package io.steadytail.faults.local;

import io.steadytail.faults.history.Note;
import io.steadytail.faults.load.Load;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Trouble on two or more disks at once that destroys no last copy, and so must cost no write. */
record Recoveries(Outages outages) {
  private static final int REPAIRING_MILLIS = 20_000;

  void garbleTails() throws IOException, InterruptedException {
    List<Server> nodes = outages.shuffled();
    outages.operator().stop(nodes, true);
    int garbled = 0;
    for (Server node : nodes) {
      garbled += LogTail.garbleAll(node.folder(), outages.random());
    }
    outages.recorder().note(Note.Kind.FAULT, "TAILS of " + garbled + " logs");
    outages.operator().start(nodes);
    if (garbled == 0) {
      throw new IOException("no log's end was found");
    }
  }

  /** A node may wait for its files, or give up, and is then started again. */
  void failReadsAtStart() throws IOException, InterruptedException {
    List<Server> all = outages.shuffled();
    List<Server> nodes = all.subList(0, outages.random().nextInt(2, all.size() + 1));
    String failure = "pread64,read:error=EIO:when=" + outages.random().nextInt(1, 6) + "+";
    outages.recorder().note(Note.Kind.FAULT, "UNREADABLE " + nodes + " " + failure);
    outages.operator().stop(nodes, true);
    List<Tracer> tracers = new ArrayList<>();
    for (Server node : nodes) {
      List<Path> files;
      try (Stream<Path> paths = Files.walk(node.folder().toAbsolutePath())) {
        files = paths.filter(Files::isRegularFile).toList();
      }
      // Direct reads go through io_uring, where strace can't fail them.
      outages.cluster().start(node, Map.of("io", "buffered"));
      tracers.add(Tracer.attach(node, failure, files));
    }
    for (int i = 0; i < 300 && Tracer.failedCalls(tracers) == 0; i++) {
      Thread.sleep(200);
    }
    outages.pause(10_000);
    Tracer.detach(tracers, outages.recorder());
    for (Server node : nodes) {
      if (node.endsWithin(Duration.ofSeconds(3))) {
        outages.recorder().note(Note.Kind.INFO, node + " gave up, and is started again");
        outages.cluster().start(node);
      }
    }
  }

  /**
   * The clients pause until all copies are equal. So when two disks are then lost, the operator has
   * to accept a loss, although there is none.
   */
  void acceptLoss(Load load) throws IOException, InterruptedException {
    Operator operator = outages.operator();
    List<Server> nodes = outages.shuffled();
    Server first = nodes.getFirst();
    Server second = nodes.stream().filter(n -> n.zone() != first.zone()).findFirst().orElseThrow();
    boolean rollsBack = outages.random().nextBoolean();
    second.copy(second.folder(), second.file("old"));
    operator.awaitHealed();
    outages
        .recorder()
        .note(
            Note.Kind.FAULT,
            "TWO_DISKS " + first + " wiped, " + second + (rollsBack ? " rolled back" : " wiped"));
    load.pause(true);
    Thread.sleep(REPAIRING_MILLIS);
    List<Server> stopped = outages.random().nextBoolean() ? List.of(first, second) : nodes;
    operator.stop(stopped, true);
    load.pause(false);
    Folders.delete(first.folder());
    Folders.replace(second.folder(), second.file("old"));
    if (!rollsBack) {
      Folders.delete(second.folder());
    }
    operator.start(stopped);
    operator.awaitProblem("accept-loss", () -> {});
    Thread.sleep(5_000);
    operator.acceptLoss("--force " + first + " " + second);
    // Other partitions have lost only one of the two.
    List.of(first, second).forEach(operator::noteLostDisk);
  }
}
