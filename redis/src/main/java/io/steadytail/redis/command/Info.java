package io.steadytail.redis.command;

import io.steadytail.client.latency.Histogram;
import io.steadytail.core.Release;
import io.steadytail.redis.command.Instance.Stored;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.Traffic.Event;
import io.steadytail.redis.resp.Resp;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The reply to {@code INFO}. A figure of Redis's that has no true value here is left out. */
final class Info {
  private static final Set<String> EVERY_SECTION = Set.of("all", "default", "everything");

  /** One loop's figures. */
  private record Share(int clients, List<Long> events, @Nullable Stored stored) {}

  private final Session session;
  private final List<Share> shares;
  private final List<Stored> stored;

  private Info(Session session, List<Share> shares) {
    this.session = session;
    this.shares = shares;
    stored = shares.stream().flatMap(share -> Stream.ofNullable(share.stored())).toList();
  }

  static Call plan(Session session, Arguments words) {
    List<String> asked = IntStream.range(1, words.count()).mapToObj(words::keyword).toList();
    return session
        .host
        .part()
        .askAll(Info::shareOf, shares -> new Info(session, shares).reply(asked));
  }

  private static Share shareOf(Instance.Part part) {
    return new Share(
        part.clients.size(),
        Arrays.stream(Event.values()).map(part.traffic()::total).toList(),
        part.stored.get());
  }

  private Resp reply(List<String> asked) {
    Map<String, Supplier<List<String>>> sections = new LinkedHashMap<>();
    sections.put("Server", this::server);
    sections.put("Clients", this::clients);
    sections.put("Memory", this::memory);
    sections.put("Persistence", () -> List.of("loading:0", "disk_bytes:" + sum(Stored::diskBytes)));
    sections.put("Stats", this::stats);
    sections.put("Replication", () -> List.of("role:master", "connected_slaves:0"));
    sections.put("Latencystats", this::latencies);
    sections.put("Cluster", () -> List.of("cluster_enabled:1"));
    sections.put("Keyspace", this::keyspace);
    if (!asked.isEmpty() && asked.stream().noneMatch(EVERY_SECTION::contains)) {
      sections.keySet().removeIf(title -> !asked.contains(title.toLowerCase(Locale.ROOT)));
    }
    var text = new StringJoiner("\r\n");
    sections.forEach(
        (title, lines) ->
            text.add(
                Stream.concat(Stream.of("# " + title), lines.get().stream())
                    .collect(Collectors.joining("\r\n", "", "\r\n"))));
    return new Resp.Verbatim(text.toString());
  }

  private List<String> server() {
    long seconds =
        TimeUnit.NANOSECONDS.toSeconds(
            System.nanoTime() - session.host.part().whole().startedNanos);
    return List.of(
        "redis_version:" + ServerCommands.REDIS_VERSION,
        "server_name:steadytail",
        "steadytail_version:" + Release.VERSION,
        "redis_mode:cluster",
        "process_id:" + ProcessHandle.current().pid(),
        "tcp_port:" + session.local.getPort(),
        "uptime_in_seconds:" + seconds,
        "uptime_in_days:" + TimeUnit.SECONDS.toDays(seconds));
  }

  private List<String> clients() {
    return List.of(
        "connected_clients:" + shares.stream().mapToLong(Share::clients).sum(),
        "blocked_clients:0");
  }

  private List<String> memory() {
    long dataBytes = sum(Stored::indexBytes) + sum(Stored::cacheBytes);
    long usedBytes = dataBytes + Runtime.getRuntime().totalMemory();
    return List.of(
        "used_memory:" + usedBytes,
        String.format(Locale.ROOT, "used_memory_human:%.2fM", usedBytes / (double) (1 << 20)),
        "used_memory_dataset:" + dataBytes,
        "used_memory_index:" + sum(Stored::indexBytes),
        "used_memory_cache:" + sum(Stored::cacheBytes),
        "maxmemory:0",
        "maxmemory_policy:noeviction");
  }

  private List<String> stats() {
    return List.of(
        "total_connections_received:" + total(Event.CONNECTIONS),
        "total_commands_processed:" + total(Event.COMMANDS),
        "keyspace_hits:" + total(Event.HITS),
        "keyspace_misses:" + total(Event.MISSES),
        "evicted_keys:0");
  }

  private List<String> latencies() {
    return session.host.part().whole().latencies().asMap().entrySet().stream()
        .filter(kind -> kind.getValue().count() > 0)
        .map(
            kind ->
                "latency_percentiles_usec_"
                    + kind.getKey().name().toLowerCase(Locale.ROOT)
                    + ":p50="
                    + micros(kind.getValue(), 0.5)
                    + ",p99="
                    + micros(kind.getValue(), 0.99)
                    + ",p99.9="
                    + micros(kind.getValue(), 0.999))
        .toList();
  }

  private static long micros(Histogram histogram, double share) {
    return histogram.percentile(share).toNanos() / 1000;
  }

  /** As in Redis, an empty database has no line, and an unknown mean life is zero. */
  private List<String> keyspace() {
    long keys = sum(Stored::keys);
    return keys == 0
        ? List.of()
        : List.of("db0:keys=" + keys + ",expires=" + sum(Stored::expiringKeys) + ",avg_ttl=0");
  }

  private long total(Event event) {
    return shares.stream().mapToLong(share -> share.events().get(event.ordinal())).sum();
  }

  private long sum(ToLongFunction<Stored> figure) {
    return stored.stream().mapToLong(figure).sum();
  }
}
