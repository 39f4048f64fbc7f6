package io.steadytail.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.cli.CommandFailure;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;

/**
 * The servers that hold a source's keys between them. {@code SCAN} is never redirected, so a server
 * that has lost its place looks like one with few keys. Only {@link #check} tells them apart.
 */
final class RedisServers {
  private static final String REMEDY = "; repeat the import with --overwrite";

  private static final Pattern OPEN_SLOT = Pattern.compile(" \\[(\\d+)-[<>]-");

  private record Range(long last, String primary) {}

  private final HostAndPort source;

  /** By first slot. Empty unless the source is a Redis Cluster. */
  private final SortedMap<Long, Range> slots = new TreeMap<>();

  private final Map<String, HostAndPort> primaries = new TreeMap<>();
  private final Map<HostAndPort, String> processes = new HashMap<>();
  private final Map<HostAndPort, Long> evictedBefore = new HashMap<>();
  private final Map<HostAndPort, Long> evictedSince = new HashMap<>();
  private final Map<HostAndPort, WriteCounters> counters = new HashMap<>();
  private boolean written;

  RedisServers(Jedis redis, HostAndPort source) {
    this.source = source;
    if (field(redis.info("cluster"), "cluster_enabled").equals("1")) {
      List<List<?>> ranges = rangesOf(redis);
      slots.putAll(slotsOf(ranges));
      ranges.forEach(range -> primaries.put(primaryOf(range), addressOf((List<?>) range.get(2))));
      if (slots.isEmpty()) {
        throw new CommandFailure(source + " is in cluster mode, but knows of no slots");
      } else if (primaries.values().stream().distinct().count() < primaries.size()) {
        throw sameServer();
      }
    }
  }

  /** In the order of their slots. */
  List<HostAndPort> addresses() {
    return slots.isEmpty()
        ? List.of(source)
        : slots.values().stream().map(Range::primary).distinct().map(primaries::get).toList();
  }

  /** Fails unless the server still has all the keys that were its share at the start. */
  void check(Jedis redis, HostAndPort address) {
    String process = field(redis.info("server"), "run_id");
    String replication = redis.info("replication");
    boolean isReplica = field(replication, "role").equals("slave");
    if (!processes.containsKey(address) && processes.containsValue(process)) {
      throw sameServer();
    } else if (!processes.computeIfAbsent(address, _ -> process).equals(process)) {
      throw new CommandFailure(address + " has restarted, so keys may be missing" + REMEDY);
    } else if (!slots.isEmpty() && (isReplica || !slotsOf(rangesOf(redis)).equals(slots))) {
      throw new CommandFailure(
          "%s says that slots have changed hands, so keys may be missing%s"
              .formatted(address, REMEDY));
    } else if (isReplica) {
      // Its link counts as up however far it lags, and through a minute of silence.
      throw new CommandFailure(
          "%s is a replica, so it may lack acknowledged writes; read its primary, %s:%s"
              .formatted(
                  address, field(replication, "master_host"), field(replication, "master_port")));
    } else if (!slots.isEmpty()) {
      checkNoSlotIsOpen(redis, address);
    }
    long evicted = number(redis.info("stats"), "evicted_keys");
    long before =
        evictedBefore.computeIfAbsent(address, _ -> evicts(redis.info("memory")) ? 0 : evicted);
    evictedSince.put(address, evicted - before);
    written |= counters.computeIfAbsent(address, _ -> new WriteCounters(redis)).showAWrite(redis);
  }

  /** Whether any server has been written between its first check and its last. */
  boolean wereWritten() {
    return written;
  }

  /**
   * How many keys the servers may have evicted since the import began. A full server evicts for a
   * new connection before any command can read its count, so all of that count is suspect.
   */
  long evicted() {
    return evictedSince.values().stream().mapToLong(Long::longValue).sum();
  }

  static SourceRoom roomOf(Jedis redis, boolean mayEvict) {
    String memory = redis.info("memory");
    long most = number(memory, "maxmemory");
    return new SourceRoom(
        most == 0 ? Long.MAX_VALUE : most - number(memory, "used_memory"),
        evicts(memory) && !mayEvict);
  }

  private static boolean evicts(String memory) {
    return number(memory, "maxmemory") > 0
        && !field(memory, "maxmemory_policy").equals("noeviction");
  }

  /** Some of its keys may be on a primary that has no slot yet. Only its two ends show it. */
  private static void checkNoSlotIsOpen(Jedis redis, HostAndPort address) {
    Matcher open = OPEN_SLOT.matcher(redis.clusterNodes());
    if (open.find()) {
      throw new CommandFailure(
          ("%s says that slot %s is being moved, so keys may be missing; let that end, or run"
                  + " 'redis-cli --cluster fix'%s")
              .formatted(address, open.group(1), REMEDY));
    }
  }

  private static CommandFailure sameServer() {
    return new CommandFailure(
        "the source announces one address for several primaries, so they can't all be read;"
            + " see its 'cluster-preferred-endpoint-type'");
  }

  /** A server that doesn't know its own address leaves it out. */
  private HostAndPort addressOf(List<?> primary) {
    String host =
        primary.getFirst() instanceof byte[] name && name.length > 0
            ? new String(name, UTF_8)
            : source.getHost();
    return new HostAndPort(host, Math.toIntExact((Long) primary.get(1)));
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
    return new String((byte[]) ((List<?>) range.get(2)).get(2), UTF_8);
  }

  /** Zero if the server doesn't say. */
  private static long number(String info, String name) {
    String found = field(info, name);
    return found.isEmpty() ? 0 : Long.parseLong(found);
  }

  static String field(String info, String name) {
    return info.lines()
        .filter(line -> line.startsWith(name + ":"))
        .map(line -> line.substring(name.length() + 1))
        .findFirst()
        .orElse("");
  }
}
