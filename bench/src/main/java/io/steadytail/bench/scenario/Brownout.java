package io.steadytail.bench.scenario;

import io.steadytail.bench.driver.ClientOptions.Via;
import io.steadytail.bench.driver.Target;
import io.steadytail.bench.result.Kind;
import io.steadytail.bench.result.Latency;
import io.steadytail.bench.result.Window;
import io.steadytail.client.Count;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;

@Command(name = "brownout", description = "One disk is cut to a tenth; later all of them are.")
final class Brownout implements Scenario {
  private static final int VICTIM = 1;
  private static final double CUT = 0.1;

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    if (stage.options.client.via != Via.JAVA) {
      throw new IllegalArgumentException("brownout counts hedges, so it needs --via java");
    }
    stage.calm();
    stage.rig.capDisk(VICTIM, CUT);
    stage.mark("one disk at a tenth");
    stage.pass(stage.time(120, 40, 5));
    stage.rig.capDisk(VICTIM, 1);
    stage.mark("restored");
    int recovered = stage.pass(stage.time(60, 20, 2));
    long failed = stage.between(0, recovered).failedReads();
    stage.verdict.always("one disk: no failed read", failed == 0, "" + failed);
    stage.versus.ifPresent(Versus::stop);
    cutAll(stage);
  }

  /** The usual client and one without hedges take turns, in an order that cancels drift. */
  private static void cutAll(Stage stage) throws IOException, InterruptedException {
    int turn = stage.options.form.pick(10, 10, 3);
    List<Window> with = new ArrayList<>();
    List<Window> without = new ArrayList<>();
    double hedges = 0;
    double valueRequests = 0;
    try (Target unhedged =
        stage.options.client.openWithoutHedges(stage.nodes().addresses(), stage.nodes().access())) {
      int from = stage.pass(stage.windowEndAfter(stage.now() + 1) - stage.now());
      setAll(stage, CUT);
      stage.mark("all disks at a tenth");
      int turns = 4 * stage.time(3, 1, 1);
      int first = stage.pass(turn);
      for (int i = 0; i < turns; i++) {
        stage.target.divert(isHedged(i) ? null : unhedged);
        stage.pass(turn);
      }
      stage.target.divert(null);
      setAll(stage, 1);
      int restored = stage.mark("restored");
      for (int i = -1; i < turns; i++) {
        int start = first + i * turn;
        if (i < 0 || isHedged(i)) {
          hedges = Math.max(hedges, stage.perRead(start, start + turn, Count.HEDGES));
          valueRequests =
              Math.max(valueRequests, stage.perRead(start, start + turn, Count.VALUE_REQUESTS));
        }
        if (i >= 0) {
          (isHedged(i) ? with : without).add(stage.between(start, start + turn));
        }
      }
      stage.waive(from, restored + Window.SECONDS);
      stage.pass(stage.time(40, 30, 2));
    }
    stage.verdict.atScale(
        "all: hedges <= 5% in every window", hedges <= 0.05, "%.2f%%".formatted(100 * hedges));
    stage.verdict.atScale(
        "all: <= 1.1 value requests a read", valueRequests <= 1.1, "%.3f".formatted(valueRequests));
    Latency hedged = Window.sum(with).of(Kind.READ);
    Latency plain = Window.sum(without).of(Kind.READ);
    stage.verdict.atScale(
        "all: as many good reads as without hedges (within 1%)",
        hedged.succeeded() >= 0.99 * plain.succeeded(),
        "%,d/s against %,d/s"
            .formatted(
                hedged.succeeded() / turn / with.size(),
                plain.succeeded() / turn / without.size()));
  }

  private static boolean isHedged(int turn) {
    return turn % 4 == 0 || turn % 4 == 3;
  }

  private static void setAll(Stage stage, double share) throws IOException {
    for (int node = 0; node < stage.nodeCount(); node++) {
      stage.rig.capDisk(node, share);
    }
  }
}
