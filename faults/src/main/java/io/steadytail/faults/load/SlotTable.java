package io.steadytail.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.util.JedisClusterCRC16;

/** The port that the cluster last named for each slot. It throws if it is told nonsense. */
final class SlotTable {
  private static final int SLOTS = 16_384;

  private final @Nullable String[] ports = new String[SLOTS];

  @Nullable String portOf(String key) {
    return ports[JedisClusterCRC16.getSlot(key)];
  }

  boolean names(String port) {
    return Arrays.asList(ports).contains(port);
  }

  /** Takes a reply to {@code CLUSTER SLOTS}, which must name each slot once. */
  void load(List<?> ranges) {
    int next = 0;
    for (Object entry : ranges) {
      List<?> range = (List<?>) entry;
      List<?> server = (List<?>) range.get(2);
      if ((Long) range.get(0) != next) {
        break;
      }
      int end = Math.toIntExact((Long) range.get(1) + 1);
      Arrays.fill(
          ports, next, end, new String((byte[]) server.get(0), UTF_8) + ":" + server.get(1));
      next = end;
    }
    if (next != SLOTS) {
      throw new IllegalStateException("CLUSTER SLOTS has a gap or an overlap at slot " + next);
    }
  }

  /** Takes a {@code MOVED} reply, and returns the one of its command's keys that it is about. */
  String redirect(List<String> keys, String reply) {
    for (String key : keys) {
      String prefix = "MOVED " + JedisClusterCRC16.getSlot(key) + " ";
      if (reply.startsWith(prefix)) {
        ports[JedisClusterCRC16.getSlot(key)] = reply.substring(prefix.length());
        return key;
      }
    }
    throw new IllegalStateException(keys + " are in other slots, but were answered " + reply);
  }
}
