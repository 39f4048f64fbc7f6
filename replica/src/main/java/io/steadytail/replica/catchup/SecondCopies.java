package io.steadytail.replica.catchup;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Body;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Tells a replica that is left out which of one peer's items the other has reached too.
 *
 * <p>It may take no others. The pair lets a failed write lapse without asking it (R1), so should
 * the source lose its disk, such a write would come back over later ones.
 */
final class SecondCopies {
  private final Partition partition;
  private final int partner;

  SecondCopies(Partition partition, int partner) {
    this.partition = partition;
    this.partner = partner;
  }

  /** A partner that does not answer has none of them. */
  void keepShared(List<Item> items, Consumer<List<Item>> done) {
    partition.call(
        partner,
        new Body.ListVersions(items.stream().map(Item::key).toList()),
        answer -> {
          Map<ByteBuffer, Version> held = new HashMap<>();
          if (answer != null
              && partition.isGood(answer.standing())
              && answer.body() instanceof Body.Versions versions) {
            versions.entries().forEach(e -> held.put(ByteBuffer.wrap(e.key()), e.version()));
          }
          done.accept(items.stream().filter(item -> isReached(item, held)).toList());
        });
  }

  private static boolean isReached(Item item, Map<ByteBuffer, Version> held) {
    return held.getOrDefault(ByteBuffer.wrap(item.key()), Version.ABSENT).isAtLeast(item.version());
  }
}
