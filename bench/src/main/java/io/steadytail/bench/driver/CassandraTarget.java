package io.steadytail.bench.driver;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.data.ByteUtils;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Cassandra's own driver: QUORUM, prepared statements, token-aware routing. */
public final class CassandraTarget implements Target {
  /**
   * The choices that are made in the driver or the schema.
   *
   * @param hedgeMillis when the driver tries a second coordinator, or zero for never
   * @param speculativeRetry when a coordinator asks the third replica
   * @param blockingRepair whether reads repair what they find, which makes them monotonic
   */
  public record Tuning(int hedgeMillis, String speculativeRetry, boolean blockingRepair) {}

  private final CqlSession session;
  private final boolean monotonicReads;
  private final PreparedStatement select;
  private final PreparedStatement insert;
  private final PreparedStatement delete;

  public CassandraTarget(
      List<InetSocketAddress> addresses, int threads, Duration timeout, Tuning tuning) {
    var config =
        DriverConfigLoader.programmaticBuilder()
            .withString(DefaultDriverOption.REQUEST_CONSISTENCY, "QUORUM")
            .withBoolean(DefaultDriverOption.REQUEST_DEFAULT_IDEMPOTENCE, true)
            .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, timeout)
            .withInt(DefaultDriverOption.CONNECTION_MAX_REQUESTS, 30_000)
            .withInt(DefaultDriverOption.NETTY_IO_SIZE, threads)
            .withInt(DefaultDriverOption.NETTY_IO_SHUTDOWN_QUIET_PERIOD, 0)
            .withInt(DefaultDriverOption.NETTY_ADMIN_SHUTDOWN_QUIET_PERIOD, 0)
            .withDuration(DefaultDriverOption.RECONNECTION_MAX_DELAY, Duration.ofSeconds(4));
    if (tuning.hedgeMillis() > 0) {
      // The driver's timer ticks every 100 ms unless told otherwise, which would void the delay.
      config
          .withDuration(DefaultDriverOption.NETTY_TIMER_TICK_DURATION, Duration.ofMillis(1))
          .withString(
              DefaultDriverOption.SPECULATIVE_EXECUTION_POLICY_CLASS,
              "ConstantSpeculativeExecutionPolicy")
          .withInt(DefaultDriverOption.SPECULATIVE_EXECUTION_MAX, 2)
          .withDuration(
              DefaultDriverOption.SPECULATIVE_EXECUTION_DELAY,
              Duration.ofMillis(tuning.hedgeMillis()));
    }
    session =
        CqlSession.builder()
            .addContactPoints(addresses)
            .withLocalDatacenter("main")
            .withConfigLoader(config.build())
            .build();
    monotonicReads = tuning.blockingRepair();
    define(
        "CREATE KEYSPACE IF NOT EXISTS bench"
            + " WITH replication = {'class': 'NetworkTopologyStrategy', 'main': 3}");
    define(
        """
        CREATE TABLE IF NOT EXISTS bench.pairs (name blob PRIMARY KEY, data blob)
        WITH compaction = {'class': 'UnifiedCompactionStrategy', 'scaling_parameters': 'L10'}
        AND compression = {'enabled': false} AND speculative_retry = '%s' AND read_repair = '%s'
        """
            .formatted(tuning.speculativeRetry(), monotonicReads ? "BLOCKING" : "NONE"));
    select = session.prepare("SELECT data FROM bench.pairs WHERE name = ?");
    insert = session.prepare("INSERT INTO bench.pairs (name, data) VALUES (?, ?) USING TTL ?");
    delete = session.prepare("DELETE FROM bench.pairs WHERE name = ?");
  }

  private void define(String statement) {
    session.execute(SimpleStatement.newInstance(statement).setTimeout(Duration.ofMinutes(1)));
  }

  @Override
  public void get(byte[] key, Answer<byte @Nullable []> answer) {
    CassandraTarget.<AsyncResultSet, byte @Nullable []>relay(
        select(key), CassandraTarget::value, answer);
  }

  @Override
  public void getAll(List<byte[]> keys, Answer<List<byte @Nullable []>> answer) {
    var reads = keys.stream().map(key -> select(key).toCompletableFuture()).toList();
    relay(
        CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new)),
        _ -> {
          List<byte @Nullable []> values = new ArrayList<>();
          reads.forEach(read -> values.add(value(read.join())));
          return values;
        },
        answer);
  }

  @Override
  public void put(byte[] key, byte[] value, long ttlMillis, Answer<@Nullable Object> answer) {
    int ttlSeconds = (int) Math.ceilDiv(ttlMillis, 1000);
    var statement = insert.bind(ByteBuffer.wrap(key), ByteBuffer.wrap(value), ttlSeconds);
    CassandraTarget.<AsyncResultSet, @Nullable Object>relay(
        session.executeAsync(statement), result -> result, answer);
  }

  @Override
  public void delete(byte[] key, Answer<@Nullable Object> answer) {
    CassandraTarget.<AsyncResultSet, @Nullable Object>relay(
        session.executeAsync(delete.bind(ByteBuffer.wrap(key))), result -> result, answer);
  }

  @Override
  public boolean monotonicReads() {
    return monotonicReads;
  }

  @Override
  public void close() {
    session.close();
  }

  private CompletionStage<AsyncResultSet> select(byte[] key) {
    return session.executeAsync(select.bind(ByteBuffer.wrap(key)));
  }

  private static byte @Nullable [] value(AsyncResultSet result) {
    Row row = result.one();
    return row == null ? null : ByteUtils.getArray(row.getByteBuffer(0));
  }

  private static <R extends @Nullable Object, T extends @Nullable Object> void relay(
      CompletionStage<R> stage, Function<R, T> parse, Answer<T> answer) {
    var _ =
        stage.whenComplete(
            (result, error) -> {
              if (error == null) {
                answer.succeeded(parse.apply(result));
              } else {
                answer.failed(error.getClass().getSimpleName(), true);
              }
            });
  }
}
