package io.steadytail.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.Steadytail;
import io.steadytail.cluster.admin.AdminClient;
import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.cluster.admin.ClusterStatus.NodeStatus;
import io.steadytail.protocol.map.Member;
import io.steadytail.transport.NettyLoop;
import io.steadytail.transport.NettyNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;

/** Asks a local cluster how it is doing. */
final class ClusterWatch implements AutoCloseable {
  /** Most catch-ups end within this, and then {@code up} leaves a healthy cluster. */
  private static final Duration CATCH_UP = Duration.ofSeconds(10);

  private final LocalCluster cluster;
  private final NettyLoop loop = new NettyLoop("watch", Steadytail::halt);
  private final AdminClient admin;
  private String obstacle = "";

  ClusterWatch(LocalCluster cluster) {
    this.cluster = cluster;
    var network = new NettyNetwork(loop, AdminClient.codecs(), cluster.id(), cluster.access());
    admin = new AdminClient(loop, network, cluster.seeds());
  }

  /** Marks the nodes that the cluster has removed, however that came about. */
  void noteRemovals() throws IOException {
    List<NodeStatus> members = status().map(ClusterStatus::nodes).orElse(List.of());
    for (LocalNode node : cluster.members()) {
      var namesakes = members.stream().filter(each -> each.name().equals(node.name())).toList();
      if (!namesakes.isEmpty()
          && namesakes.stream().allMatch(each -> each.state() == Member.Status.REMOVED)) {
        Files.writeString(node.file(".removed"), "");
      }
    }
  }

  /** Returns once every node serves and every key can be read and written. */
  void awaitServing() throws IOException, InterruptedException {
    Duration patience = Duration.ofSeconds(30 + 3L * cluster.nodes());
    long lastProgress = System.nanoTime();
    long lastUnavailable = lastProgress;
    while (true) {
      checkRunning();
      String before = obstacle;
      Optional<ClusterStatus> status = status();
      boolean serving = status.filter(this::allServe).isPresent();
      long now = System.nanoTime();
      if (serving && status.orElseThrow().healthy()) {
        return;
      } else if (serving && now - lastUnavailable > CATCH_UP.toNanos()) {
        System.out.println("Not healthy yet: " + obstacle);
        return;
      }
      lastUnavailable = serving ? lastUnavailable : now;
      lastProgress = obstacle.equals(before) ? lastProgress : now;
      if (now - lastProgress > patience.toNanos()) {
        throw new CommandFailure("the nodes are running, but don't all serve: " + obstacle);
      }
      Thread.sleep(100 + 10L * cluster.nodes());
    }
  }

  private boolean allServe(ClusterStatus status) {
    var serving =
        status.nodes().stream().filter(NodeStatus::serving).map(NodeStatus::name).toList();
    var absent =
        cluster.present().stream().map(LocalNode::name).filter(name -> !serving.contains(name));
    List<String> names = absent.toList();
    obstacle =
        status.problems().stream()
            .map(
                each ->
                    "%s (%d partitions; %s)"
                        .formatted(each.what(), each.partitions(), each.remedy()))
            .findFirst()
            .orElse("waiting for " + String.join(", ", names));
    return names.isEmpty() && status.unavailablePartitions() == 0;
  }

  private Optional<ClusterStatus> status() {
    try {
      return Optional.of(admin.status().join());
    } catch (CompletionException failure) {
      obstacle = AdminClient.reason(failure);
      return Optional.empty();
    }
  }

  private void checkRunning() throws IOException {
    for (LocalNode node : cluster.present()) {
      if (node.process().isEmpty() && !node.isRemoved()) {
        String reason =
            new String(Files.readAllBytes(node.file(".log")), UTF_8)
                .lines()
                .reduce("", (kept, line) -> line.startsWith("steadytail: ") ? line : kept)
                .replace("steadytail:", ":");
        throw new CommandFailure(node.name() + " stopped" + reason + "; see " + node.file(".log"));
      }
    }
  }

  @Override
  public void close() {
    loop.close();
  }
}
