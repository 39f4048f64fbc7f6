package io.steadytail.cli.admin;

import io.steadytail.cli.ClusterOptions;
import io.steadytail.cli.CommandFailure;
import io.steadytail.cluster.admin.AdminClient;
import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.cluster.admin.ClusterStatus.NodeStatus;
import io.steadytail.cluster.admin.ClusterStatus.Problem;
import io.steadytail.protocol.map.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Takes nodes out of a cluster for good. */
@Command(
    name = "remove",
    description = {
      "Move a running node's data away and then end it, or give up on a dead node at once.",
      "The work goes on if this command is interrupted. It can't be undone."
    })
final class RemoveCommand implements Callable<Integer> {

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Parameters(arity = "1..*", paramLabel = "NAME")
  private List<String> names = List.of();

  @Option(names = "--no-wait", description = "Return before the data has moved.")
  private boolean noWait;

  @Option(
      names = "--force",
      description =
          "Promise that the dead nodes are off for good. Needed if many others are silent too.")
  private boolean force;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Admin admin = new Admin(cluster);
    admin.call(client -> client.remove(names, force));
    markRemoved(admin.call(AdminClient::status));
    RemovalWatch watch = new RemovalWatch();
    while (!noWait) {
      ClusterStatus status = admin.call(AdminClient::status);
      markRemoved(status);
      List<NodeStatus> nodes = names.stream().distinct().map(status::node).toList();
      int left = nodes.stream().mapToInt(NodeStatus::partitions).sum();
      boolean removed = nodes.stream().allMatch(node -> node.state() == Member.Status.REMOVED);
      if (removed && left == 0) {
        System.out.println("Removed " + String.join(", ", names) + ".");
        break;
      }
      if (removed
          && status.nodes().stream().filter(n -> n.state() == Member.Status.ACTIVE).count() < 3) {
        failIfTwoCopiesAreGone(status);
        if (status.unavailablePartitions() == 0) {
          System.out.println("Removed. Its partitions lack a copy until another node is added.");
          break;
        }
      }
      long nowNanos = System.nanoTime();
      if (watch.note(left, status, nowNanos)) {
        System.out.println(left + (removed ? " copies left to restore" : " copies left to move"));
      }
      List<Problem> stuck = watch.obstacles(status, nowNanos);
      if (!stuck.isEmpty()) {
        StatusText.problems(stuck).forEach(System.out::println);
        throw new CommandFailure("the removal is held up, and goes on once that is put right");
      }
      Admin.pause();
    }
    return 0;
  }

  /** If removed nodes held more copies than there are partitions, they held two of some. */
  private static void failIfTwoCopiesAreGone(ClusterStatus status) {
    List<NodeStatus> gone =
        status.nodes().stream()
            .filter(node -> node.state() == Member.Status.REMOVED && node.partitions() > 0)
            .toList();
    if (gone.stream().mapToInt(NodeStatus::partitions).sum() > status.partitions()) {
      throw new CommandFailure(
          "removed, but partitions that have lost two copies are unavailable: add nodes until there"
              + " are three, and then run: steadytail accept-loss "
              + String.join(" ", gone.stream().map(NodeStatus::name).toList()));
    }
  }

  /** Keeps {@code up} from starting them, even if their folders are gone. */
  private void markRemoved(ClusterStatus status) throws IOException {
    Path dir = cluster.dir();
    for (String name : names) {
      if (dir != null
          && status.node(name).state() == Member.Status.REMOVED
          && name.matches("node-\\d+")) {
        Files.writeString(dir.resolve(name + ".removed"), "");
      }
    }
  }
}
