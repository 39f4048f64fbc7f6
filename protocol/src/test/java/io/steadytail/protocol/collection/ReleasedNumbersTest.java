package io.steadytail.protocol.collection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.steadytail.core.Numbering;
import io.steadytail.core.ValueType;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Released clients send these numbers, and released files hold them. */
class ReleasedNumbersTest {
  private static final String VERBS_FROM_ZERO =
      """
      HSET HMSET HSETNX HINCRBY HINCRBYFLOAT HDEL HGETDEL HGET HMGET HSTRLEN HEXISTS HLEN HGETALL
      HKEYS HVALS HRANDFIELD HSCAN SADD SREM SPOP SISMEMBER SMISMEMBER SCARD SMEMBERS SRANDMEMBER
      SSCAN ZADD ZINCRBY ZREM ZREMRANGEBYRANK ZREMRANGEBYSCORE ZREMRANGEBYLEX ZPOPMIN ZPOPMAX ZSCORE
      ZMSCORE ZCARD ZRANK ZREVRANK ZCOUNT ZLEXCOUNT ZRANGE ZREVRANGE ZRANGEBYSCORE ZREVRANGEBYSCORE
      ZRANGEBYLEX ZREVRANGEBYLEX ZRANDMEMBER ZSCAN GEOADD GEODIST GEOPOS GEOHASH GEOSEARCH GEORADIUS
      GEORADIUS_RO GEORADIUSBYMEMBER GEORADIUSBYMEMBER_RO
      """;

  @Test
  void releasedVerbsKeepTheirNumbers() {
    String[] released = VERBS_FROM_ZERO.strip().split("\\s+", -1);
    assertThat(IntStream.range(0, released.length).mapToObj(Verb::ofNumber).map(Verb::name))
        .containsExactly(released);
  }

  @Test
  void releasedTypesKeepTheirNumbersInTheTopByteOfALength() {
    assertThat(IntStream.of(7, 0x1000007, 0x2000007, 0x3000007).mapToObj(ValueType::of))
        .containsExactly(ValueType.STRING, ValueType.HASH, ValueType.SET, ValueType.SORTED_SET);
    assertThat(ValueType.SORTED_SET.pack(7)).isEqualTo(0x3000007);
  }

  @Test
  void anUnknownNumberIsRefusedByName() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Verb.ofNumber(255))
        .withMessage("unknown Verb 255");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ValueType.ofNumber(-1))
        .withMessage("unknown ValueType -1");
    assertThat(ValueType.isPacked(0xF000007)).isFalse();
  }

  @Test
  void twoConstantsCannotShareANumber() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Numbering<>(ValueType.values(), type -> 1, 16))
        .withMessage("HASH can't have the number 1");
  }
}
