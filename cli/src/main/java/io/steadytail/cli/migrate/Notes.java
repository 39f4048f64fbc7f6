package io.steadytail.cli.migrate;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.cli.data.Patience;
import io.steadytail.client.Op;
import io.steadytail.client.Sets;
import io.steadytail.client.SteadytailClient;
import java.util.List;

/** Lines of text that a follower leaves for its successors, as a set in a key of the cluster. */
final class Notes {
  private final Patience patience;
  private final byte[] key;

  Notes(SteadytailClient client, String name) {
    patience = new Patience(client);
    key = name.getBytes(UTF_8);
  }

  List<String> read() {
    return run(Sets.members()).stream().map(member -> new String(member, UTF_8)).toList();
  }

  void add(String line) {
    var _ = run(Sets.add(line.getBytes(UTF_8)));
  }

  void remove(String line) {
    var _ = run(Sets.remove(line.getBytes(UTF_8)));
  }

  private <T> T run(Op<T> op) {
    return patience.insist(() -> 0, client -> client.run(key, op));
  }
}
