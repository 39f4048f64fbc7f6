package io.steadytail.cli.migrate;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.data.Patience;
import io.steadytail.client.Op;
import io.steadytail.client.Sets;
import io.steadytail.client.SteadytailClient;
import java.util.List;
import java.util.UUID;
import redis.clients.jedis.HostAndPort;

/**
 * The Redis servers that any follower of an export may have written to, kept in a key of the
 * cluster. Redis itself forgets a primary that it has replaced, and so would a new follower.
 */
final class WrittenServers {
  static final String NAME = Claim.NAME + ":written";

  private static final byte[] KEY = NAME.getBytes(UTF_8);

  /** It names its follower, so that removing it never removes a successor's. */
  record Note(String follower, HostAndPort server, String process) {
    private byte[] encode() {
      return (follower + " " + server + " " + process).getBytes(UTF_8);
    }

    private static Note decode(byte[] member) {
      String[] words = new String(member, UTF_8).split(" ", 3);
      return new Note(words[0], HostAndPort.from(words[1]), words[2]);
    }
  }

  /** Each follower's name begins with it, since a backup or a standby has the notes too. */
  private final String cluster;

  private final String follower;
  private final Patience patience;

  WrittenServers(SteadytailClient client, String clusterId) {
    cluster = clusterId + "/";
    follower = cluster + UUID.randomUUID();
    patience = new Patience(client);
  }

  /** Such a follower checks its claim in the other cluster, so nothing here can end it. */
  void requireNoneOfAnotherCluster() {
    for (Note note : read()) {
      if (!note.follower.startsWith(cluster)) {
        throw new CommandFailure(
            ("an export from the cluster that this one was copied from may still write to %s; make"
                    + " sure that its follower has ended for good, and then DEL %s")
                .formatted(note.server, NAME));
      }
    }
  }

  void add(HostAndPort server, String process) {
    var _ = run(Sets.add(new Note(follower, server, process).encode()));
  }

  List<Note> read() {
    return run(Sets.members()).stream().map(Note::decode).toList();
  }

  void remove(List<Note> notes) {
    for (Note note : notes) {
      var _ = run(Sets.remove(note.encode()));
    }
  }

  private <T> T run(Op<T> op) {
    return patience.insist(() -> 0, client -> client.run(KEY, op));
  }
}
