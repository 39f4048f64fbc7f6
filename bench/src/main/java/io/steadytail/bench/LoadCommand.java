package io.steadytail.bench;

import io.steadytail.bench.driver.ClientOptions;
import io.steadytail.bench.driver.Target;
import io.steadytail.bench.load.Load;
import io.steadytail.bench.load.Requests;
import io.steadytail.bench.load.Sweep;
import io.steadytail.bench.load.Workload;
import io.steadytail.bench.result.LoadReport;
import io.steadytail.bench.result.Window;
import io.steadytail.cli.SignInOptions;
import io.steadytail.transport.Access;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "load",
    description = "Offers open-loop load to a running store. Exits with 1 after a wrong answer.")
final class LoadCommand implements Callable<Integer> {
  @Option(
      names = "--seeds",
      split = ",",
      required = true,
      description = "HOST:PORT,... of nodes or gateways.")
  List<InetSocketAddress> seeds = List.of();

  @Option(
      names = "--rate",
      description = "Operations per second, of all generators (default: 10000).")
  double rate = 10_000;

  @Option(names = "--seconds", description = "Measured time (default: 30).")
  int seconds = 30;

  @Option(names = "--warmup", description = "Unmeasured seconds before that (default: 10).")
  int warmup = 10;

  @Option(names = "--preload", description = "First write each of this generator's keys.")
  boolean preload;

  @Option(
      names = "--preloaded",
      description =
          "All keys exist and none expires, so one that this load did not erase must be found.")
  boolean preloaded;

  @Option(names = "--read-back", description = "Afterwards read and check each of its keys.")
  boolean readBack;

  @Option(names = "--start-at", description = "Unix second at which the warm-up begins.")
  long startAt;

  @Option(names = "--server-pids", split = ",", description = "Processes to count as server CPU.")
  List<Long> serverPids = List.of();

  @Option(names = "--probe-dir", description = "A folder on the disk for the noise probe to watch.")
  Path probeFolder = Path.of(".");

  @Option(names = "--json", description = "A file for the results, with histograms.")
  @Nullable Path json;

  @Mixin final Workload workload = new Workload();
  @Mixin final ClientOptions client = new ClientOptions();
  @Mixin final SignInOptions signIn = new SignInOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    workload.complete(2_000_000);
    client.complete(1);
    if (rate <= 0 || seconds < 0 || warmup < 0) {
      throw new IllegalArgumentException("--rate must be positive, and times not negative");
    }
    System.out.println("seed " + workload.seed);
    long wrong = 0;
    try (Target target = client.open(seeds, signIn.access(Access.PLAIN))) {
      Requests requests = new Requests(workload, target, preloaded);
      if (preload) {
        new Sweep(requests).preload();
      }
      if (seconds > 0) {
        wrong += measure(requests, target);
      }
      if (readBack) {
        Window all = new Sweep(requests).readBack(1);
        System.out.printf(
            "read back %,d keys: wrong %d, failed %d%n",
            all.operations(), all.wrongAnswers(), all.failedReads());
        wrong += all.wrongAnswers();
      }
    }
    return wrong == 0 ? 0 : 1;
  }

  private long measure(Requests requests, Target target) throws IOException, InterruptedException {
    long now = Instant.now().getEpochSecond();
    if (startAt != 0 && startAt <= now) {
      throw new IllegalArgumentException("--start-at passed " + (now - startAt) + " s ago");
    }
    long start = (startAt == 0 ? now + 2 : startAt) + warmup;
    List<ProcessHandle> servers =
        serverPids.stream().map(ProcessHandle::of).flatMap(Optional::stream).toList();
    var setting =
        new Load.Setting(
            start, -warmup, client.arrivalThreads(), probeFolder, () -> servers, List::of);
    try (Load load = new Load(requests, setting, rate)) {
      load.ramp(-warmup, -warmup / 2, rate);
      load.setRate(seconds, 0);
      List<Window> measured = load.seconds(0, seconds);
      LoadReport report = LoadReport.of(start, target.counters(), measured);
      System.out.println(report.counters() + "\n" + report.summary());
      if (json != null) {
        report.write(json);
      }
      return Window.sum(load.seconds(-warmup, seconds)).wrongAnswers();
    }
  }
}
