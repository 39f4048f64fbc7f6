package io.steadytail.cli.local;

import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.Subcommand;
import io.steadytail.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Starts whichever nodes of a local cluster are stopped. The first run founds the cluster. */
@Command(
    name = "up",
    description = "Start a cluster on this machine, or its stopped nodes.",
    footer = "%nThe folder remembers --nodes, --port, --secure and --set.")
public final class UpCommand implements Subcommand {
  private static final int MIN_NODES = 3;
  private static final int MAX_NODES = NodeConfig.HTTP_OFFSET;
  private static final Set<String> OWN_KEYS = Set.of("name", "data", "port", "http-port", "seeds");

  @Option(names = "--nodes", paramLabel = "N", description = "How many (default: 3).")
  private @Nullable Integer nodes;

  @Option(names = "--dir", paramLabel = "DIR", description = "Their folder (default: data).")
  private Path dir = Path.of(LocalCluster.DEFAULT_DIR);

  @Option(names = "--port", paramLabel = "P", description = "Node i's port is P+i (default: 7400).")
  private @Nullable Integer port;

  @Option(names = "--no-wait", description = "Return before the nodes serve.")
  private boolean noWait;

  @Option(names = "--secure", description = "Use TLS and an admin user, kept in DIR/security.")
  private boolean secure;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A config line for the nodes that start from now on. KEY= drops it.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    LocalCluster cluster;
    try (var _ = LocalCluster.lock(dir)) {
      boolean first = !LocalCluster.existsAt(dir);
      cluster = amend(first ? blank() : LocalCluster.at(dir));
      startStopped(cluster, first);
    }
    if (!noWait) {
      try (var watch = new ClusterWatch(cluster)) {
        watch.awaitServing();
      }
      Founding.noteIfDone(cluster);
    }
    printHowToConnect(cluster);
    return 0;
  }

  private LocalCluster blank() throws IOException {
    int count = nodes == null ? MIN_NODES : Math.max(nodes, 1);
    int cores = Runtime.getRuntime().availableProcessors();
    var sizes = new TreeMap<>(Map.of("cache", "256MiB", "index", "1GiB"));
    sizes.put("shards", "" + Math.clamp(cores / (2 * count), 1, 2));
    int base = port == null ? NodeConfig.DEFAULT_PORT : port;
    return new LocalCluster(dir.toRealPath(), count, base, secure, sizes);
  }

  private LocalCluster amend(LocalCluster known) {
    int count = nodes == null ? known.nodes() : nodes;
    if (count < MIN_NODES || count > MAX_NODES) {
      throw new CommandFailure("--nodes is from 3 to " + MAX_NODES + ": each key has three copies");
    }
    if (count < known.nodes()) {
      System.out.printf(
          "This cluster has %d nodes, and keeps them. 'node remove' shrinks it.%n", known.nodes());
    }
    if (known.port() < 1 || known.port() + NodeConfig.HTTP_OFFSET + count > 65_536) {
      throw new CommandFailure("--port " + known.port() + " leaves no room for the other ports");
    }
    if (port != null && port != known.port()) {
      throw new CommandFailure("the cluster in " + dir + " has --port " + known.port());
    }
    if (secure && !known.secure()) {
      throw new CommandFailure("the cluster in " + dir + " was started without --secure");
    }
    var merged = new TreeMap<>(known.settings());
    settings.forEach(
        (key, value) -> {
          if (OWN_KEYS.contains(key)) {
            throw new CommandFailure("--set can't change '" + key + "', which 'up' chooses");
          }
          merged.put(key, value);
        });
    merged.values().removeIf(String::isEmpty);
    return new LocalCluster(
        known.dir(), Math.max(count, known.nodes()), known.port(), known.secure(), merged);
  }

  /** What can be checked is checked first, so that a mistake is not remembered. */
  private static void startStopped(LocalCluster cluster, boolean first)
      throws IOException, GeneralSecurityException, InterruptedException {
    if (!first && Founding.isDue(cluster) && !cluster.allRun()) {
      // Those that run have the settings of the attempt that failed.
      Stopping.stopAll(cluster);
    }
    cluster.noteRemovals();
    var stopped = new ArrayList<LocalNode>();
    for (LocalNode node : cluster.present()) {
      if (node.process().isEmpty()) {
        node.checkCanStart();
        stopped.add(node);
      }
    }
    if (cluster.secure()) {
      LocalSecurity.provide(cluster, stopped);
    }
    if (first) {
      Founding.begin(cluster);
    }
    boolean found = Founding.isDue(cluster);
    cluster.save();
    for (LocalNode node : stopped) {
      node.start(found && node.equals(Founding.founder(cluster)));
    }
    List<String> names = stopped.stream().map(LocalNode::name).toList();
    System.out.println(
        names.isEmpty() ? "All nodes are running." : "Starting " + String.join(", ", names) + ".");
  }

  private void printHowToConnect(LocalCluster cluster) {
    int first = cluster.present().getFirst().port();
    String redisCli = "redis-cli -p " + first;
    if (cluster.secure()) {
      redisCli =
          "REDISCLI_AUTH=$(cat %s) %s --tls --cacert %s --user admin"
              .formatted(
                  cluster.adminPasswordFile(), redisCli, cluster.securityDir().resolve("ca.pem"));
    }
    System.out.printf(
        """
        %d nodes %s, with their data and logs in %s
          Redis:   %s
          Seeds:   %s:%d
          Page:    http://%5$s:%d/
          Status:  steadytail status --dir %3$s
          Stop:    steadytail down --dir %3$s
        """,
        cluster.present().size(),
        noWait ? "are starting" : "are serving",
        dir,
        redisCli,
        LocalCluster.HOST,
        first,
        first + NodeConfig.HTTP_OFFSET);
  }
}
