package io.steadytail.faults.load;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.SteadytailClient;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * The ways into a cluster. Of the two shared Java clients, the first has one loop and is called
 * with blocking methods. The second deals keys to three loops, and is called asynchronously.
 */
public final class Routes implements AutoCloseable {
  static final int REDIS_WAYS = 3;
  private static final Duration LARGE_VALUE_TIMEOUT = Duration.ofSeconds(5);

  private final Supplier<List<String>> nodes;
  private final ToIntFunction<String> withdrawals;
  private final List<String> gateways;
  private final int shardPortStep;
  private final SignIn signIn;

  private final BooleanSupplier sameWire;
  private boolean javaOnly;
  private volatile List<SteadytailClient> clients = List.of();

  /**
   * A {@code shardPortStep} of zero means that the shards have no ports. Until {@code sameWire},
   * Redis clients stand in for the Java ones. {@code withdrawals} counts how often an address has
   * left {@code nodes}.
   */
  public Routes(
      Supplier<List<String>> nodes,
      ToIntFunction<String> withdrawals,
      List<String> gateways,
      int shardPortStep,
      SignIn signIn,
      BooleanSupplier sameWire) {
    this.sameWire = sameWire;
    this.shardPortStep = shardPortStep;
    this.nodes = nodes;
    this.withdrawals = withdrawals;
    this.gateways = gateways;
    this.signIn = signIn;
  }

  /** Java clients stand in for the Redis ones. */
  public static Routes ofJavaClients(List<String> seeds) {
    var routes = new Routes(() -> seeds, _ -> 0, List.of(), 0, SignIn.NONE, () -> true);
    routes.javaOnly = true;
    return routes;
  }

  private synchronized SteadytailClient client(int number) {
    if (clients.isEmpty()) {
      var settings = settings();
      clients =
          List.of(
              SteadytailClient.connect(settings), SteadytailClient.connect(settings.withLoops(3)));
    }
    return clients.get(number % 2);
  }

  boolean hasJavaClients() {
    return sameWire.getAsBoolean();
  }

  private Route whenPossible(Supplier<Route> java) {
    return hasJavaClients() ? java.get() : new StandIn(node(), sameWire, java);
  }

  Route own() {
    return whenPossible(() -> new OwnClient(this::settings));
  }

  ClientSettings settings() {
    return ClientSettings.of(nodes.get().toArray(String[]::new)).withSecurity(signIn.access());
  }

  SteadytailClient client() {
    return client(0);
  }

  /** A new client, whose timeout is so long that it doesn't refuse for its own backlog. */
  SteadytailClient patientClient() {
    return SteadytailClient.connect(settings().withTimeout(Duration.ofSeconds(15)));
  }

  BareFlood bareFlood() {
    return new BareFlood(settings());
  }

  Route java(int number) {
    return whenPossible(() -> new JavaRoute(client(number), number % 2 == 1));
  }

  /** By turns the Java client, a node's port and a gateway. */
  Route any(int number) {
    if (number % 3 == 0) {
      return java(number);
    }
    return redis(number % 3 - 1);
  }

  /** By turns both shared Java clients, one of its own, and each way of Redis. */
  Route everyKind(int number) {
    return switch (number % 6) {
      case 0, 1 -> java(number);
      case 2 -> own();
      default -> redis(number);
    };
  }

  /** Asynchronous calls on one loop, which gathers them when they are many. */
  Route gathering() {
    return new JavaRoute(client(), true);
  }

  /** By turns a node's port, a gateway and the shards' ports. */
  Route redis(int number) {
    return switch (number % REDIS_WAYS) {
      case 0 -> node();
      case 1 ->
          gateways.isEmpty() ? node() : new RedisRoute("gateway", () -> gateways, SignIn.NONE);
      default -> shards();
    };
  }

  /** By turns a Java client, a node's port and a gateway. */
  LedgerWay forLedgers(int number) {
    return number % 3 > 0 && !javaOnly && redis(number % 3 - 1) instanceof RedisRoute route
        ? new LedgerWay.Redis(route)
        : new LedgerWay.Java(() -> client(number));
  }

  Route shards() {
    return shardPortStep == 0
        ? node()
        : new ShardRoute(new ShardPorts(nodes, shardPortStep), signIn);
  }

  private Route node() {
    return javaOnly ? java(0) : new RedisRoute("node", nodes, withdrawals, signIn);
  }

  /** As {@link #any}, but all share one Java client and one node. */
  Route shared(int number) {
    return switch (number % 3) {
      case 0 -> java(0);
      case 1 -> new RedisRoute("node", () -> nodes.get().subList(0, 1), signIn);
      default -> any(number);
    };
  }

  Route forLargeValues(int number) {
    return number % 3 == 0
        ? whenPossible(
            () -> new JavaRoute(client(number).withTimeout(LARGE_VALUE_TIMEOUT), number % 2 == 1))
        : any(number);
  }

  @Override
  public void close() {
    clients.forEach(SteadytailClient::close);
  }
}
