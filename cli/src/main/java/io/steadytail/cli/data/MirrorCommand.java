package io.steadytail.cli.data;

import io.steadytail.cli.ClusterOptions;
import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.Subcommand;
import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.server.config.Values;
import io.steadytail.standby.Mirror;
import io.steadytail.standby.Site;
import io.steadytail.standby.Verification;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a mirror, or checks its work. */
@Command(name = "mirror", description = "Keep a standby cluster equal to its source.")
public final class MirrorCommand implements Subcommand {
  @Mixin private SourceOptions from = new SourceOptions();
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--verify", description = "Only compare the two. It writes nothing.")
  private boolean verify;

  @Option(
      names = "--keep",
      paramLabel = "TIME",
      description = "For how long the source keeps deletes while no mirror runs (default: 48h).")
  private String keep = "48h";

  @Option(
      names = "--report-every",
      paramLabel = "TIME",
      description = "How often to print the lag (default: 10s).")
  private String reportEvery = "10s";

  @Override
  public Integer call() {
    Duration kept = Values.duration(keep);
    Duration every = Values.duration(reportEvery);
    if (!every.isPositive()) {
      throw new CommandFailure("--report-every must be more than zero");
    }
    try (var sites = new Sites()) {
      if (!verify) {
        sites.outwaitSilence();
      }
      Site standby = sites.connect(cluster);
      if (verify) {
        Site source = sites.connect(from);
        return print(sites.await(() -> new Verification(source, standby).run()));
      }
      WriteGate before = sites.await(standby.gates::glance).gate();
      long beganNanos = sites.nowNanos();
      Site source = sites.connect(from);
      Duration waited = Duration.ofNanos(sites.nowNanos() - beganNanos);
      Mirror mirror = sites.onLoop(() -> new Mirror(source, standby, kept));
      var _ =
          sites.await(
              () -> mirror.startAfter(before, waited),
              every,
              () -> {
                System.out.println(sites.onLoop(() -> describe(mirror.status())));
                sites.printTroubles();
              });
      throw new AssertionError("a mirror ends only with a reason");
    }
  }

  private static String describe(Mirror.@Nullable Status status) {
    if (status == null) {
      return "waiting for every partition of the standby; see 'steadytail status'";
    }
    return status.changes()
        + " changes"
        + (status.asOfMillis() == 0 ? "" : ", lag " + StandbyCommand.since(status.asOfMillis()))
        + (status.copying() == 0 ? "" : ", " + status.copying() + " partitions left to copy")
        + (status.stalled() == 0 ? "" : ", " + status.stalled() + " partitions can't be read");
  }

  private static int print(Verification.Report report) {
    report.examples().forEach(key -> System.out.println("differs: " + printable(key)));
    System.out.printf(
        "The source has %d keys. %d differ, and %d changed too fast to be compared.%n",
        report.keys(), report.different(), report.changing());
    if (!report.mirrored()) {
      System.out.println("No mirror caught up meanwhile, so the standby may only be behind.");
    }
    return report.different() == 0 ? 0 : 1;
  }

  private static String printable(byte[] key) {
    var text = new StringBuilder();
    for (byte each : key) {
      text.append(
          each >= ' ' && each <= '~' && each != '\\'
              ? Character.toString(each)
              : "\\x%02x".formatted(each));
    }
    return text.toString();
  }
}
