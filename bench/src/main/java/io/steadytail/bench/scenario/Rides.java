package io.steadytail.bench.scenario;

import io.steadytail.bench.driver.TypedClients;
import io.steadytail.bench.result.Latency;
import io.steadytail.bench.rig.Layout;
import io.steadytail.bench.rig.SteadytailNodes;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A {@link City}'s traffic comes from clients of its own, on top of a light plain load. */
@Command(
    name = "rides",
    description =
        "Pings into geo cells, nearby searches, hashes, counters and charges, while a node dies.")
final class Rides implements Scenario {
  private static final int VICTIM = 1;
  private static final double MOST_READ_P99_MILLIS = 5;
  private static final double MOST_WRITE_P99_MILLIS = 25;

  /** How the city's clients reach the cluster. */
  enum Through {
    JAVA,
    PORTS,
    GATEWAY
  }

  @Option(names = "--through", description = "One of ${COMPLETION-CANDIDATES} (default: JAVA).")
  Through through = Through.JAVA;

  @Option(names = "--calls", description = "A second, of all kinds (default: 30000).")
  int rate;

  @Option(names = "--cells", description = "Geo cells (default: 200).")
  int cells;

  @Option(names = "--cell-size", description = "Drivers in each (default: 1000).")
  int cellSize = 1000;

  @Override
  public Plan plan(Form form) {
    return form == Form.CI
        ? Plan.slice(form, 0)
        : new Plan(new Layout(6, 0, 2, 8, false), 100_000, 2_000, 256, 0);
  }

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    Form form = stage.options.form;
    int perSecond = rate > 0 ? rate : form.pick(30_000, 30_000, 200);
    try (TypedClients clients = connect(stage.nodes(), form)) {
      var city = new City(clients, cells > 0 ? cells : form.pick(200, 200, 4), cellSize);
      stage.verdict.always("the cells are filled", city.fill(), "");
      play(stage, city, perSecond / 4, stage.time(20, 10, 0));
      play(stage, city, perSecond, stage.time(20, 10, 1));
      List.of(City.Call.values()).forEach(city::takeLatency);
      stage.mark("%,d calls a second".formatted(perSecond));
      judge(stage, city, "calm", perSecond, stage.time(60, 10, 1));
      stage.rig.kill(VICTIM);
      stage.mark("kill -9");
      judge(stage, city, "a node dies", perSecond, stage.time(30, 10, 2));
      var restart = CompletableFuture.runAsync(() -> start(stage));
      stage.mark("started");
      judge(stage, city, "it returns", perSecond, stage.time(60, 20, 2));
      restart.join();
      stage.deadline("whole", stage.now(), 180, stage::isHealthy);
      city.awaitAtMost(0);
      int wrong = city.wrongAnswers();
      stage.verdict.always("the city's answers are right", wrong == 0, wrong + " wrong");
    }
  }

  private TypedClients connect(SteadytailNodes nodes, Form form)
      throws IOException, InterruptedException {
    Duration timeout = Duration.ofSeconds(form == Form.CI ? 20 : 2);
    int count = form.pick(16, 16, 2);
    return switch (through) {
      case JAVA -> TypedClients.java(nodes.addresses(), nodes.access(), count, timeout);
      case PORTS -> TypedClients.redis(nodes.clusterSeeds(), true, nodes.access(), count, timeout);
      case GATEWAY ->
          TypedClients.redis(List.of(nodes.gateway()), false, nodes.access(), count, timeout);
    };
  }

  private static void start(Stage stage) {
    try {
      stage.nodes().start(VICTIM);
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("the node did not start", e);
    }
  }

  private static void play(Stage stage, City city, int perSecond, int seconds)
      throws IOException, InterruptedException {
    Thread sender = Thread.ofPlatform().daemon().start(() -> city.play(perSecond, seconds));
    stage.pass(seconds);
    sender.join();
  }

  private static void judge(Stage stage, City city, String phase, int perSecond, int seconds)
      throws IOException, InterruptedException {
    play(stage, city, perSecond, seconds);
    for (City.Call call : City.Call.values()) {
      Latency latency = city.takeLatency(call);
      double most = call.reads() ? MOST_READ_P99_MILLIS : MOST_WRITE_P99_MILLIS;
      stage.verdict.atScale(
          "%s: %s p99 < %.0f ms".formatted(phase, call.name().toLowerCase(Locale.ROOT), most),
          latency.p99Millis() < most,
          Conditional.describe(latency));
    }
  }
}
