package io.steadytail.redis.route;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.client.Operations;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.LocalMap;
import io.steadytail.protocol.map.Placement;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyRouterTest {
  private final SimWorld world = new SimWorld(1);
  private final LocalMap maps = new LocalMap();
  private final ClusterMap map =
      new ClusterMap(
          new UUID(1, 1),
          1,
          new TreeMap<>(),
          Collections.nCopies(64, Placement.stable(1, List.of(1, 2, 3))));
  private final SimLoop homeLoop = world.newLoop();
  private final SimLoop otherLoop = world.newLoop();
  private final Counting home = new Counting();
  private final Counting other = new Counting();
  private final KeyRouter router =
      KeyRouter.ofShard(
          List.of(new KeyRouter.Lane(homeLoop, home), new KeyRouter.Lane(otherLoop, other)),
          0,
          maps);
  private final List<Object> heard = new ArrayList<>();

  @Test
  void eachKeyIsCoordinatedOnTheLoopOfItsShard() {
    maps.offer(map);
    router.read(keyOfShard(0), true, 0, hearing());
    router.read(keyOfShard(1), true, 0, hearing());
    router.put(keyOfShard(1), new byte[1], Expiry.NEVER, 0, hearing());
    router.delete(keyOfShard(1), 0, hearing());
    settle();
    assertThat(List.of(home.calls, other.calls)).containsExactly(1, 3);
    assertThat(heard).hasSize(4).endsWith(true, Failure.UNCERTAIN);
  }

  @Test
  void anOutcomeIsHeardOnTheCallersLoop() {
    maps.offer(map);
    otherLoop.pause();
    router.read(keyOfShard(1), true, 0, hearing());
    settle();
    assertThat(other.calls).isZero();

    homeLoop.pause();
    otherLoop.resume();
    settle();
    assertThat(other.calls).isOne();
    assertThat(heard).isEmpty();

    homeLoop.resume();
    settle();
    assertThat(heard).hasSize(1);
  }

  @Test
  void withoutAMapNothingLeaves() {
    router.read(keyOfShard(1), true, 0, hearing());
    assertThat(home.calls).isOne();
  }

  @Test
  void aStalledLoopIsSentOnlySoMuch() {
    maps.offer(map);
    otherLoop.pause();
    byte[] key = keyOfShard(1);
    IntStream.range(0, 10_000).forEach(_ -> router.read(key, true, 0, hearing()));
    assertThat(home.calls).isEqualTo(10_000 - 8192);

    otherLoop.resume();
    settle();
    router.read(key, true, 0, hearing());
    settle();
    assertThat(other.calls).isEqualTo(8192 + 1);
    assertThat(heard).hasSize(10_001);
  }

  @Test
  void largeValuesThatWouldPileUpOnTheWayBackAreReadAgainAtHome() {
    maps.offer(map);
    other.value = new byte[4 << 20];
    for (int round = 1; round <= 2; round++) {
      IntStream.range(0, 10).forEach(_ -> router.read(keyOfShard(1), true, 0, hearing()));
      settle();
      assertThat(home.calls).isEqualTo(8 * round);
      assertThat(heard).hasSize(10 * round);
    }
  }

  private void settle() {
    world.runFor(Duration.ofSeconds(1));
  }

  private byte[] keyOfShard(int shard) {
    return IntStream.range(0, 100)
        .mapToObj(i -> ("rider:" + i).getBytes(UTF_8))
        .filter(key -> map.partitionOf(key) % 2 == shard)
        .findFirst()
        .orElseThrow();
  }

  private <T> Outcome<T> hearing() {
    return new Outcome<>() {
      @Override
      public void succeeded(T result) {
        heard.add(result);
      }

      @Override
      public void failed(Failure failure, String reason) {
        heard.add(failure);
      }
    };
  }

  /** Answers at once. Deletes fail. */
  private static final class Counting implements Operations {
    int calls;
    byte[] value = {};

    @Override
    public void read(byte[] key, boolean withValue, long deadline, Outcome<Found> outcome) {
      calls++;
      outcome.succeeded(new Found(value, value.length, 0, -1));
    }

    @Override
    public void readWithTime(byte[] key, long deadlineNanos, Outcome<Timed> outcome) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void watch(byte[] key, boolean withValue, long deadlineNanos, Outcome<Watched> outcome) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void put(
        byte[] key, byte[] bytes, Expiry expiry, long deadline, Outcome<Boolean> outcome) {
      calls++;
      outcome.succeeded(true);
    }

    @Override
    public void delete(byte[] key, long deadline, Outcome<Boolean> outcome) {
      calls++;
      outcome.failed(Failure.UNCERTAIN, "injected");
    }

    @Override
    public void change(
        byte[] key, List<Command> commands, long deadline, Outcome<List<Answer>> outcome) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void scan(
        long cursor, int count, boolean toDelete, long deadline, Outcome<ScanPage> outcome) {
      throw new UnsupportedOperationException();
    }
  }
}
