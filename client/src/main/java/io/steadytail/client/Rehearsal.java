package io.steadytail.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Reads keys that nobody writes, so that an application's first calls pay for no handshake, no
 * check of a password and no loading of classes.
 */
final class Rehearsal {
  /** Some keys may be unavailable, and the application can still use the others. */
  private static final long MOST_NANOS = 3_000_000_000L;

  private static final int MOST_KEYS = 512;
  private static final int MOST_USELESS_IN_A_ROW = 64;
  private static final int BLOCKING_READS = 32;
  private static final long BLOCKING_NANOS = 200_000_000;

  private Rehearsal() {}

  static void run(SteadytailClient client, ClusterMap map, long deadlineNanos) {
    long nanos = Math.clamp(deadlineNanos - System.nanoTime(), 1, MOST_NANOS);
    SteadytailClient patient = client.withTimeout(Duration.ofNanos(nanos));
    List<byte[]> keys = keysThatReachAll(client, map);
    var reads = keys.stream().map(patient::getAsync).toArray(CompletableFuture[]::new);
    if (CompletableFuture.allOf(reads).handle((all, failure) -> failure == null).join()) {
      long start = System.nanoTime();
      try {
        for (int i = 0; i < BLOCKING_READS && System.nanoTime() - start < BLOCKING_NANOS; i++) {
          patient.get(keys.get(i % keys.size()));
        }
      } catch (SteadytailException ignored) {
        // The application's own calls will say what is wrong.
      }
    }
  }

  /**
   * One for each shard, and for each set of nodes that share keys, from each lane that asks them.
   */
  private static List<byte[]> keysThatReachAll(SteadytailClient client, ClusterMap map) {
    List<byte[]> keys = new ArrayList<>();
    Set<List<Object>> reached = new HashSet<>();
    for (int i = 0, useless = 0; keys.size() < MOST_KEYS && useless < MOST_USELESS_IN_A_ROW; i++) {
      byte[] key = ("steadytail:rehearsal:" + i).getBytes(US_ASCII);
      int lane = client.laneOf(key);
      int partition = map.partitionOf(key);
      Set<Integer> nodes = new HashSet<>();
      boolean useful = false;
      for (int id : map.placements().get(partition).voters()) {
        Member member = map.member(id);
        nodes.add(id);
        useful |= member != null && reached.add(List.of(lane, id, member.shardOf(partition)));
      }
      useful |= reached.add(List.of(lane, nodes));
      useless = useful ? 0 : useless + 1;
      if (useful) {
        keys.add(key);
      }
    }
    return keys;
  }
}
