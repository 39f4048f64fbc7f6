package io.steadytail.cli.migrate;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.data.Patience;
import io.steadytail.client.Op;
import io.steadytail.client.Sets;
import io.steadytail.client.SteadytailClient;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;

/**
 * The keys that an import left in Redis, and that may fit by the time of an export. That would take
 * them for deleted ones, so their names are kept in a key of the cluster until it writes them.
 */
final class SparedKeys {
  static final String NAME = Claim.NAME + ":left-out";

  private static final byte[] KEY = NAME.getBytes(UTF_8);

  /** As a member, it says that some names are missing. No scope has that key. */
  private static final KeyName INCOMPLETE = new KeyName(KEY);

  /** So that the set fits one array, as it must before an upgrade is finished. */
  private static final int MOST_BYTES = 900_000;

  private static final int BYTES_PER_NAME = 16;
  private static final int NAMES_AT_ONCE = 500;

  private final Patience patience;
  private final Set<KeyName> names = new HashSet<>();

  SparedKeys(SteadytailClient client) {
    patience = new Patience(client);
  }

  /** For an import that has ended. Earlier names stay, since they may be of another Redis. */
  void note(List<LeftOut> parts) {
    Set<KeyName> left = new HashSet<>();
    parts.forEach(part -> left.addAll(part.mayComeToFit()));
    read();
    names.addAll(left);
    long bytes = names.stream().mapToLong(name -> name.bytes().length + BYTES_PER_NAME).sum();
    boolean fit = bytes <= MOST_BYTES && parts.stream().allMatch(LeftOut::namesAllThatMayComeToFit);
    batchesOf(fit ? left : Set.of(INCOMPLETE)).forEach(batch -> run(Sets.add(batch)));
  }

  /** For an export, which may not run unless all the names are there. */
  void load() {
    read();
    if (names.contains(INCOMPLETE)) {
      throw new CommandFailure(
          "the import left out more keys than it could note, and an export could delete them from"
              + " Redis; copy them elsewhere, and then DEL "
              + NAME);
    }
  }

  boolean has(byte[] key) {
    return names.contains(new KeyName(key));
  }

  /** The cluster has these keys now, so its deletes of them count. */
  void forget(Collection<KeyName> keys) {
    List<KeyName> noted = keys.stream().filter(names::contains).toList();
    batchesOf(noted).forEach(batch -> run(Sets.remove(batch)));
    noted.forEach(names::remove);
  }

  private void read() {
    names.clear();
    run(Sets.members()).forEach(name -> names.add(new KeyName(name)));
  }

  private static List<byte[][]> batchesOf(Collection<KeyName> keys) {
    return keys.stream()
        .map(KeyName::bytes)
        .gather(Gatherers.windowFixed(NAMES_AT_ONCE))
        .map(batch -> batch.toArray(byte[][]::new))
        .toList();
  }

  private <T> T run(Op<T> op) {
    return patience.insist(() -> 0, client -> client.run(KEY, op));
  }
}
