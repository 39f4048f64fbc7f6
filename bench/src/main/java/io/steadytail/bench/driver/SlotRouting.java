package io.steadytail.bench.driver;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.handler.codec.redis.ArrayRedisMessage;
import io.netty.handler.codec.redis.FullBulkStringRedisMessage;
import io.netty.handler.codec.redis.IntegerRedisMessage;
import io.netty.handler.codec.redis.RedisMessage;
import io.steadytail.protocol.map.Slots;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A cluster client's: a key goes to the server that {@code CLUSTER SLOTS} names. It follows {@code
 * MOVED}, and reloads the topology after that or a failure. Steadytail never redirects, so it also
 * reloads every few seconds, as the manual advises.
 */
final class SlotRouting implements RedisRouting {
  private static final List<byte[]> CLUSTER_SLOTS =
      List.of("CLUSTER".getBytes(US_ASCII), "SLOTS".getBytes(US_ASCII));
  private static final long RELOAD_GAP_NANOS = 500_000_000;
  private static final long REFRESH_NANOS = 5_000_000_000L;
  private static final int MOST_REDIRECTS = 5;

  private final RedisThreads threads;
  private final List<RedisPool> seeds = new ArrayList<>();
  private final Map<InetSocketAddress, Server> servers = new HashMap<>();
  private final AtomicLong reloadedNanos = new AtomicLong(System.nanoTime());
  private volatile Server[] bySlot = {};
  private List<Range> adopted = List.of();
  private int reloads;

  private record Server(RedisPool readers, RedisPool writers) {}

  private record Range(int first, int last, InetSocketAddress address) {}

  /** Waits for the topology. */
  SlotRouting(RedisThreads threads, List<InetSocketAddress> addresses) {
    this.threads = threads;
    addresses.forEach(seed -> seeds.add(threads.openAside(seed)));
    for (int left = 3 * seeds.size(); !reload().join(); left--) {
      if (left == 0) {
        threads.close();
        throw new IllegalArgumentException("no seed answered CLUSTER SLOTS: " + addresses);
      }
    }
  }

  @Override
  public boolean isBySlot() {
    return true;
  }

  @Override
  public void send(RedisPool.Call<?> call, boolean writes) {
    reloadIfOlder(REFRESH_NANOS);
    sendTo(bySlot[Slots.of(call.firstKey())], call, writes, MOST_REDIRECTS);
  }

  private <T extends @Nullable Object> void sendTo(
      Server server, RedisPool.Call<T> call, boolean writes, int redirectsLeft) {
    var answer =
        new Target.Answer<T>() {
          @Override
          public void succeeded(T result) {
            call.answer().succeeded(result);
          }

          @Override
          public void failed(String reason, boolean mayApply) {
            reloadIfOlder(RELOAD_GAP_NANOS);
            if (!reason.startsWith("MOVED ")) {
              call.answer().failed(reason, mayApply);
            } else if (redirectsLeft == 0) {
              call.answer().failed(reason, false);
            } else {
              sendTo(serverAt(namedIn(reason), 0), call, writes, redirectsLeft - 1);
            }
          }
        };
    (writes ? server.writers : server.readers)
        .submit(
            new RedisPool.Call<T>(
                call.words(), call.waitsForAof(), call.parse(), answer, call.nanos()));
  }

  private static InetSocketAddress namedIn(String moved) {
    int colon = moved.lastIndexOf(':');
    return new InetSocketAddress(
        moved.substring(moved.lastIndexOf(' ') + 1, colon),
        Integer.parseInt(moved.substring(colon + 1)));
  }

  private void reloadIfOlder(long nanos) {
    long last = reloadedNanos.get();
    long now = System.nanoTime();
    if (now - last > nanos && reloadedNanos.compareAndSet(last, now)) {
      var _ = reload();
    }
  }

  private synchronized CompletableFuture<Boolean> reload() {
    var loaded = new CompletableFuture<Boolean>();
    var answer =
        new Target.Answer<List<Range>>() {
          @Override
          public void succeeded(List<Range> ranges) {
            adopt(ranges);
            loaded.complete(true);
          }

          @Override
          public void failed(String reason, boolean mayApply) {
            loaded.complete(false);
          }
        };
    seeds
        .get(reloads++ % seeds.size())
        .submit(
            new RedisPool.Call<>(
                CLUSTER_SLOTS, false, SlotRouting::ranges, answer, System.nanoTime()));
    return loaded;
  }

  /** A crowd's clients share one heap and a few cores, which their new tables would keep busy. */
  private void adopt(List<Range> ranges) {
    if (ranges.equals(adopted)) {
      return;
    }
    adopted = ranges;
    int count = (int) ranges.stream().map(Range::address).distinct().count();
    Server[] table = new Server[Slots.COUNT];
    for (Range range : ranges) {
      Arrays.fill(table, range.first, range.last + 1, serverAt(range.address, count));
    }
    bySlot = table;
  }

  /** A new server gets its share of the connections among so many, and at least one. */
  private synchronized Server serverAt(InetSocketAddress address, int among) {
    Server server = servers.get(address);
    if (server == null) {
      RedisSettings settings = threads.settings();
      int all = Math.max(among, servers.size() + 1);
      RedisPool readers = open(address, settings.connections() / all);
      RedisPool writers =
          settings.writeConnections() == 0
              ? readers
              : open(address, settings.writeConnections() / all);
      server = new Server(readers, writers);
      servers.put(address, server);
    }
    return server;
  }

  private RedisPool open(InetSocketAddress address, int connections) {
    return threads.open(servers.size(), Collections.nCopies(Math.max(1, connections), address));
  }

  private static List<Range> ranges(RedisMessage reply) {
    List<Range> ranges = new ArrayList<>();
    for (RedisMessage entry : itemsOf(reply)) {
      List<RedisMessage> fields = itemsOf(entry);
      List<RedisMessage> node = itemsOf(fields.get(2));
      String host = ((FullBulkStringRedisMessage) node.get(0)).content().toString(US_ASCII);
      var address = new InetSocketAddress(host, numberOf(node.get(1)));
      ranges.add(new Range(numberOf(fields.get(0)), numberOf(fields.get(1)), address));
    }
    return ranges;
  }

  private static List<RedisMessage> itemsOf(RedisMessage array) {
    return ((ArrayRedisMessage) array).children();
  }

  private static int numberOf(RedisMessage number) {
    return (int) ((IntegerRedisMessage) number).value();
  }
}
