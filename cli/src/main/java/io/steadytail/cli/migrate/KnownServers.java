package io.steadytail.cli.migrate;

import io.steadytail.client.SteadytailClient;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import redis.clients.jedis.HostAndPort;

/**
 * What {@link Primaries} knows of one Redis, kept in a key of the cluster. A primary stops listing
 * a replica that is cut off, so a follower that starts during a split could not hear of it.
 *
 * <p>Each line names its follower, which removes another's only once it has written its own. So a
 * follower that has been replaced can't erase what its successor knows.
 */
final class KnownServers {
  static final String NAME = Claim.NAME + ":servers";

  private static final String SERVER = "server";
  private static final String HISTORY = "history";

  private final Notes notes;
  private final String redis;
  private final String follower = UUID.randomUUID().toString();

  /** The lines that it has read or written, and not removed. */
  private final Set<String> lines = new HashSet<>();

  /** Reads what earlier followers of the same address knew, even if they were abandoned. */
  KnownServers(SteadytailClient client, HostAndPort given) {
    notes = new Notes(client, NAME);
    redis = given + " ";
    notes.read().stream().filter(line -> line.startsWith(redis)).forEach(lines::add);
  }

  List<HostAndPort> servers() {
    return valuesOf(SERVER).stream().map(HostAndPort::from).toList();
  }

  List<String> histories() {
    return valuesOf(HISTORY);
  }

  /** Replaces all that it has read or saved. */
  void save(Collection<HostAndPort> servers, Collection<String> histories) {
    Set<String> wanted = new HashSet<>();
    // A lone server is the one that a successor is given, so it needs no key.
    if (servers.stream().anyMatch(server -> !redis.equals(server + " "))) {
      servers.forEach(server -> wanted.add(lineOf(SERVER, server.toString())));
      histories.forEach(id -> wanted.add(lineOf(HISTORY, id)));
    }
    wanted.stream().filter(line -> !lines.contains(line)).forEach(notes::add);
    lines.stream().filter(line -> !wanted.contains(line)).forEach(notes::remove);
    lines.clear();
    lines.addAll(wanted);
  }

  /** For after a cutover. */
  void forget() {
    save(List.of(), List.of());
  }

  private String lineOf(String kind, String value) {
    return redis + follower + " " + kind + " " + value;
  }

  private List<String> valuesOf(String kind) {
    return lines.stream()
        .map(line -> line.split(" ", 4))
        .filter(words -> words.length == 4 && words[2].equals(kind))
        .map(words -> words[3])
        .toList();
  }
}
