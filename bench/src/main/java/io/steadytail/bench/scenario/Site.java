package io.steadytail.bench.scenario;

import io.steadytail.bench.driver.Alternating;
import io.steadytail.bench.driver.ClientOptions;
import io.steadytail.bench.driver.ClientOptions.Via;
import io.steadytail.bench.driver.Target;
import io.steadytail.bench.load.Requests;
import io.steadytail.bench.load.Sweep;
import io.steadytail.bench.rig.CassandraNodes;
import io.steadytail.bench.rig.Rig;
import io.steadytail.bench.rig.SteadytailNodes;
import io.steadytail.bench.rig.ValkeyNodes;
import io.steadytail.bench.watch.Poller;
import io.steadytail.bench.watch.Sample;
import io.steadytail.bench.watch.Stat;
import io.steadytail.transport.Access;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A cluster on a rig, its client and the record of what was written. It outlives a scenario. */
final class Site implements AutoCloseable {
  /** Filling is not measured, so the disks' caps are this much wider meanwhile. */
  private static final double FILLING_CAP = 4;

  private static final long DEFAULT_INDEX_MIB = 2048;
  private static final long INDEX_BYTES_PER_KEY = 96;

  final Rig rig;
  final @Nullable SteadytailNodes nodes;
  final @Nullable CassandraNodes cassandra;
  final @Nullable ValkeyNodes valkey;
  final Alternating target;
  final Requests requests;

  private final RunOptions options;
  private boolean filled;

  Site(RunOptions options, Plan plan, Rig rig) throws IOException, InterruptedException {
    this.options = options;
    this.rig = rig;
    cassandra = options.client.via == Via.CASSANDRA ? new CassandraNodes(rig) : null;
    valkey = options.client.via == Via.VALKEY ? new ValkeyNodes(rig) : null;
    nodes = cassandra == null && valkey == null ? new SteadytailNodes(rig, settings(plan)) : null;
    target = new Alternating(open(options.client.via));
    requests = new Requests(options.workload, target, false);
  }

  /** Opens the clients of an interface. */
  Target open(Via via) throws IOException, InterruptedException {
    List<InetSocketAddress> addresses =
        switch (via) {
          case ECHO -> throw new IllegalArgumentException("--via echo is for load, not for a rig");
          case JAVA, REDIS -> Objects.requireNonNull(nodes).addresses();
          case CLUSTER -> Objects.requireNonNull(nodes).clusterSeeds();
          case GATEWAY -> List.of(Objects.requireNonNull(nodes).gateway());
          case CASSANDRA -> Objects.requireNonNull(cassandra).addresses();
          case VALKEY -> Objects.requireNonNull(valkey).addresses();
        };
    // A gateway signs in for the generator, which reaches it over loopback.
    Access access = nodes == null || via == Via.GATEWAY ? Access.PLAIN : nodes.access();
    return options.client.open(via, addresses, access);
  }

  /** The processes whose CPU time is the store's. */
  List<ProcessHandle> servers() {
    return valkey == null ? rig.processes() : valkey.processes();
  }

  boolean isFilled() {
    return filled;
  }

  /** Writes every key, and then turns the log over. Returns false if cleaning never began. */
  boolean fill(@Nullable Poller poller) throws IOException, InterruptedException {
    filled = true;
    setCaps(FILLING_CAP);
    boolean cleaning = true;
    if (cassandra != null) {
      cassandra.fill(new Sweep(requests));
    } else if (valkey != null) {
      ClientOptions plain = new ClientOptions();
      plain.bePatient();
      try (Target dense = plain.open(Via.VALKEY, valkey.addresses(), Access.PLAIN)) {
        target.divert(dense);
        valkey.fill(new Sweep(requests));
        target.divert(null);
      }
    } else {
      SteadytailNodes ours = Objects.requireNonNull(nodes);
      try (Target dense =
          options.client.openDense(ours.addresses(), ours.access(), rig.layout().coresPerNode())) {
        target.divert(dense);
        new Sweep(requests).preload();
        cleaning = poller == null || options.form == Form.CI || turnLogOver(poller);
        target.divert(null);
      }
      if (poller != null && options.form != Form.CI) {
        awaitRepair(poller);
      }
    }
    setCaps(1);
    return cleaning;
  }

  @Override
  public void close() throws IOException {
    target.close();
  }

  private void setCaps(double share) throws IOException {
    for (int node = 0; rig.layout().capped() && node < rig.layout().nodes(); node++) {
      rig.capDisk(node, share);
    }
  }

  private Map<String, String> settings(Plan plan) {
    double nodeBytes =
        options.workload.keys * options.workload.meanValueBytes() * 3 / rig.layout().nodes();
    long cacheMib =
        plan.cacheMib() > 0
            ? plan.cacheMib()
            : Math.max(8, (long) (nodeBytes / 4 / Conclusion.MIB));
    long indexMib =
        Math.max(DEFAULT_INDEX_MIB, (INDEX_BYTES_PER_KEY * options.workload.keys) >> 20);
    return Map.of("cache", cacheMib + "MiB", "index", indexMib + "MiB", "experiments", "true");
  }

  /**
   * The slowest replica drops many of the filling's writes. Their repair would count as a
   * scenario's own work, and as bytes moved for an outage that did not cause them.
   */
  private void awaitRepair(Poller poller) throws IOException, InterruptedException {
    double fetched = poller.poll(-1000, Map.of()).sum(Stat.REPAIR_BYTES);
    for (int round = 0; round < 60; round++) {
      Thread.sleep(2000);
      double before = fetched;
      fetched = poller.poll(-1000, Map.of()).sum(Stat.REPAIR_BYTES);
      if (fetched == before) {
        return;
      }
      rig.requireAlive();
    }
  }

  /** Overwrites at full speed until every node has cleaned a tenth as much as it holds. */
  private boolean turnLogOver(Poller poller) throws IOException, InterruptedException {
    Sweep sweep = new Sweep(requests);
    long start = System.nanoTime();
    for (int round = 0; round < 200; round++) {
      Sample sample = poller.poll(-1000, Map.of());
      if (IntStream.range(0, rig.layout().nodes())
          .allMatch(n -> sample.of(n, Stat.CLEANED_BYTES) > sample.of(n, Stat.LIVE_BYTES) / 10)) {
        System.out.printf("the log turned over in %.0f s%n", (System.nanoTime() - start) / 1e9);
        return true;
      }
      rig.requireAlive();
      sweep.overwrite(
          Math.max(options.workload.keys / 20, (int) (1e7 / options.workload.meanValueBytes())));
    }
    return false;
  }
}
