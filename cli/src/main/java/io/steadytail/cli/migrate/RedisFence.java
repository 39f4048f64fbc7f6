package io.steadytail.cli.migrate;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.params.ClientKillParams;

/**
 * Makes Redis refuse an export's late writes, by closing the connections that could bring them. A
 * connection may write only once it has taken a name, and its follower has then found the claim to
 * be its own. So whoever takes the claim later finds it by that name. No clock takes part.
 */
final class RedisFence {
  private final Claim claim;
  private final WrittenServers written;
  private final JedisClientConfig config;
  private final String name;
  private final Pattern named;

  /** Other clusters may export to the same Redis, so the name has {@code clusterId} in it. */
  RedisFence(Claim claim, WrittenServers written, String clusterId, JedisClientConfig config) {
    this.claim = claim;
    this.written = written;
    this.config = config;
    name = "steadytail-export-" + clusterId;
    named = Pattern.compile("(?m)^id=(\\d+) .* name=" + Pattern.quote(name) + " ");
  }

  /** Makes it the server's only writer. That also ends what this follower itself has given up. */
  void admit(Jedis redis) {
    written.add(addressOf(redis), processOf(redis));
    closeEarlier(redis);
  }

  /**
   * Ends the export's writing, or returns why a late write may still arrive. A former primary keeps
   * its connections, as a replica or out of reach, and may be promoted again.
   *
   * @param known the servers that Redis lists
   * @param stopped those whose earlier processes have ended, by the operator's word
   */
  List<String> close(Collection<HostAndPort> known, Collection<HostAndPort> stopped) {
    List<WrittenServers.Note> notes = written.read();
    claim.check(); // So none of them is a successor's.
    Set<HostAndPort> servers = new LinkedHashSet<>(known);
    notes.forEach(note -> servers.add(note.server()));
    Set<String> cleared = new HashSet<>();
    Map<HostAndPort, String> open = new LinkedHashMap<>();
    for (HostAndPort server : servers) {
      try {
        cleared.add(RedisLink.once(server, config, this::clear));
      } catch (RedisFailure failure) {
        open.put(server, failure.reason());
      }
    }
    for (WrittenServers.Note note : notes) {
      if (!cleared.contains(note.process())) {
        open.putIfAbsent(note.server(), note.server() + " was another process earlier");
      }
    }
    open.keySet().removeAll(stopped);
    if (open.isEmpty()) {
      written.remove(notes);
    }
    return open.entrySet().stream()
        .map(
            each ->
                "%s, and a late write may wait there. If that process has ended, give --stopped %s"
                    .formatted(each.getValue(), each.getKey()))
        .toList();
  }

  private void closeEarlier(Jedis redis) {
    redis.clientSetname(name);
    String own = Long.toString(redis.clientId());
    List<String> earlier =
        named
            .matcher(redis.clientList())
            .results()
            .map(found -> found.group(1))
            .filter(id -> !id.equals(own))
            .toList();
    // After the listing, so that a successor's connection is never closed.
    claim.check();
    earlier.forEach(id -> redis.clientKill(new ClientKillParams().id(id)));
  }

  private String clear(Jedis redis) {
    closeEarlier(redis);
    return processOf(redis);
  }

  /** A failover may pass a name or an address on to another process. */
  private static String processOf(Jedis redis) {
    return RedisInfo.of(redis, "server").text("run_id").orElse(addressOf(redis).toString());
  }

  private static HostAndPort addressOf(Jedis redis) {
    return redis.getConnection().getHostAndPort();
  }
}
