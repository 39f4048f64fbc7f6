package io.steadytail.sim.membership;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.overload.FullSize;
import io.steadytail.testkit.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Large collections get only the errors that a stated limit explains. See
 * journal/bugs/large-collections-get-false-errors.md.
 */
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

    assertThat(redis.call("HSET k 3 " + value)).isEqualTo(":1");
    assertThat(redis.call("HVALS k")).isEqualTo("*4" + (" $300000 " + value).repeat(4));
  }

  @Test
  void aSmallHashTakesTwoLargeFieldsAtOnce() throws Exception {
    String value = "v".repeat(600_000);
    assertThat(redis.call("HSET k small 1")).isEqualTo(":1");

    assertThat(redis.call("HSET k a " + value + " b " + value)).isEqualTo(":2");
    assertThat(redis.call("HMGET k small b")).isEqualTo("*2 $1 1 $600000 " + value);
    assertThat(redis.call("HDEL k a b")).isEqualTo(":2");
    assertThat(redis.call("HGETALL k")).isEqualTo("*2 $5 small $1 1");
  }

  /** An open bug. */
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
    assertThat(copyOfATrimmedSet(60_000, 200)).isEqualTo(":1");
    assertThat(redis.call("ZRANGE {k}2 0 -1")).isEqualTo(redis.call("ZRANGE {k}1 0 -1"));
  }

  /** An open bug. */
  @Test
  void aTrimmedCollectionOfLargeMembersCanBeCopied() throws Exception {
    String copied = copyOfATrimmedSet(40_000, 1000);

    assertThat(copied).doesNotContain("has not answered");
    KnownBug.expectFailure("1 MiB", () -> assertThat(copied).isEqualTo(":1"));
  }

  private String copyOfATrimmedSet(int members, int memberBytes) {
    for (int from = 0; from < members; from += 250) {
      String some =
          words(from, 250, i -> i + " " + "x".repeat(memberBytes - 6) + "%06d".formatted(i));
      assertThat(redis.call("ZADD {k}1 " + some)).isEqualTo(":250");
    }
    for (int left = members; left > 1000; left -= 1000) {
      assertThat(redis.call("ZREMRANGEBYRANK {k}1 0 999")).isEqualTo(":1000");
    }
    assertThat(redis.call("ZCARD {k}1")).isEqualTo(":1000");
    return redis.call("COPY {k}1 {k}2");
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "9, false", "9, true"})
  void aTransactionReadsFieldsOfALargeHashAndItsLife(int fields, boolean isWatched) {
    fillHash(1200, 1000);
    assertThat(redis.call("HSET k name Ada")).isEqualTo(":1");
    assertThat(redis.call("EXPIRE k 5000")).isEqualTo(":1");
    List<String> reads = new ArrayList<>(List.of("TTL k", "TYPE k", "SCARD k"));
    reads.addAll(Collections.nCopies(fields, "HGET k name"));
    reads.addAll(List.of("EXISTS k", "HLEN k"));
    if (isWatched) {
      assertThat(redis.call("WATCH k")).isEqualTo("+OK");
    }

    assertThat(redis.transact(reads))
        .matches(
            "\\*%d :(4999|5000) \\+hash -WRONGTYPE [^$]*(\\$3 Ada ){%d}:1 :1201"
                .formatted(fields + 5, fields));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9})
  void aWatchedReadOfALargeHashIsAbortedByAWrite(int fields) {
    fillHash(1200, 1000);
    assertThat(redis.call("WATCH k")).isEqualTo("+OK");
    assertThat(new RedisCaller(centre).call("HSET k new 1")).isEqualTo(":1");

    assertThat(redis.transact(Collections.nCopies(fields, "HGET k f1"))).isEqualTo("*-1");
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 1200})
  void aWatchedReadOfALargeHashEndsNoOtherWatch(int fields) {
    fillHash(fields, 1000);
    var reader = new RedisCaller(centre);
    assertThat(List.of(redis.call("WATCH k"), reader.call("WATCH k"))).containsOnly("+OK");
    assertThat(reader.transact(List.of("HSTRLEN k f1"))).isEqualTo("*1 :1000");

    assertThat(redis.transact(List.of("HSET k new 1"))).isEqualTo("*1 :1");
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
    assertThat(redis.reply()).isEqualTo(":5");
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
