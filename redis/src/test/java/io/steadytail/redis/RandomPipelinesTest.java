package io.steadytail.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Operations.Failure;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Crowds send random pipelines to a port with tiny limits. Every command must end, and all that was
 * counted must be given back. {@code -Dseeds=N} tries more.
 */
class RandomPipelinesTest {
  private static final long MILLI = 1_000_000;
  private static final int KEYS = 40;
  private static final String SCRIPT = "return redis.call('get', KEYS[1])";

  /** The longest wait in line, and the operations around it. */
  private static final long MOST_SILENT_NANOS = 32_000 * MILLI;

  private enum Habit {
    READS_AT_ONCE,
    SENDS_ALL_FIRST,
    HALF_CLOSES,
    READS_SLOWLY,
    PAUSES,
    RESETS
  }

  private SimPort port;
  private RandomGenerator random;
  private int largestValueBytes;
  private boolean standsStill;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 100));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyCommandEndsAndNothingStaysCounted(long seed) {
    port = new SimPort(seed, 8 << (seed % 6));
    play(Habit.values());
  }

  /** A wait that runs out would hide a line that has stopped. */
  @ParameterizedTest
  @MethodSource("seeds")
  void theLinesMoveThoughNoWaitEverRunsOut(long seed) {
    port = new SimPort(seed, 8 << (seed % 6));
    port.admission.setPatience(Duration.ofHours(2));
    play(Habit.HALF_CLOSES, Habit.RESETS);
  }

  private void play(Habit... habits) {
    random = port.world.newRandom();
    largestValueBytes = oneOf(2_000, 20_000, 20_000, 150_000);
    standsStill = random.nextInt(4) == 0;
    long slowNanos = oneOf(1, 20, 200, 1400) * MILLI;
    port.delayNanos = () -> random.nextLong(random.nextInt(8) == 0 ? slowNanos : MILLI);
    if (random.nextBoolean()) {
      port.loop.assumeNoQueue();
    }
    for (int i = 0; i < KEYS; i++) {
      port.store.values.put("k" + i, new byte[valueBytes()]);
    }
    List<Player> players =
        Stream.generate(
                () -> new Player(random.nextBoolean() ? Habit.READS_AT_ONCE : oneOf(habits)))
            .limit(random.nextInt(2, 20))
            .toList();
    for (int faults = random.nextInt(6); faults > 0; faults--) {
      port.world.schedule(random.nextLong(3000 * MILLI), this::cause);
    }

    assertThat(
            port.world.runUntil(() -> players.stream().allMatch(p -> p.done), Duration.ofHours(1)))
        .isTrue();
    assertThat(players.stream().flatMap(player -> player.client.errors.stream()))
        .as("each transaction is sound")
        .noneMatch(error -> error.startsWith("-EXECABORT"));
    // The writes of clients that have gone may still be running.
    port.world.runUntil(port.admission::isIdle, Duration.ofMinutes(10));
    assertThat(port.admission.isIdle()).as("idle with its clients connected").isTrue();

    players.forEach(player -> player.client.socket.halfClose());
    port.world.runFor(Duration.ofSeconds(15));
    assertThat(port.front.connections()).isZero();
    assertThat(port.admission.isIdle()).isTrue();
  }

  private void cause() {
    long lengthNanos = random.nextLong(3000 * MILLI);
    String key = key();
    if (standsStill) {
      port.loop.pause();
      port.world.schedule(lengthNanos, port.loop::resume);
    } else if (random.nextBoolean()) {
      port.store.failures.put(key, oneOf(Failure.REFUSED, Failure.UNCERTAIN));
      port.world.schedule(lengthNanos, () -> port.store.failures.remove(key));
    } else {
      port.store.watchesHold ^= true;
    }
  }

  private String key() {
    return "k" + random.nextInt(KEYS);
  }

  private String tagged() {
    return "{k0}" + random.nextInt(4);
  }

  private int valueBytes() {
    return oneOf(1, 100, 2_000, largestValueBytes);
  }

  private String value() {
    return "v".repeat(valueBytes());
  }

  @SafeVarargs
  private <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** One client, with a few kinds of command and a way of reading. */
  private final class Player {
    private static final int KINDS = 20;

    final SimPort.Client client = port.connect();
    boolean done;

    private final Habit habit;
    private final int[] kinds = random.ints(random.nextInt(1, 7), 0, KINDS).toArray();
    private int batches;
    private long readsFromNanos;
    private long heardNanos;
    private int bytesToSend;

    Player(Habit habit) {
      this.habit = habit;
      batches = habit == Habit.HALF_CLOSES ? 1 : random.nextInt(1, 4);
      port.world.schedule(random.nextLong(500 * MILLI), this::sendBatch);
    }

    private void sendBatch() {
      IntStream.range(0, oneOf(1, 10, 50, 200))
          .forEach(_ -> send(kinds[random.nextInt(kinds.length)]));
      readsFromNanos =
          port.world.nowNanos() + (habit == Habit.PAUSES ? random.nextLong(40_000 * MILLI) : 0);
      heardNanos = readsFromNanos;
      if (habit == Habit.HALF_CLOSES) {
        client.socket.halfClose();
      }
      look();
    }

    private void look() {
      long now = port.world.nowNanos();
      boolean reads =
          now >= readsFromNanos
              && (habit != Habit.SENDS_ALL_FIRST || client.socket.bytesToSend() == 0);
      boolean heard = reads && client.read(habit == Habit.READS_SLOWLY ? 2_000 : Integer.MAX_VALUE);
      if (heard || client.socket.bytesToSend() < bytesToSend) {
        heardNanos = Math.max(now, heardNanos);
      }
      bytesToSend = client.socket.bytesToSend();
      assertThat(now - heardNanos).as("silence").isLessThan(MOST_SILENT_NANOS);
      if (client.owed <= 0) {
        assertThat(client.owed).isZero();
        done = --batches == 0;
        if (!done) {
          port.world.schedule(random.nextLong(300 * MILLI), this::sendBatch);
        }
      } else if (client.socket.isAtEndOfFile()) {
        assertThat(standsStill || mayStall()).as("a client that %s is closed", habit).isTrue();
        done = true;
      } else if (habit == Habit.RESETS && random.nextInt(20) == 0) {
        client.socket.reset();
        done = true;
      } else {
        port.world.schedule(heard && habit != Habit.READS_SLOWLY ? MILLI : 20 * MILLI, this::look);
      }
    }

    private boolean mayStall() {
      return habit == Habit.PAUSES || habit == Habit.SENDS_ALL_FIRST;
    }

    private void send(int kind) {
      switch (kind) {
        case 0 -> client.send("GET", key());
        case 1 -> client.send("SET", key(), value());
        case 2 -> client.send("DEL", key());
        case 3 -> client.send("MSET", key(), value(), key(), value());
        case 4 -> client.send("MGET", key(), key(), key());
        case 5 -> client.send("INCR", "n" + key());
        case 6 -> client.send("GETDEL", key());
        case 7 -> client.send("SET", key(), value(), "GET");
        case 8 -> client.send("HSET", "h" + random.nextInt(3), "f" + random.nextInt(3), value());
        case 9 -> client.send("HGETALL", "h" + random.nextInt(3));
        case 10 -> client.send("EVAL", SCRIPT, "1", key());
        case 11, 12 -> client.send("EVAL_RO", SCRIPT, "1", key());
        case 13 -> client.send("MSET", tagged(), value(), tagged(), value());
        case 14 -> client.send("MGET", tagged(), tagged(), "k0");
        case 15 -> client.send("ECHO", value());
        case 16 -> client.send(oneOf("DBSIZE", "PING", "NONSENSE"));
        case 17 -> client.send("SCAN", "0");
        case 18 -> client.send("PUBLISH", "channel", value());
        default -> sendTransaction();
      }
    }

    private void sendTransaction() {
      String key = oneOf(key(), "k0");
      if (random.nextInt(3) == 0) {
        client.send("WATCH", key);
      }
      client.send("MULTI");
      for (int left = random.nextInt(1, 4); left > 0; left--) {
        switch (random.nextInt(5)) {
          case 0 -> client.send("GET", key);
          case 1 -> client.send("EVAL_RO", SCRIPT, "1", key);
          case 2 -> client.send("EVAL", SCRIPT, "1", key);
          case 3 -> client.send("SET", key, value(), "GET");
          default -> client.send("GET", key.equals("k0") ? tagged() : key);
        }
      }
      client.send("EXEC");
    }
  }
}
