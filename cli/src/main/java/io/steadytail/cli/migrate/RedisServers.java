package io.steadytail.cli.migrate;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.protocol.map.Slots;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.exceptions.JedisAccessControlException;
import redis.clients.jedis.exceptions.JedisDataException;

/**
 * The servers that hold a source's keys between them. {@code SCAN} is never redirected, so a server
 * that has lost its place looks like one with few keys. Only {@link #check} tells them apart.
 */
final class RedisServers {
  private static final Pattern OPEN_SLOT = Pattern.compile(" \\[(\\d+)-[<>]-");

  private record Range(long last, String primary) {}

  private final HostAndPort source;

  /** By first slot. Empty unless the source is a Redis Cluster. */
  private final NavigableMap<Long, Range> slots = new TreeMap<>();

  /** By id, with the replicas. */
  private final Map<String, HostAndPort> nodes = new TreeMap<>();

  private final Map<HostAndPort, String> processes = new HashMap<>();
  private final Map<HostAndPort, Long> evictedBefore = new HashMap<>();
  private final Map<HostAndPort, Long> evictedSince = new HashMap<>();
  private final Map<HostAndPort, WriteCounters> counters = new HashMap<>();
  private boolean written;
  private boolean evictionsUnknown;

  /** What a server would not tell. Each follows the word "whether". */
  private final Set<String> unknowns = new LinkedHashSet<>();

  RedisServers(Jedis redis, HostAndPort source) {
    this.source = source;
    if (isCluster(redis)) {
      List<List<?>> ranges = rangesOf(redis);
      slots.putAll(slotsOf(ranges));
      ranges.stream()
          .flatMap(range -> range.stream().skip(2))
          .forEach(node -> nodes.put(idOf((List<?>) node), addressOf((List<?>) node)));
      if (slots.isEmpty()) {
        throw new RedisFailure(source + " is in cluster mode, but knows of no slots");
      } else if (Set.copyOf(addresses()).size() < addresses().size()) {
        throw sameServer();
      }
    }
  }

  /** In the order of their slots. */
  List<HostAndPort> addresses() {
    return slots.isEmpty()
        ? List.of(source)
        : slots.values().stream().map(Range::primary).distinct().map(nodes::get).toList();
  }

  Map<String, HostAndPort> nodes() {
    return nodes;
  }

  HostAndPort addressOf(byte[] key) {
    if (slots.isEmpty()) {
      return source;
    }
    long slot = Slots.of(key);
    var range = slots.floorEntry(slot);
    if (range == null || range.getValue().last() < slot) {
      throw new RedisFailure("slot " + slot + " has no primary");
    }
    return Objects.requireNonNull(nodes.get(range.getValue().primary()));
  }

  /** Fails unless the server still has all the keys that were its share at the start. */
  synchronized void check(Jedis redis, HostAndPort address) {
    var replication = RedisInfo.of(redis, "replication");
    boolean isReplica = replication.says("role", "slave");
    if (!isReplica && !replication.says("role", "master")) {
      unknowns.add("it is a primary");
    }
    RedisInfo.of(redis, "server")
        .text("run_id")
        .ifPresentOrElse(
            process -> checkProcess(address, process), () -> unknowns.add("it has restarted"));
    countEvictions(redis, address);
    switch (counters.computeIfAbsent(address, _ -> new WriteCounters(redis)).compareWith(redis)) {
      case WRITTEN -> written = true;
      case UNKNOWN -> unknowns.add("it was written");
      case UNWRITTEN -> {}
    }
    if (!slots.isEmpty() && (isReplica || !slotsOf(rangesOf(redis)).equals(slots))) {
      throw new RedisFailure(
          "%s says that slots have changed hands, so keys may be missing".formatted(address));
    } else if (isReplica) {
      // Its link counts as up however far it lags, and through a minute of silence.
      throw new RedisFailure(
          "%s is a replica, so it may lack acknowledged writes; read its primary, %s:%s"
              .formatted(
                  address,
                  replication.text("master_host").orElse("?"),
                  replication.text("master_port").orElse("?")));
    } else if (!slots.isEmpty()) {
      checkNoSlotIsOpen(redis, address);
    }
  }

  private void checkProcess(HostAndPort address, String process) {
    if (!processes.containsKey(address) && processes.containsValue(process)) {
      throw sameServer();
    } else if (!processes.computeIfAbsent(address, _ -> process).equals(process)) {
      throw new RedisFailure(address + " has restarted, so keys may be missing");
    }
  }

  /**
   * A full server evicts for a new connection before any command can read its count, so all of that
   * count is suspect.
   */
  private void countEvictions(Jedis redis, HostAndPort address) {
    boolean mayEvict = mayEvict(RedisInfo.of(redis, "memory"));
    Optional<Long> evicted = RedisInfo.of(redis, "stats").number("evicted_keys");
    if (evicted.isEmpty()) {
      evictionsUnknown |= mayEvict;
    } else {
      long before = evictedBefore.computeIfAbsent(address, _ -> mayEvict ? 0 : evicted.get());
      // A count that has fallen was reset.
      evictedSince.merge(address, evicted.get() - (evicted.get() < before ? 0 : before), Math::max);
    }
  }

  /** Why keys may have been evicted since the first check. */
  List<String> evictions() {
    long evicted = evictedSince.values().stream().mapToLong(Long::longValue).sum();
    List<String> problems = new ArrayList<>();
    if (evicted > 0) {
      problems.add(
          ("the source evicted %,d keys, perhaps during the import, so the copy may lack some."
                  + " For an exact one, raise its maxmemory, run CONFIG RESETSTAT on it and repeat"
                  + " with --overwrite. For a cache, give --allow-evictions")
              .formatted(evicted));
    }
    if (evictionsUnknown) {
      problems.add(
          "the source does not tell whether it has evicted keys. If it can't, or is a cache, give"
              + " --allow-evictions");
    }
    return problems;
  }

  /** Why the keys may have changed between the first check and the last. */
  List<String> changes() {
    List<String> problems = new ArrayList<>();
    if (written) {
      problems.add(
          "the source's counters suggest that it was written during the import, so the copy may lack"
              + " changes. For an exact one, stop its writers, and import into an empty cluster."
              + " To accept this, give --allow-writes");
    }
    if (!unknowns.isEmpty()) {
      problems.add(
          "the source does not tell whether %s, so the copy may lack changes. To accept this, give"
                  .formatted(String.join(" or whether ", unknowns))
              + " --allow-writes");
    }
    return problems;
  }

  static SourceRoom roomOf(Jedis redis, boolean evictionsAllowed) {
    var memory = RedisInfo.of(redis, "memory");
    Optional<Long> used = memory.number("used_memory");
    return memory
        .number("maxmemory")
        .flatMap(most -> most == 0 ? Optional.of(Long.MAX_VALUE) : used.map(bytes -> most - bytes))
        .map(free -> new SourceRoom(free, mayEvict(memory) && !evictionsAllowed))
        .orElse(SourceRoom.UNKNOWN);
  }

  private static boolean mayEvict(RedisInfo memory) {
    return !memory.says("maxmemory", "0") && !memory.says("maxmemory_policy", "noeviction");
  }

  /** A server that doesn't say is asked for its slots. */
  static boolean isCluster(Jedis redis) {
    Optional<Long> enabled = RedisInfo.of(redis, "cluster").number("cluster_enabled");
    try {
      return enabled.map(flag -> flag == 1).orElseGet(() -> !rangesOf(redis).isEmpty());
    } catch (JedisAccessControlException forbidden) {
      throw forbidden;
    } catch (JedisDataException _) {
      return false;
    }
  }

  /** Some of its keys may be on a primary that has no slot yet. Only its two ends show it. */
  private static void checkNoSlotIsOpen(Jedis redis, HostAndPort address) {
    Matcher open = OPEN_SLOT.matcher(redis.clusterNodes());
    if (open.find()) {
      throw new RedisFailure(
          ("%s says that slot %s is being moved, so keys may be missing; let that end, or run"
                  + " 'redis-cli --cluster fix'")
              .formatted(address, open.group(1)));
    }
  }

  private static RedisFailure sameServer() {
    return new RedisFailure(
        "the source announces one address for several primaries, so they can't all be read;"
            + " see its 'cluster-preferred-endpoint-type'");
  }

  /** A server that doesn't know its own address leaves it out. */
  private HostAndPort addressOf(List<?> node) {
    String host =
        node.getFirst() instanceof byte[] name && name.length > 0
            ? new String(name, UTF_8)
            : source.getHost();
    return new HostAndPort(host, Math.toIntExact((Long) node.get(1)));
  }

  private static List<List<?>> rangesOf(Jedis redis) {
    return ((List<?>) redis.sendCommand(Protocol.Command.CLUSTER, "SLOTS"))
        .stream().<List<?>>map(range -> (List<?>) range).toList();
  }

  private static SortedMap<Long, Range> slotsOf(List<List<?>> ranges) {
    var slots = new TreeMap<Long, Range>();
    ranges.forEach(
        range -> slots.put((Long) range.get(0), new Range((Long) range.get(1), primaryOf(range))));
    return slots;
  }

  private static String primaryOf(List<?> range) {
    return idOf((List<?>) range.get(2));
  }

  private static String idOf(List<?> node) {
    return new String((byte[]) node.get(2), UTF_8);
  }
}
