package io.steadytail.client;

import io.steadytail.protocol.net.Endpoint;
import io.steadytail.transport.Access;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How a {@link SteadytailClient} connects.
 *
 * @param seeds some of the cluster's nodes; they settle which cluster it is, and name the rest
 * @param loops threads, each with its own connections
 * @param timeout for each operation, retries included
 * @param connectTimeout for the first map to arrive
 */
public record ClientSettings(
    List<Endpoint> seeds,
    Access security,
    int loops,
    Duration timeout,
    Duration connectTimeout,
    CoordinatorSettings coordinator) {

  private static final Pattern ADDRESS = Pattern.compile("\\[?([^\\s\\[\\]]+)]?:(\\d{1,5})");

  public ClientSettings {
    seeds = List.copyOf(seeds);
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException("at least one seed address is needed");
    }
    if (loops < 1) {
      throw new IllegalArgumentException("at least one loop is needed");
    }
    checkTimeout(timeout);
    checkTimeout(connectTimeout);
  }

  /**
   * Takes addresses such as {@code "10.0.0.1:7000"}, each of which may be a comma-separated list.
   */
  public static ClientSettings of(String... seeds) {
    return of(
        Arrays.stream(seeds)
            .flatMap(list -> Arrays.stream(list.split(",")))
            .map(ClientSettings::parse)
            .toList());
  }

  public static ClientSettings of(List<Endpoint> seeds) {
    return new ClientSettings(
        seeds,
        Access.PLAIN,
        1,
        Duration.ofSeconds(1),
        Duration.ofSeconds(10),
        CoordinatorSettings.defaults());
  }

  public ClientSettings withSecurity(Access security) {
    return new ClientSettings(seeds, security, loops, timeout, connectTimeout, coordinator);
  }

  public ClientSettings withLoops(int loops) {
    return new ClientSettings(seeds, security, loops, timeout, connectTimeout, coordinator);
  }

  public ClientSettings withTimeout(Duration timeout) {
    return new ClientSettings(seeds, security, loops, timeout, connectTimeout, coordinator);
  }

  public ClientSettings withConnectTimeout(Duration connectTimeout) {
    return new ClientSettings(seeds, security, loops, timeout, connectTimeout, coordinator);
  }

  /**
   * Names the client's zone, as the nodes' {@code zone} setting spells it. Reads then take their
   * values there. It is one of the coordinator's settings, so call it after {@link
   * #withCoordinator}.
   */
  public ClientSettings withZone(String zone) {
    return withCoordinator(coordinator.withZone(zone));
  }

  public ClientSettings withCoordinator(CoordinatorSettings coordinator) {
    return new ClientSettings(seeds, security, loops, timeout, connectTimeout, coordinator);
  }

  static Duration checkTimeout(Duration timeout) {
    if (!timeout.isPositive() || timeout.compareTo(Duration.ofDays(1)) > 0) {
      throw new IllegalArgumentException(
          "a timeout must be above zero and at most a day: " + timeout);
    }
    return timeout;
  }

  private static Endpoint parse(String seed) {
    Matcher address = ADDRESS.matcher(seed.strip());
    int port = address.matches() ? Integer.parseInt(address.group(2)) : 0;
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException("a seed is HOST:PORT, not \"" + seed + "\"");
    }
    return new Endpoint(address.group(1), port, Endpoint.CONTROL);
  }
}
