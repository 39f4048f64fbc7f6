package io.steadytail.cli.migrate;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.regex.Pattern;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisClientConfig;

/** Finds a Redis's primaries as they are now, through any of its servers that it has heard of. */
final class Primaries {
  private static final Pattern REPLICA = Pattern.compile("ip=([^,]+),port=(\\d+)");
  private static final List<String> HISTORIES = List.of("master_replid", "master_replid2");

  private final JedisClientConfig config;
  private final boolean isCluster;

  /** The one to ask first comes first. */
  private final SequencedSet<HostAndPort> known = new LinkedHashSet<>();

  /** Ids of nodes, or of histories. They tell an address that has passed to another Redis. */
  private final Set<String> ids = new HashSet<>();

  /** Those that acted as the primary when they last answered. */
  private final Set<HostAndPort> leading = new HashSet<>();

  /** The others that have stopped answering. Only a cutover asks them again. */
  private final SequencedSet<HostAndPort> unheard = new LinkedHashSet<>();

  /** {@code config} should have a short timeout, since servers may be dead. */
  Primaries(HostAndPort anyServer, JedisClientConfig config) {
    this.config = config;
    isCluster = RedisLink.once(anyServer, config, RedisServers::isCluster);
    known.add(anyServer);
  }

  List<HostAndPort> find() {
    return isCluster ? findInCluster() : List.of(findAmongReplicas());
  }

  /** The servers that the last {@link #find} met, replicas included. */
  List<HostAndPort> servers() {
    return List.copyOf(known);
  }

  /**
   * Why Redis may have another primary than the one that was found. A replica that is out of reach
   * may have been promoted, and its old primary need not know.
   *
   * @param stopped those whose processes have ended, by the operator's word
   */
  List<String> doubts(Collection<HostAndPort> stopped) {
    known.addAll(unheard);
    var _ = find();
    return unheard.stream()
        .filter(server -> !stopped.contains(server))
        .map(
            "%s is out of reach, and may have become the primary. If it has ended, give --stopped %<s"
                ::formatted)
        .toList();
  }

  /** A server that is cut off from the others keeps an old view, but says that it has failed. */
  private List<HostAndPort> findInCluster() {
    List<RedisFailure> failures = new ArrayList<>();
    for (HostAndPort address : List.copyOf(known)) {
      try {
        RedisServers view = RedisLink.once(address, config, redis -> soundView(redis, address));
        ids.addAll(view.nodes().keySet());
        known.clear();
        known.add(address);
        known.addAll(view.nodes().values());
        return view.addresses();
      } catch (RedisFailure failure) {
        failures.add(failure);
      }
    }
    throw failures.getFirst();
  }

  private RedisServers soundView(Jedis redis, HostAndPort address) {
    if (!redis.clusterInfo().contains("cluster_state:ok")) {
      throw new RedisFailure(address + " says that its cluster is down");
    }
    var view = new RedisServers(redis, address);
    if (!ids.isEmpty() && Collections.disjoint(ids, view.nodes().keySet())) {
      throw new RedisFailure(address + " now belongs to another Redis Cluster");
    }
    return view;
  }

  /** All are asked, since a primary that has been replaced need not know it. */
  private HostAndPort findAmongReplicas() {
    Set<HostAndPort> trusted = new HashSet<>(List.of(known.getFirst()));
    List<HostAndPort> toAsk = new ArrayList<>(known);
    // By process, since one may be known by a name and by a number.
    SequencedMap<String, HostAndPort> primaries = new LinkedHashMap<>();
    List<HostAndPort> ours = new ArrayList<>();
    List<RedisFailure> failures = new ArrayList<>();
    for (int i = 0; i < toAsk.size(); i++) {
      HostAndPort address = toAsk.get(i);
      try {
        var info = RedisLink.once(address, config, redis -> RedisInfo.of(redis, "default"));
        unheard.remove(address);
        leading.remove(address);
        if (trusted.contains(address) || !Collections.disjoint(ids, historiesOf(info))) {
          ids.addAll(historiesOf(info));
          ours.add(address);
          List<HostAndPort> named = serversNamedIn(info);
          trusted.addAll(named);
          named.stream().filter(other -> !toAsk.contains(other)).forEach(toAsk::add);
          if (info.says("role", "master")) {
            leading.add(address);
            primaries.putIfAbsent(info.text("run_id").orElse(address.toString()), address);
          }
        }
      } catch (RedisFailure failure) {
        failures.add(failure);
        if (!leading.contains(address)) {
          unheard.add(address);
        }
      }
    }
    if (primaries.isEmpty()) {
      throw failures.isEmpty() ? new RedisFailure("Redis has no primary") : failures.getFirst();
    } else if (primaries.size() > 1) {
      throw new RedisFailure(
          primaries.values() + " all act as the primary; stop the wrong one, or make it a replica");
    }
    known.clear();
    known.addAll(primaries.values());
    known.addAll(ours);
    leading.retainAll(ours); // A former one may return as a replica.
    return primaries.firstEntry().getValue();
  }

  /** An id of zeros stands for none. */
  private static List<String> historiesOf(RedisInfo info) {
    return HISTORIES.stream()
        .flatMap(name -> info.text(name).stream())
        .filter(id -> !id.matches("0*"))
        .toList();
  }

  private static List<HostAndPort> serversNamedIn(RedisInfo info) {
    List<HostAndPort> named = new ArrayList<>();
    info.text("master_host")
        .flatMap(host -> info.number("master_port").map(at -> new HostAndPort(host, at.intValue())))
        .ifPresent(named::add);
    info.fields().values().stream()
        .flatMap(line -> REPLICA.matcher(line).results())
        .map(found -> new HostAndPort(found.group(1), Integer.parseInt(found.group(2))))
        .forEach(named::add);
    return named;
  }
}
