package io.steadytail.sim.overload;

import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.Expiry;
import io.steadytail.engine.EngineSettings;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.ReplicaSettings;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimCluster;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Result;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/**
 * Nodes at the default pace, which may have to share one core. Messages then wait for it in turn,
 * as in sockets, where no node can see them.
 */
final class StarvedCluster {
  static final Runnable NOTHING = () -> {};

  /** That of the Redis port. */
  private static final Duration TIMEOUT = Duration.ofMillis(1500);

  private static final int MIB = 1 << 20;
  private static final int COUNTERS = 500;

  final SimCluster cluster;
  private long freeAtNanos;
  private int calls;

  StarvedCluster(int partitions) {
    this(3, 1, partitions);
  }

  StarvedCluster(int nodes, int zones, int partitions) {
    this(nodes, zones, partitions, false);
  }

  /** One partition, in a cluster that runs rounds or chains. */
  static StarvedCluster changing(boolean inRounds) {
    return new StarvedCluster(3, 1, 1, inRounds);
  }

  private StarvedCluster(int nodes, int zones, int partitions, boolean inRounds) {
    Blueprint usual = Blueprint.onePartition();
    cluster =
        new SimCluster(
            1,
            new Blueprint(
                nodes,
                usual.maxShards(),
                false,
                usual.cluster().withPartitions(partitions),
                ReplicaSettings.defaults(),
                roomyEngine(),
                usual.scheduler()));
    cluster.spreadOver(zones);
    if (inRounds) {
      cluster.releases().beginWithThePrevious();
    }
    cluster.found();
  }

  static long failures(List<Operation> operations) {
    return operations.stream()
        .filter(operation -> operation.hasEnded() && operation.result() != Result.OK)
        .count();
  }

  void shareOneCore(int microsPerMessage) {
    cluster.network().addFilter((_, to, _, release) -> passes(to, microsPerMessage, release));
  }

  /** Only this node has that core. */
  void starve(SimNode node, int microsPerMessage) {
    cluster
        .network()
        .addFilter(
            (_, to, _, release) ->
                !to.host().equals(node.name()) || passes(to, microsPerMessage, release));
  }

  /** Each request of a client takes so much longer to arrive. */
  void delayRequests(int leastMillis, int mostMillis) {
    var random = new Random(1);
    cluster
        .network()
        .addFilter(
            (_, _, message, release) -> {
              if (message instanceof Request) {
                cluster
                    .world()
                    .schedule(random.nextInt(leastMillis, mostMillis) * 1_000_000L, release);
              }
              return !(message instanceof Request);
            });
  }

  SimClient newClient() {
    SimClient client = cluster.newClient(CoordinatorSettings.defaults());
    cluster.world().await(client::hasMap);
    return client;
  }

  Operation get(SimClient client, Runnable then) {
    return client.get("key" + ++calls, true, TIMEOUT, then);
  }

  Operation put(SimClient client, Runnable then) {
    return put(client, 20, then);
  }

  Operation put(SimClient client, int bytes, Runnable then) {
    return client.put("key" + ++calls, bytes, Expiry.NEVER, TIMEOUT, then);
  }

  Operation increment(SimClient client, Runnable then) {
    return client.change("count" + ++calls % COUNTERS, List.of(new Command.Add(1)), TIMEOUT, then);
  }

  /** Starts calls at a steady rate, whatever becomes of them. */
  void offer(int perSecond, int seconds, Runnable call) {
    for (int i = 0; i < perSecond * seconds; i++) {
      call.run();
      cluster.world().runFor(Duration.ofSeconds(1).dividedBy(perSecond));
    }
  }

  void pass(int seconds) {
    cluster.world().runFor(Duration.ofSeconds(seconds));
  }

  private boolean passes(Endpoint to, int micros, Runnable release) {
    if (cluster.named(to.host()).isEmpty()) {
      return true;
    }
    long now = cluster.world().nowNanos();
    freeAtNanos = Math.max(freeAtNanos, now) + micros * 1000L;
    cluster.world().schedule(freeAtNanos - now, release);
    return false;
  }

  private static EngineSettings roomyEngine() {
    EngineSettings tiny = EngineSettings.tiny();
    return new EngineSettings(
        MIB,
        tiny.indexBytes(),
        tiny.offHeap(),
        tiny.slabBytes(),
        tiny.sliceBytes(),
        MIB,
        MIB,
        8 * MIB,
        tiny.commitIntervalNanos(),
        MIB,
        tiny.spaceRatio(),
        Duration.ofMillis(500).toNanos(),
        Duration.ofMinutes(1).toNanos(),
        tiny.scrubBytesPerSecond());
  }
}
