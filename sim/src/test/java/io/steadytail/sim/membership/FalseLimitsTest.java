package io.steadytail.sim.membership;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.overload.FullSize;
import io.steadytail.testkit.KnownBug;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Open bugs: see journal/bugs/large-collections-get-false-errors.md. */
class FalseLimitsTest {
  private static final String OVER_THE_LIMIT = "over the limit on work";

  private final Datacentre centre = new Datacentre(1, ClusterSettings.defaults().withPartitions(1));
  private RedisCaller redis;

  @BeforeEach
  void found() {
    List<Machine> founders = centre.build(3);
    founders.forEach(machine -> machine.engine = FullSize.engine());
    centre.found(founders);
    redis = new RedisCaller(centre);
  }

  @Test
  void aHashOfThreeLargeFieldsTakesAFourth() throws Exception {
    String value = "v".repeat(300_000);
    for (int field = 0; field < 3; field++) {
      assertThat(redis.call("HSET k " + field + " " + value)).isEqualTo(":1");
    }

    String fourth = redis.call("HSET k 3 " + value);

    KnownBug.expectFailure("holds at most 1 MiB", () -> assertThat(fourth).isEqualTo(":1"));
  }

  @Test
  void aHashOfLargeFieldsTakesAnyName() throws Exception {
    fillHash(10, 300);
    String value = "v".repeat(1_000_000);

    List<String> replies =
        IntStream.range(0, 20).mapToObj(i -> redis.call("HSET k " + i + " " + value)).toList();

    assertThat(replies.subList(0, 2)).containsOnly(":1");
    KnownBug.expectFailure(OVER_THE_LIMIT, () -> assertThat(replies).containsOnly(":1"));
  }

  @Test
  void aTrimmedCollectionCanBeCopied() throws Exception {
    int members = 60_000;
    for (int from = 0; from < members; from += 1000) {
      String some = words(from, 1000, i -> i + " " + "%0200d".formatted(i));
      assertThat(redis.call("ZADD {k}1 " + some)).isEqualTo(":1000");
    }
    for (int left = members; left > 1000; left -= 1000) {
      assertThat(redis.call("ZREMRANGEBYRANK {k}1 0 999")).isEqualTo(":1000");
    }
    assertThat(redis.call("ZCARD {k}1")).isEqualTo(":1000");

    String copied = redis.call("COPY {k}1 {k}2");

    assertThat(copied).doesNotContain("has not answered");
    KnownBug.expectFailure("1 MiB", () -> assertThat(copied).isEqualTo(":1"));
  }

  @Test
  void aTransactionReadsAFieldOfALargeHashAndItsLife() throws Exception {
    fillHash(1200, 1000);
    assertThat(redis.transact(List.of("HSTRLEN k f1", "HLEN k"))).isEqualTo("*2 :1000 :1200");

    String reply = redis.transact(List.of("HSTRLEN k f1", "TTL k"));

    KnownBug.expectFailure(
        "needs the whole collection", () -> assertThat(reply).isEqualTo("*2 :1000 :-1"));
  }

  @Test
  void aTransactionReadsNineFieldsOfALargeHash() throws Exception {
    fillHash(1200, 1000);
    assertThat(redis.transact(Collections.nCopies(8, "HGET k f1"))).startsWith("*8 $1000");

    String reply = redis.transact(Collections.nCopies(9, "HGET k f1"));

    KnownBug.expectFailure("EXECABORT", () -> assertThat(reply).startsWith("*9 $1000"));
  }

  @Test
  void aWatchedReadOfALargeHashEndsNoOtherWatch() throws Exception {
    fillHash(400, 1000);
    var reader = new RedisCaller(centre);
    assertThat(List.of(redis.call("WATCH k"), reader.call("WATCH k"))).containsOnly("+OK");
    assertThat(reader.transact(List.of("HSTRLEN k f1"))).isEqualTo("*1 :1000");

    String reply = redis.transact(List.of("HSET k new 1"));

    KnownBug.expectFailure("*-1", () -> assertThat(reply).isEqualTo("*1 :1"));
  }

  @Test
  void aSmallWriteIsNotFailedByAnothersOversizedOne() throws Exception {
    fillHash(30_000, 500);
    List<RedisCaller> callers = List.of(new RedisCaller(centre), new RedisCaller(centre), redis);
    callers.forEach(each -> assertThat(each.call("HINCRBY k count 1")).startsWith(":"));

    // The second and third arrive while the first is undecided, and so share a batch.
    centre.network.addFilter(
        (_, _, message, release) -> {
          if (message instanceof PeerMessage.ToChain) {
            centre.world.schedule(10_000_000, release);
          }
          return !(message instanceof PeerMessage.ToChain);
        });
    callers.get(0).send("HINCRBY k count 1");
    centre.world.runFor(Duration.ofMillis(1));
    callers.get(1).send("HDEL k " + words(0, 30_000, i -> "f" + i));
    redis.send("HINCRBY k count 1");

    assertThat(callers.get(0).reply()).startsWith(":");
    assertThat(callers.get(1).reply()).contains(OVER_THE_LIMIT);
    String reply = redis.reply();
    KnownBug.expectFailure(OVER_THE_LIMIT, () -> assertThat(reply).startsWith(":"));
  }

  private void fillHash(int fields, int valueBytes) {
    String value = "v".repeat(valueBytes);
    int atOnce = Math.min(fields, 400);
    for (int from = 0; from < fields; from += atOnce) {
      assertThat(redis.call("HSET k " + words(from, atOnce, i -> "f" + i + " " + value)))
          .isEqualTo(":" + atOnce);
    }
  }

  private static String words(int from, int count, IntFunction<String> word) {
    return IntStream.range(from, from + count).mapToObj(word).collect(joining(" "));
  }
}
