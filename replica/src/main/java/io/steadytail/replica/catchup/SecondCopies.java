package io.steadytail.replica.catchup;

import io.steadytail.core.Version;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Body;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells a replica that is left out which versions of one page its source's partner has too.
 *
 * <p>It may take no others. The pair lets a failed write lapse without asking it (R1), so should
 * the source lose its disk, such a write would come back over later ones.
 */
final class SecondCopies {
  private final Partition partition;
  private final int partner;
  private final Map<ByteBuffer, Version> held = new HashMap<>();

  SecondCopies(Partition partition, int partner) {
    this.partition = partition;
    this.partner = partner;
  }

  /** Forgets the last page. A partner that does not answer has nothing. */
  void ask(List<byte[]> keys, Runnable then) {
    held.clear();
    if (keys.isEmpty()) {
      then.run();
      return;
    }
    partition.call(
        partner,
        new Body.ListVersions(keys),
        answer -> {
          if (answer != null
              && partition.isGood(answer.standing())
              && answer.body() instanceof Body.Versions versions) {
            versions.entries().forEach(e -> held.put(ByteBuffer.wrap(e.key()), e.version()));
          }
          then.run();
        });
  }

  boolean cover(byte[] key, Version version) {
    return held.getOrDefault(ByteBuffer.wrap(key), Version.ABSENT).isAtLeast(version);
  }
}
