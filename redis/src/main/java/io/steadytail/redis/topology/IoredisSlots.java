package io.steadytail.redis.topology;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.steadytail.protocol.map.Member;
import io.steadytail.redis.resp.Resp;
import java.net.InetAddress;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What ioredis's cluster mode is told: one server has every slot, and others are its replicas.
 *
 * <p>Once a master's connection ends, ioredis sends each command for its slots to a random other
 * master until it hears {@code MOVED}. So with several masters, a key's commands would lose their
 * order after any restart. With one, it finds no other, and asks a replica for a new topology.
 *
 * <p>Invariant: a client that is connected to its master keeps it, while that answers. A refresh
 * that named another could fall between a {@code WATCH} and its {@code EXEC}, or between two
 * unawaited commands.
 */
public final class IoredisSlots {
  /** It loads the topology on a connection of this name, followed by the application's own. */
  private static final String REFRESHER = "ioredis-cluster(refresher)";

  private static final Pattern VERSION = Pattern.compile("(\\d{1,4})\\.(\\d{1,4})");

  /** Nearly every client is on one of its first two nodes, so the others are seldom asked. */
  private static final int ASKED_FIRST = 2;

  private static final int MOST_ASKED = 8;

  private final long seed;
  private final String client;
  private final String libraryVersion;

  /** For a connection that it {@link #isAskedBy}. */
  public IoredisSlots(
      @Nullable InetAddress address,
      byte @Nullable [] connectionName,
      byte @Nullable [] libraryVersion) {
    String name = text(connectionName);
    String ownName = name.substring(Math.min(name.length(), REFRESHER.length() + ":".length()));
    seed = (long) Objects.hash(address, name) << 32;
    client = identify(address, ownName.getBytes(ISO_8859_1), libraryVersion);
    this.libraryVersion = text(libraryVersion);
  }

  public static boolean isAskedBy(byte @Nullable [] connectionName) {
    return text(connectionName).startsWith(REFRESHER);
  }

  /** All that a connection for commands shows of whose it is. */
  public static String identify(
      @Nullable InetAddress address,
      byte @Nullable [] connectionName,
      byte @Nullable [] libraryVersion) {
    String host = address == null ? "" : HexFormat.of().formatHex(address.getAddress());
    return String.join(" ", host, text(libraryVersion), text(connectionName));
  }

  /**
   * Each client ranks the servers by a hash of its own. So those that need a master spread, and
   * every node gives one the same answer. It may come on any thread.
   */
  public CompletableFuture<Resp> answer(
      Topology topology, TopologySource source, ClientFinder finder) {
    Map<Server, Member> candidates = source.servers();
    List<Server> ranked = ranked(candidates.keySet());
    List<Member> nodes = ranked.stream().map(candidates::get).distinct().limit(MOST_ASKED).toList();
    int first = Math.min(ASKED_FIRST, nodes.size());
    return portsUsedAt(nodes.subList(0, first), finder)
        .thenCompose(
            used ->
                used.isEmpty()
                    ? portsUsedAt(nodes.subList(first, nodes.size()), finder)
                    : CompletableFuture.completedFuture(used))
        .thenApply(used -> ranked.stream().filter(each -> used.contains(each.number())).findFirst())
        .thenApply(present -> slots(topology, present));
  }

  private CompletableFuture<List<Integer>> portsUsedAt(List<Member> nodes, ClientFinder finder) {
    CompletableFuture<List<Integer>> all = CompletableFuture.completedFuture(List.of());
    for (Member node : nodes) {
      all =
          all.thenCombine(
              finder.portsUsedAt(node, client),
              (some, more) -> Stream.concat(some.stream(), more.stream()).toList());
    }
    return all;
  }

  private Resp slots(Topology topology, Optional<Server> presentMaster) {
    List<Server> ranked = ranked(topology.servers());
    Server master = presentMaster.orElse(ranked.getFirst());
    Stream<Server> replicas = ranked.stream().filter(server -> !server.equals(master));
    if (sendsCommandsToReplicas(libraryVersion)) {
      replicas = replicas.filter(server -> server.nodeId() != master.nodeId()).limit(1);
    }
    return topology.slotsAllOn(master, replicas.toList());
  }

  private List<Server> ranked(Set<Server> servers) {
    return servers.stream()
        .sorted(Comparator.comparingLong(s -> new SplittableRandom(seed + s.number()).nextLong()))
        .toList();
  }

  /** Before 6.1, it falls back on a random replica, so it may know only one. */
  private static boolean sendsCommandsToReplicas(String libraryVersion) {
    Matcher version = VERSION.matcher(libraryVersion);
    if (!version.lookingAt()) {
      return true;
    }
    int major = Integer.parseInt(version.group(1));
    return major < 6 || (major == 6 && Integer.parseInt(version.group(2)) == 0);
  }

  private static String text(byte @Nullable [] bytes) {
    return bytes == null ? "" : new String(bytes, ISO_8859_1);
  }
}
