package io.steadytail.cli.admin;

import io.steadytail.cli.ClusterOptions;
import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.Subcommand;
import io.steadytail.cluster.admin.AdminClient;
import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.cluster.admin.LeaseWait;
import io.steadytail.cluster.admin.Loss;
import io.steadytail.cluster.admin.LossCost;
import io.steadytail.protocol.map.Member;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Ends the wait of partitions that have lost two disks. */
@Command(
    name = "accept-loss",
    description = {
      "Let partitions that have lost two disks go on with the best of what is left.",
      "It says what that will cost, and acts only with --yes.",
      "Each named node must be running, or removed."
    })
public final class AcceptLossCommand implements Subcommand {
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Parameters(arity = "1..*", paramLabel = "NAME")
  private List<String> names = List.of();

  @Option(names = "--yes", description = "Go ahead. It can't be undone.")
  private boolean yes;

  @Option(
      names = "--force",
      description =
          "Go ahead although the lost nodes could be most of the cluster. Their old machines and"
              + " disks must be off for good.")
  private boolean force;

  @Override
  public Integer call() {
    Admin admin = new Admin(cluster);
    Loss loss = admin.call(client -> client.assessLoss(names));
    LossCost cost = loss.cost();
    cost.lines().forEach(line -> System.out.println(StatusText.plain(line)));
    if (!cost.endsAWait()) {
      throw new CommandFailure("nothing was changed: that would end no partition's wait");
    }
    if (hasOneNodeLeft(admin.call(AdminClient::status))) {
      throw new CommandFailure(
          "nothing was changed: one node can't serve alone, so add nodes first, until there are"
              + " three, and then repeat the command");
    }
    LeaseWait.Forecast wait = admin.call(AdminClient::forecastLeases);
    if (wait.needsForce() && !force) {
      throw new CommandFailure(LeaseWait.NEEDS_FORCE);
    }
    if (wait.millis() > 0) {
      System.out.printf(
          "The lost nodes may still have leases, so it first waits for about %d s.%n",
          Math.ceilDiv(wait.millis(), 1000));
    }
    if (loss.leavesClosed()) {
      System.out.println("The cluster will then refuse writes, until you open it.");
    }
    if (!yes) {
      throw new CommandFailure("nothing was changed: to go ahead, repeat the command with --yes");
    }
    admin.call(client -> client.awaitLeases(force));
    System.out.println(StatusText.of(admin.call(client -> client.acceptLoss(loss))));
    if (loss.leavesClosed()) {
      System.out.println("The cluster is closed to writes. " + NextStep.OPEN);
    }
    return 0;
  }

  /** Only newcomers could end the wait then, and one that joins later never hears the order. */
  private static boolean hasOneNodeLeft(ClusterStatus status) {
    return status.nodes().stream().filter(n -> n.state() != Member.Status.REMOVED).count() == 1;
  }
}
