package io.steadytail.redis.topology;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.steadytail.redis.resp.Resp;
import java.net.InetAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What ioredis's cluster mode is told: one server has every slot, and others are its replicas.
 *
 * <p>Once a master's connection ends, ioredis sends each command for its slots to a random other
 * master until it hears {@code MOVED}. So with several masters, a key's commands would lose their
 * order after any restart. With one, it finds no other, and asks a replica for a new topology.
 */
public final class IoredisSlots {
  /** It loads the topology on a connection of this name, followed by the application's own. */
  private static final String REFRESHER = "ioredis-cluster(refresher)";

  private static final Pattern VERSION = Pattern.compile("(\\d{1,4})\\.(\\d{1,4})");

  private IoredisSlots() {}

  public static boolean isAskedBy(byte @Nullable [] connectionName) {
    return text(connectionName).startsWith(REFRESHER);
  }

  /**
   * Each client ranks the servers by a hash of its own. So clients spread, every node gives one the
   * same answer, and a server that comes or goes moves only its own clients.
   */
  public static Resp of(
      Topology topology,
      @Nullable InetAddress client,
      byte @Nullable [] connectionName,
      byte @Nullable [] libraryVersion) {
    long seed = (long) Objects.hash(client, text(connectionName)) << 32;
    List<Server> ranked =
        topology.servers().stream()
            .sorted(
                Comparator.comparingLong(s -> new SplittableRandom(seed + s.number()).nextLong()))
            .toList();
    Server master = ranked.getFirst();
    List<Server> replicas = ranked.subList(1, ranked.size());
    if (sendsCommandsToReplicas(text(libraryVersion))) {
      replicas = replicas.stream().filter(s -> s.nodeId() != master.nodeId()).limit(1).toList();
    }
    return topology.slotsAllOn(master, replicas);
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
