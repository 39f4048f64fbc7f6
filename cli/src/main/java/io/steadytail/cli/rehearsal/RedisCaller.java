package io.steadytail.cli.rehearsal;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import redis.clients.jedis.Connection;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.exceptions.JedisException;

/** Each call is a connection's life: it sends commands in batches, and reads their replies. */
record RedisCaller(int port, JedisClientConfig config, Mix<Commands> mix, int deepestBatch)
    implements ScratchLoad.Caller {
  private static final int BATCHES = 200;

  static final Mix<Commands> READS =
      Mix.of(28, Commands.of("GET $STRING"))
          .and(2, Commands.of("MGET $STRING $STRING $STRING"))
          .and(4, Commands.of("HGETALL $HASH"));

  /** A read behind a write of its connection takes another path. */
  static final Mix<Commands> WRITES =
      Mix.of(10, Commands.of("SET $STRING $VALUE"))
          .and(8, Commands.of("GET $STRING"))
          .and(1, Commands.of("SET $STRING $VALUE PX 2000"))
          .and(1, Commands.of("DEL $STRING"));

  static final Mix<Commands> CHANGES =
      Mix.of(4, Commands.of("INCR $COUNTER"))
          .and(3, Commands.of("HSET $HASH $FIELD $TEXT; PEXPIRE $HASH 2000"))
          .and(1, Commands.of("SET $STRING $VALUE NX"));

  /** Too few to be compiled. But the first of each loads classes, which discards compiled code. */
  static final Mix<Commands> OTHERS =
      Mix.of(1, Commands.of("PING; CLUSTER SLOTS; CLUSTER SHARDS; CLUSTER NODES; INFO"))
          .and(1, Commands.of("EXISTS $STRING; PTTL $STRING; EXPIRE $STRING 2; SCAN 0"))
          .and(1, Commands.of("MSET $STRING $VALUE $STRING $VALUE; HGET $HASH $FIELD"))
          .and(1, Commands.of("SADD $SET $FIELD; SMEMBERS $SET"))
          .and(1, Commands.of("ZADD $RANKING 1 $FIELD; ZRANGE $RANKING 0 -1"))
          .and(1, Commands.of("GEOADD $CELL 1 2 $FIELD"))
          .and(1, Commands.of("GEOSEARCH $CELL FROMLONLAT 1 2 BYRADIUS 1 km"))
          .and(1, Commands.of("MULTI; INCR {rehearsal}1; DECR {rehearsal}2; EXEC"))
          .and(1, Commands.of("MGET {rehearsal}1 {rehearsal}2"))
          .and(1, Commands.of("MULTI; INCR rehearsal; EXPIRE rehearsal 2; EXEC"));

  /** Commands that are sent together. */
  record Commands(List<List<Supplier<byte[]>>> lines) {
    /** Semicolons part them. A word that starts with a dollar sign names {@link Samples}. */
    static Commands of(String text) {
      return new Commands(
          Arrays.stream(text.split("; "))
              .map(line -> Arrays.stream(line.split(" ")).map(Commands::word).toList())
              .toList());
    }

    private static Supplier<byte[]> word(String text) {
      byte[] literal = text.getBytes(US_ASCII);
      return text.startsWith("$") ? Samples.valueOf(text.substring(1))::any : () -> literal;
    }

    private int send(Connection redis) {
      for (List<Supplier<byte[]>> words : lines) {
        byte[][] arguments = new byte[words.size() - 1][];
        Arrays.setAll(arguments, i -> words.get(i + 1).get());
        redis.sendCommand(words.getFirst()::get, arguments);
      }
      return lines.size();
    }
  }

  @Override
  public void call(ScratchLoad.Share share) throws InterruptedException {
    try (var redis = new Connection(new HostAndPort(ScratchCluster.HOST, port), config)) {
      for (int batch = 0; batch < BATCHES && !Thread.currentThread().isInterrupted(); batch++) {
        share.awaitTurn();
        int replies = 0;
        for (int left = ThreadLocalRandom.current().nextInt(deepestBatch); left >= 0; left--) {
          replies += mix.draw().send(redis);
        }
        for (Object reply : redis.getMany(replies)) {
          share.count(reply instanceof JedisException refusal ? refusal : null);
        }
      }
    } catch (JedisException failure) {
      share.count(failure);
      Thread.sleep(100);
    }
  }
}
