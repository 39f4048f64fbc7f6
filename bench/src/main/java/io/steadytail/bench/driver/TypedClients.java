package io.steadytail.bench.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.redis.ArrayRedisMessage;
import io.netty.handler.codec.redis.FullBulkStringRedisMessage;
import io.netty.handler.codec.redis.IntegerRedisMessage;
import io.netty.handler.codec.redis.RedisMessage;
import io.steadytail.client.ClientSettings;
import io.steadytail.client.Op;
import io.steadytail.client.SteadytailClient;
import io.steadytail.client.Transaction;
import io.steadytail.client.UncertainException;
import io.steadytail.protocol.collection.Result;
import io.steadytail.protocol.collection.Verb;
import io.steadytail.transport.Access;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Some clients of either kind, for commands on collections. A reply comes as its leaves' texts. */
public interface TypedClients extends AutoCloseable {
  void run(String key, Verb verb, List<String> words, Target.Answer<List<String>> answer);

  /**
   * In one transaction on three keys, takes a cent from an account, counts the ride, and notes it
   * in an outbox. The reply has the cents and the count.
   */
  void charge(String account, String ride, Target.Answer<List<String>> answer);

  @Override
  void close();

  private static List<byte[]> keysOf(String account) {
    return Stream.of("cents", "rides", "outbox")
        .map(name -> ("{" + account + "}:" + name).getBytes(UTF_8))
        .toList();
  }

  static TypedClients java(
      List<InetSocketAddress> nodes, Access access, int count, Duration timeout) {
    String seeds =
        nodes.stream()
            .map(node -> node.getHostString() + ":" + node.getPort())
            .collect(Collectors.joining(","));
    ClientSettings settings =
        ClientSettings.of(seeds).withSecurity(access).withLoops(1).withTimeout(timeout);
    return new Java(
        IntStream.range(0, count).mapToObj(_ -> SteadytailClient.connect(settings)).toList());
  }

  /** A cluster client, or else a plain one, as for a gateway. */
  static TypedClients redis(
      List<InetSocketAddress> seeds, boolean cluster, Access access, int count, Duration timeout) {
    var threads =
        new RedisThreads(
            new RedisSettings(2, count, count, 16, Duration.ZERO, false, false, access, timeout));
    return new Redis(
        threads, cluster ? new SlotRouting(threads, seeds) : new PlainRouting(threads, seeds));
  }

  /** Each call goes through any one of them. */
  record Java(List<SteadytailClient> clients) implements TypedClients {
    @Override
    public void run(String key, Verb verb, List<String> words, Target.Answer<List<String>> answer) {
      tell(
          answer,
          any().runAsync(key.getBytes(UTF_8), Op.command(verb, words)),
          result -> leavesOf(result).toList());
    }

    @Override
    public void charge(String account, String ride, Target.Answer<List<String>> answer) {
      List<byte[]> keys = keysOf(account);
      Transaction<List<String>> charge =
          Op.command(Verb.HSET, List.of(ride, "1"))
              .at(keys.get(2))
              .then(Op.increment(-1).at(keys.get(0)))
              .with(
                  Op.increment(1).at(keys.get(1)),
                  (cents, rides) -> List.of("" + cents, "" + rides));
      tell(answer, any().runAsync(charge), reply -> reply);
    }

    private SteadytailClient any() {
      return clients.get(ThreadLocalRandom.current().nextInt(clients.size()));
    }

    private static <T> void tell(
        Target.Answer<List<String>> answer,
        CompletableFuture<T> call,
        Function<T, List<String>> leaves) {
      var _ =
          call.whenComplete(
              (reply, error) -> {
                if (error == null) {
                  answer.succeeded(leaves.apply(reply));
                } else {
                  answer.failed(error.toString(), error instanceof UncertainException);
                }
              });
    }

    private static Stream<String> leavesOf(Result result) {
      return switch (result) {
        case Result.Many many -> many.items().stream().flatMap(Java::leavesOf);
        case Result.Bytes(byte[] value) -> Stream.of(new String(value, UTF_8));
        case Result.Int(long value) -> Stream.of(Long.toString(value));
        case Result.Degrees(double value) -> Stream.of(Double.toString(value));
        default -> Stream.empty();
      };
    }

    @Override
    public void close() {
      clients.forEach(SteadytailClient::close);
    }
  }

  /** Writes have connections of their own, since replies come in order. */
  final class Redis implements TypedClients {
    private static final String CHARGE =
        "redis.call('hset',KEYS[3],ARGV[1],1) return {redis.call('decr',KEYS[1]),redis.call('incr',KEYS[2])}";

    private final RedisThreads threads;
    private final RedisRouting routing;

    private Redis(RedisThreads threads, RedisRouting routing) {
      this.threads = threads;
      this.routing = routing;
    }

    @Override
    public void run(String key, Verb verb, List<String> words, Target.Answer<List<String>> answer) {
      List<byte[]> all =
          Stream.concat(Stream.of(verb.name(), key), words.stream())
              .map(word -> word.getBytes(UTF_8))
              .toList();
      send(all, verb.writes(), answer);
    }

    @Override
    public void charge(String account, String ride, Target.Answer<List<String>> answer) {
      List<byte[]> all = new ArrayList<>();
      Stream.of("EVAL", CHARGE, "3").forEach(word -> all.add(word.getBytes(UTF_8)));
      all.addAll(keysOf(account));
      all.add(ride.getBytes(UTF_8));
      send(all, true, answer);
    }

    private void send(List<byte[]> words, boolean writes, Target.Answer<List<String>> answer) {
      routing.send(
          new RedisPool.Call<>(
              words, false, reply -> leavesOf(reply).toList(), answer, System.nanoTime()),
          writes);
    }

    private static Stream<String> leavesOf(RedisMessage reply) {
      return switch (reply) {
        case ArrayRedisMessage many -> many.children().stream().flatMap(Redis::leavesOf);
        case FullBulkStringRedisMessage bulk when !bulk.isNull() ->
            Stream.of(bulk.content().toString(UTF_8));
        case IntegerRedisMessage number -> Stream.of(Long.toString(number.value()));
        default -> Stream.empty();
      };
    }

    @Override
    public void close() {
      threads.close();
    }
  }
}
