package io.steadytail.sim;

import io.steadytail.sim.cluster.Coverage;
import io.steadytail.sim.run.SeedRun;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** Runs many seeds, each on one thread, and says what failed and what they reached. */
@Command(
    name = "steadytail sim",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Runs the production code under seeded faults, and checks every promise.")
public final class Sim implements Callable<Integer> {
  private static final long PROGRESS_EVERY_SEEDS = 10_000;

  /** The search for an order recurses for each operation of a key. */
  private static final long STACK_BYTES = 256 << 20;

  @Option(names = "--seeds", description = "How many seeds to run.")
  private long seeds = 1000;

  @Option(names = "--from", description = "The first seed.")
  private long from = 1;

  @Option(names = "--threads", description = "How many run at once.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--membership", description = "Nodes also join, leave and die for good.")
  private boolean membership;

  @Option(names = "--conditional", description = "Clients mix in conditional writes.")
  private boolean conditional;

  @Option(names = "--max-failures", description = "Stop after this many seeds have failed.")
  private int maxFailures = 20;

  @Option(names = "--history", description = "Print every operation and message of every seed.")
  private boolean printHistory;

  private final CommandLine commandLine = new CommandLine(this);
  private final AtomicLong started = new AtomicLong();
  private final Coverage coverage = new Coverage();
  private final List<Long> failed = new ArrayList<>();
  private long finished;
  private long fingerprint;

  public static void main(String[] arguments) {
    System.exit(new Sim().commandLine.execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException {
    if (seeds < 1 || threads < 1 || maxFailures < 1) {
      throw new ParameterException(commandLine, "--seeds, --threads and --max-failures start at 1");
    }
    long startNanos = System.nanoTime();
    for (Thread worker :
        Stream.generate(() -> Thread.ofPlatform().stackSize(STACK_BYTES).start(this::work))
            .limit(threads)
            .toList()) {
      worker.join();
    }
    PrintWriter out = commandLine.getOut();
    out.printf("%n%s%n", coverage);
    out.printf(
        "%,d seeds from %d, %s membership changes, in %.1f s on %d threads%n",
        finished,
        from,
        membership ? "with" : "without",
        (System.nanoTime() - startNanos) / 1e9,
        threads);
    out.printf("Fingerprint of every event: %016x%n", fingerprint);
    if (!failed.isEmpty()) {
      out.printf(
          "Replay one with: bin/steadytail sim --seeds 1 --from %d%s%n",
          failed.getFirst(),
          (membership ? " --membership" : "") + (conditional ? " --conditional" : ""));
    }
    out.printf("%d passed, %d failed%n", finished - failed.size(), failed.size());
    if (finished < seeds) {
      out.printf("%d have no verdict%n", seeds - finished);
    }
    return failed.isEmpty() && finished == seeds ? 0 : 1;
  }

  private void work() {
    long next = started.getAndIncrement();
    while (next < seeds && record(SeedRun.of(from + next, membership, conditional, printHistory))) {
      next = started.getAndIncrement();
    }
  }

  /** Says whether to go on. Only the first failure is told in full. */
  private synchronized boolean record(SeedRun run) {
    PrintWriter out = commandLine.getOut();
    finished++;
    fingerprint += run.digest();
    coverage.add(run.coverage());
    if (printHistory) {
      out.println(run.history().print(""));
    }
    if (run.failure() != null) {
      if (failed.isEmpty()) {
        out.println(run.report());
      }
      failed.add(run.seed());
      out.printf("seed %d FAILED: %s%n", run.seed(), run.failure().getMessage());
    }
    if (finished % PROGRESS_EVERY_SEEDS == 0) {
      out.printf("%,d of %,d seeds, %d failed%n", finished, seeds, failed.size());
    }
    return failed.size() < maxFailures;
  }
}
