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
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * Which client carries the load, and how it is set. What is not given keeps the client's default.
 */
public final class ClientOptions {
  /** An interface to a store. */
  public enum Via {
    JAVA,
    REDIS,
    /** The Redis protocol, routed by slot. A rig gives each shard a port for it. */
    CLUSTER,
    /** The Redis protocol too; a rig starts a gateway for it. */
    GATEWAY,
    CASSANDRA,
    /** No store, to show what the network alone costs. */
    ECHO
  }

  @Option(
      names = "--via",
      description = "java (default), redis, cluster, gateway, cassandra or echo.")
  public Via via = Via.JAVA;

  @Option(
      names = "--threads",
      description = "The client's threads (default: 3/4 of the cores, at most 6).")
  int threads = Math.clamp(Runtime.getRuntime().availableProcessors() * 3 / 4, 1, 6);

  @Option(names = "--timeout-millis", description = "When a request fails (default: 1000).")
  int timeoutMillis = 1000;

  @Option(names = "--choice", description = "Java: peak_ewma or fixed replica order.")
  @Nullable Choice choice;

  @Option(names = "--affinity", arity = "1", description = "Java: key affinity, true or false.")
  @Nullable Boolean affinity;

  @Option(names = "--hedging", description = "Java: budgeted, off or unbudgeted.")
  @Nullable Hedging hedging;

  @Option(names = "--connections", description = "Redis: connections in all (default: 24).")
  int connections = 24;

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

  @Option(names = "--driver-hedge-millis", description = "Cassandra: delay of the driver's hedge.")
  int driverHedgeMillis;

  @Option(names = "--speculative-retry", description = "Cassandra: for a new table (default: 99p).")
  String speculativeRetry = "99p";

  @Option(
      names = "--blocking-repair",
      description = "Cassandra: blocking read repair, for a new table.")
  boolean blockingRepair;

  public int arrivalThreads() {
    return Math.ceilDiv(threads, 3);
  }

  public Target open(List<InetSocketAddress> seeds, Access access) {
    if (access.tls() != null && via != Via.JAVA) {
      throw new IllegalArgumentException("only --via java speaks TLS, or a gateway to its nodes");
    }
    Duration timeout = Duration.ofMillis(timeoutMillis);
    return switch (via) {
      case JAVA -> openJava(seeds, access, coordinator());
      case REDIS, CLUSTER, GATEWAY ->
          new RedisTarget(
              seeds,
              new RedisSettings(
                  threads,
                  connections,
                  writeConnections,
                  pipeline,
                  Duration.ofNanos(1000L * flushMicros),
                  timeout),
              via == Via.CLUSTER);
      case ECHO -> new EchoTarget(seeds, threads);
      case CASSANDRA ->
          new CassandraTarget(
              seeds,
              threads,
              timeout,
              new CassandraTarget.Tuning(driverHedgeMillis, speculativeRetry, blockingRepair));
    };
  }

  public Target openWithoutHedges(List<InetSocketAddress> seeds, Access access) {
    return openJava(seeds, access, coordinator().withHedging(Hedging.OFF));
  }

  /** For a machine so busy that only an answer that never comes is a failure. */
  public void bePatient() {
    timeoutMillis = 10_000;
  }

  private Target openJava(
      List<InetSocketAddress> seeds, Access access, CoordinatorSettings coordinator) {
    String[] addresses =
        seeds.stream()
            .map(seed -> seed.getHostString() + ":" + seed.getPort())
            .toArray(String[]::new);
    return new JavaTarget(
        ClientSettings.of(addresses)
            .withSecurity(access)
            .withLoops(threads)
            .withCoordinator(coordinator),
        Duration.ofMillis(timeoutMillis));
  }

  private CoordinatorSettings coordinator() {
    CoordinatorSettings settings = CoordinatorSettings.defaults();
    settings = choice == null ? settings : settings.withChoice(choice);
    settings = affinity == null ? settings : settings.withKeyAffinity(affinity);
    return hedging == null ? settings : settings.withHedging(hedging);
  }
}
