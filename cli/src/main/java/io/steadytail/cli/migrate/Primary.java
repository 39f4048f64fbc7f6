package io.steadytail.cli.migrate;

import io.steadytail.cli.CommandFailure;
import io.steadytail.protocol.map.Slots;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;

/**
 * What a Redis primary says of itself. While that stays the same, its keys change only in ways that
 * {@link Tracking} reports.
 *
 * @param slots all of them, unless it is in a Redis Cluster
 * @param swaps how often {@code SWAPDB} has run, which names no keys
 */
record Primary(HostAndPort address, String process, BitSet slots, String swaps) {
  private static final int FIRST_SLOT_COLUMN = 8;

  static Primary of(Jedis redis, HostAndPort address) {
    if (!RedisInfo.of(redis, "replication").says("role", "master")) {
      throw new RedisFailure(address + " is not a primary");
    }
    String process =
        RedisInfo.of(redis, "server")
            .text("run_id")
            .orElseThrow(
                () ->
                    new CommandFailure(
                        address
                            + " does not tell whether it has restarted, so it can't be followed"));
    var slots = new BitSet();
    if (RedisServers.isCluster(redis)) {
      addOwnSlots(redis, address, slots);
    } else {
      slots.set(0, Slots.COUNT);
    }
    return new Primary(
        address, process, slots, RedisInfo.of(redis, "commandstats").callsOf("swapdb"));
  }

  void check(Jedis redis) {
    Primary now = of(redis, address);
    if (!now.process.equals(process)) {
      throw new RedisFailure(address + " has restarted");
    } else if (!now.slots.equals(slots)) {
      throw new RedisFailure(address + " has other slots now");
    } else if (!now.swaps.equals(swaps)) {
      throw new RedisFailure(address + " may have swapped its databases");
    }
  }

  boolean owns(byte[] key) {
    return slots.get(Slots.of(key));
  }

  private static void addOwnSlots(Jedis redis, HostAndPort address, BitSet slots) {
    List<String> ranges =
        redis
            .clusterNodes()
            .lines()
            .map(line -> List.of(line.split(" ", -1)))
            .filter(columns -> columns.get(2).contains("myself"))
            .flatMap(columns -> columns.stream().skip(FIRST_SLOT_COLUMN))
            .toList();
    for (String range : ranges) {
      if (range.startsWith("[")) {
        throw new RedisFailure(address + " is moving a slot: " + range);
      }
      List<Integer> ends = Stream.of(range.split("-", -1)).map(Integer::valueOf).toList();
      slots.set(ends.getFirst(), ends.getLast() + 1);
    }
  }
}
