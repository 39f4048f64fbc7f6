package io.steadytail.bench.scenario;

import io.steadytail.bench.result.Summary;
import io.steadytail.bench.result.Window;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "side-by-side",
    description = "A fixed rate on three uncapped nodes of either store, with events.")
final class SideBySide implements Scenario {
  /** What can happen to both stores. */
  enum Event {
    /** Nothing, for 5 minutes. */
    CALM,
    /** Cassandra: a major compaction. Steadytail: a minute's compaction, held and released. */
    COMPACTION,
    /** One node gets kill -9, and is started a minute later. */
    KILL,
    /** Cassandra: a full repair. Steadytail: one node is rebuilt from an empty disk. */
    REPAIR,
    /** All nodes get kill -9 at once, and are started again. */
    CRASH
  }

  private static final int VICTIM = 1;

  @Option(
      names = "--events",
      split = ",",
      description = "In order, any of calm (default), compaction, kill, repair, crash.")
  List<Event> events = List.of(Event.CALM);

  @Override
  public Plan plan(Form form) {
    return Plan.sideBySide(form);
  }

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    for (Event event : events) {
      int from = stage.now();
      stage.pass(stage.time(10, 10, 2));
      if (event == Event.CALM) {
        stage.pass(stage.time(290, 50, 3));
      } else if (stage.isCassandra()) {
        disturbCassandra(stage, event);
      } else {
        disturbSteadytail(stage, event);
      }
      int to = stage.pass(stage.windowEndAfter(stage.now() + 5) - stage.now());
      stage.verdict.note(
          event.toString(), Summary.of(Window.group(stage.load.seconds(from, to))).brief());
    }
  }

  private static void disturbSteadytail(Stage stage, Event event)
      throws IOException, InterruptedException {
    int from = stage.now();
    switch (event) {
      case COMPACTION -> {
        int hold = stage.time(60, 30, 3);
        for (int node = 0; node < stage.nodeCount(); node++) {
          stage.poller().holdCompaction(node, hold);
        }
        stage.mark("compaction held");
        stage.pass(hold);
        stage.mark("released");
        stage.pass(hold);
      }
      case KILL -> Storm.outage(stage, stage.time(60, 30, 5));
      case REPAIR -> {
        stage.rig.kill(VICTIM);
        stage.nodes().wipe(VICTIM);
        stage.nodes().start(VICTIM);
        stage.deadline("rebuilt", stage.mark("emptied"), 180, stage::isHealthy);
      }
      default -> {
        stage.rig.processes().forEach(ProcessHandle::destroyForcibly);
        for (int node = 0; node < stage.nodeCount(); node++) {
          stage.rig.kill(node);
          stage.nodes().start(node);
        }
        stage.deadline("back", stage.mark("all killed"), 180, stage::isHealthy);
        stage.waive(from, stage.now());
        return;
      }
    }
    long failed = stage.between(from, stage.now()).failedReads();
    stage.verdict.always(event + ": no failed read", failed == 0, "" + failed);
  }

  private static void disturbCassandra(Stage stage, Event event)
      throws IOException, InterruptedException {
    stage.mark(event.toString());
    switch (event) {
      case COMPACTION -> compactAll(stage);
      case KILL -> {
        stage.rig.kill(VICTIM);
        stage.pass(stage.time(60, 30, 5));
        stage.cassandra().start(VICTIM);
        stage.mark("started");
        stage.await(300, () -> stage.cassandra().isUp(VICTIM));
        stage.pass(stage.time(40, 20, 1));
      }
      case REPAIR -> stage.cassandra().nodetool(0, "repair", "--full", "bench");
      default -> throw new IllegalArgumentException("crash is only for Steadytail");
    }
    stage.mark("done");
  }

  private static void compactAll(Stage stage) throws IOException, InterruptedException {
    List<Callable<String>> compactions =
        IntStream.range(0, stage.nodeCount())
            .<Callable<String>>mapToObj(
                node -> () -> stage.cassandra().nodetool(node, "compact", "bench"))
            .toList();
    try (var threads = Executors.newCachedThreadPool()) {
      for (Future<String> compaction : threads.invokeAll(compactions)) {
        compaction.get();
      }
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    }
  }
}
