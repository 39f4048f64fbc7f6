package io.steadytail.faults;

import io.steadytail.faults.history.Recorder;
import io.steadytail.faults.load.Load;
import io.steadytail.faults.local.Lifecycle;
import io.steadytail.faults.local.LocalCluster;
import io.steadytail.faults.local.Operator;
import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

@Command(
    name = "lifecycle",
    description =
        "Under checked load, goes from 3 nodes to 12 and to 6, restarts each, loses two for good, and loses a zone for a while.")
final class LifecycleCommand extends LocalRun implements Callable<Integer> {
  @Override
  public Integer call() throws IOException, InterruptedException {
    return run(Shell.HOME, Set.of());
  }

  @Override
  void disturb(LocalCluster cluster, Recorder recorder, Load load)
      throws IOException, InterruptedException {
    new Lifecycle(cluster, new Operator(cluster, recorder), recorder, new Random(clients.seed))
        .run();
  }
}
