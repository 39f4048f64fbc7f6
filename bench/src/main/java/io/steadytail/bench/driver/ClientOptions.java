package io.steadytail.bench.driver;

import io.steadytail.bench.echo.EchoTarget;
import io.steadytail.client.ClientSettings;
import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.CoordinatorSettings.Choice;
import io.steadytail.client.CoordinatorSettings.Hedging;
import io.steadytail.transport.Access;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * Which client carries the load, and how it is set. What is not given keeps the client's default.
 */
public final class ClientOptions {
  private static final int MOST_DENSE_THREADS = 6;
  private static final int DENSE_CONNECTIONS = 24;

  /** An interface to a store. */
  public enum Via {
    JAVA,
    REDIS,
    /**
     * The Redis protocol, routed by slot. It uses the shards' ports if the rig's settings open
     * them.
     */
    CLUSTER,
    /** The Redis protocol too; a rig starts a gateway for it. */
    GATEWAY,
    CASSANDRA,
    /** The same client as {@link #CLUSTER}; a rig starts Valkey for it. */
    VALKEY,
    /** No store, to show what the network alone costs. */
    ECHO
  }

  @Option(
      names = "--via",
      description = "java (default), redis, cluster, gateway, cassandra, valkey or echo.")
  public Via via = Via.JAVA;

  @Option(
      names = "--clients",
      description =
          "Independent clients; 1 is the dense client (default: 1 for load, 256 on a rig).")
  int clients;

  @Option(
      names = "--own-threads",
      description = "Java: each client of a crowd is a whole SteadytailClient, with its thread.")
  boolean ownThreads;

  @Option(
      names = "--threads",
      description = "The clients' threads (default: 7/8 of the cores; one client: 3/4, at most 6).")
  int threads;

  @Option(names = "--timeout-millis", description = "When a request fails (default: 1000).")
  int timeoutMillis = 1000;

  @Option(
      names = "--hashes",
      description = "Java: read by HGETALL, and write by HSET of one field with PEXPIRE.")
  boolean hashes;

  @Option(names = "--choice", description = "Java: peak_ewma or fixed replica order.")
  @Nullable Choice choice;

  @Option(names = "--affinity", arity = "1", description = "Java: key affinity, true or false.")
  @Nullable Boolean affinity;

  @Option(
      names = "--client-zones",
      description = "Java: deals the clients to so many of a rig's zones (default: none).")
  int zones;

  @Option(names = "--hedging", description = "Java: budgeted, off or unbudgeted.")
  @Nullable Hedging hedging;

  @Option(
      names = "--connections",
      description =
          "Redis: each client's connections (default: 24; in a crowd 1). With it, the default is one client.")
  int connections;

  @Option(
      names = "--write-connections",
      description = "Redis: more connections, for the writes alone (default: none).")
  int writeConnections;

  @Option(
      names = "--pipeline",
      description = "Redis: unanswered commands a connection (default: 256).")
  int pipeline = 256;

  @Option(
      names = "--flush-micros",
      description = "Redis: the least time between a thread's sends (default: 0).")
  int flushMicros;

  @Option(
      names = "--waitaof",
      description = "Valkey: a write waits for two disks, on a connection for writes.")
  boolean waitAof;

  @Option(names = "--driver-hedge-millis", description = "Cassandra: delay of the driver's hedge.")
  int driverHedgeMillis;

  @Option(names = "--speculative-retry", description = "Cassandra: for a new table (default: 99p).")
  String speculativeRetry = "99p";

  @Option(
      names = "--blocking-repair",
      description = "Cassandra: blocking read repair, for a new table.")
  boolean blockingRepair;

  /** Default options, but for as many clients on as many threads, with the same patience. */
  public ClientOptions alike() {
    ClientOptions other = new ClientOptions();
    other.clients = clients;
    other.threads = threads;
    other.ownThreads = ownThreads;
    other.timeoutMillis = timeoutMillis;
    return other;
  }

  /** Fills in the number of clients, and rejects what makes no sense. */
  public void complete(int defaultClients) {
    if (clients < 0 || threads < 0 || connections < 0) {
      throw new IllegalArgumentException("--clients, --threads and --connections must be positive");
    }
    boolean single = via == Via.CASSANDRA;
    if (single && clients > 1) {
      throw new IllegalArgumentException("--via cassandra has only one client");
    }
    if (hashes && via != Via.JAVA) {
      throw new IllegalArgumentException("--hashes needs --via java");
    }
    if (waitAof && via != Via.VALKEY) {
      throw new IllegalArgumentException("--waitaof needs --via valkey");
    }
    clients = clients > 0 ? clients : single || connections > 0 ? 1 : defaultClients;
  }

  public int clients() {
    return clients;
  }

  public boolean isCrowd() {
    return clients > 1;
  }

  /** A crowd's operations cost its threads several times as much, so it needs fewer feeders. */
  public int arrivalThreads() {
    return Math.ceilDiv(threads(), isCrowd() ? 6 : 3);
  }

  public Target open(List<InetSocketAddress> seeds, Access access) {
    return open(via, seeds, access);
  }

  public Target open(Via via, List<InetSocketAddress> seeds, Access access) {
    if (access.tls() != null && (via == Via.ECHO || via == Via.CASSANDRA)) {
      throw new IllegalArgumentException("--via echo and --via cassandra speak no TLS");
    }
    return switch (via) {
      case JAVA -> openJava(seeds, access, coordinator());
      case REDIS, GATEWAY -> openRedis(seeds, access, false);
      case CLUSTER, VALKEY -> openRedis(seeds, access, true);
      case ECHO ->
          isCrowd()
              ? Crowd.onOwnThreads(clients, () -> new EchoTarget(seeds, 1))
              : new EchoTarget(seeds, threads());
      case CASSANDRA ->
          new CassandraTarget(
              seeds,
              threads(),
              Duration.ofMillis(timeoutMillis),
              new CassandraTarget.Tuning(driverHedgeMillis, speculativeRetry, blockingRepair));
    };
  }

  public Target openWithoutHedges(List<InetSocketAddress> seeds, Access access) {
    return openJava(seeds, access, coordinator().withHedging(Hedging.OFF));
  }

  /** One Java client with a loop for each shard, which fills a rig far sooner than a crowd. */
  public Target openDense(List<InetSocketAddress> seeds, Access access, int shards) {
    return new JavaTarget(
        settings(seeds, access, CoordinatorSettings.defaults())
            .withLoops(Math.min(threads(), Math.max(4, shards))),
        hashes);
  }

  /** For a machine so busy that only an answer that never comes is a failure. */
  public void bePatient() {
    timeoutMillis = 10_000;
  }

  private int threads() {
    int cores = Runtime.getRuntime().availableProcessors();
    if (threads > 0) {
      return threads;
    }
    return isCrowd()
        ? Math.clamp(cores * 7 / 8, 1, clients)
        : Math.clamp(cores * 3 / 4, 1, MOST_DENSE_THREADS);
  }

  private Target openRedis(List<InetSocketAddress> seeds, Access access, boolean cluster) {
    RedisThreads shared =
        new RedisThreads(
            new RedisSettings(
                threads(),
                connections > 0 ? connections : isCrowd() ? 1 : DENSE_CONNECTIONS,
                waitAof ? Math.max(1, writeConnections) : writeConnections,
                pipeline,
                Duration.ofNanos(1000L * flushMicros),
                isCrowd(),
                waitAof,
                access,
                Duration.ofMillis(timeoutMillis)));
    return isCrowd()
        ? Crowd.ofRedis(clients, shared, seeds, cluster)
        : new RedisTarget(shared, seeds, cluster);
  }

  private Target openJava(
      List<InetSocketAddress> seeds, Access access, CoordinatorSettings coordinator) {
    ClientSettings common = settings(seeds, access, coordinator);
    var opened = new AtomicInteger();
    Supplier<ClientSettings> settings =
        () -> zones <= 0 ? common : common.withZone("zone-" + opened.getAndIncrement() % zones);
    if (!isCrowd()) {
      return new JavaTarget(settings.get().withLoops(threads()), hashes);
    }
    return ownThreads
        ? Crowd.onOwnThreads(clients, () -> new JavaTarget(settings.get(), hashes))
        : Crowd.onSharedThreads(clients, threads(), settings, hashes);
  }

  private ClientSettings settings(
      List<InetSocketAddress> seeds, Access access, CoordinatorSettings coordinator) {
    String[] addresses =
        seeds.stream()
            .map(seed -> seed.getHostString() + ":" + seed.getPort())
            .toArray(String[]::new);
    return ClientSettings.of(addresses)
        .withSecurity(access)
        .withCoordinator(coordinator)
        .withTimeout(Duration.ofMillis(timeoutMillis));
  }

  private CoordinatorSettings coordinator() {
    CoordinatorSettings settings = CoordinatorSettings.defaults();
    settings = choice == null ? settings : settings.withChoice(choice);
    settings = affinity == null ? settings : settings.withKeyAffinity(affinity);
    return hedging == null ? settings : settings.withHedging(hedging);
  }
}
