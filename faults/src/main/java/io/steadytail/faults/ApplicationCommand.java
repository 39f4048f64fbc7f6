package io.steadytail.faults;

import io.steadytail.faults.history.Note;
import io.steadytail.faults.history.Recorder;
import io.steadytail.faults.load.Load;
import io.steadytail.faults.load.Routes;
import io.steadytail.faults.local.Operator;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The next release's test of upgrades runs this, so its options and its notes must last. */
@Command(
    name = "application",
    description =
        "Runs Java clients on a test cluster until the input ends, and checks their record."
            + " No request may fail.")
final class ApplicationCommand implements Callable<Integer> {
  @Parameters(paramLabel = "RECORD", description = "The file to write.")
  Path file = Path.of("");

  @Option(
      names = "--seeds",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The nodes to use.")
  List<String> seeds = new ArrayList<>();

  @Mixin LoadOptions clients = new LoadOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var recorder = new Recorder(file);
        var load = new Load(recorder, Routes.ofJavaClients(seeds), clients.rate, clients.seed)) {
      Operator.awaitQuiet(recorder, "the clients started");
      recorder.note(Note.Kind.PLANNED, "the application is running");
      System.in.transferTo(OutputStream.nullOutputStream());
      recorder.note(Note.Kind.PLANNED_END, "its input has ended");
      load.finish();
    }
    return CheckCommand.check(file);
  }
}
