package io.steadytail.faults;

import io.steadytail.faults.history.Note;
import io.steadytail.faults.history.Recorder;
import io.steadytail.faults.load.Load;
import io.steadytail.faults.load.Routes;
import io.steadytail.faults.load.SignIn;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "record",
    description = "Records load on a running test cluster, whose faults are up to you.")
final class RecordCommand implements Callable<Integer> {
  private static final Duration TURN = Duration.ofSeconds(5);

  @Parameters(paramLabel = "RECORD", description = "The file to write.")
  Path file = Path.of("");

  @Option(
      names = "--seeds",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The nodes to use.")
  List<String> seeds = new ArrayList<>();

  @Option(
      names = "--gateways",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Gateways to use as well.")
  List<String> gateways = new ArrayList<>();

  @Option(
      names = "--shard-port-step",
      description = "The nodes' setting, to use their shards' ports as well.")
  int shardPortStep;

  @Option(
      names = "--seconds",
      description = "How long to run before the last reading (default: ${DEFAULT-VALUE}).")
  int seconds = 60;

  @Option(
      names = "--bursts",
      description = "Add the traffic of RUSH and STAMPEDE, each a quarter of the time.")
  boolean bursts;

  @Mixin LoadOptions clients = new LoadOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var recorder = new Recorder(file);
        var load =
            new Load(
                recorder,
                new Routes(() -> seeds, _ -> 0, gateways, shardPortStep, SignIn.NONE, () -> true),
                clients.rate,
                clients.seed)) {
      long end = recorder.now() + Duration.ofSeconds(seconds).toNanos();
      for (int turn = 0; recorder.now() < end; turn++) {
        if (bursts && turn % 4 == 1) {
          load.bursts().rush(TURN);
        } else if (bursts && turn % 4 == 3) {
          load.bursts().stampede(TURN);
        } else {
          Thread.sleep(Duration.ofNanos(Math.min(TURN.toNanos(), end - recorder.now())));
        }
        recorder.note(Note.Kind.INFO, "running");
      }
      load.finish();
    }
    return 0;
  }
}
