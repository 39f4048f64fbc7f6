package io.steadytail.protocol.collection;

import io.steadytail.core.Numbering;
import java.util.List;
import java.util.Locale;

/**
 * The commands on several keys, by their Redis names. Each takes its keys in Redis's order, with a
 * destination first, and apart from them the other words.
 */
public enum KeysVerb {
  MGET(0, false),
  EXISTS(1, false),
  /** Its words are the values. */
  MSET(2, true),
  MSETNX(3, true),
  DEL(4, true),
  RENAME(5, true),
  RENAMENX(6, true),
  /** Any word stands for {@code REPLACE}. */
  COPY(7, true),

  SMOVE(8, true),
  SINTER(9, false),
  SUNION(10, false),
  SDIFF(11, false),
  SINTERCARD(12, false),
  SINTERSTORE(13, true),
  SUNIONSTORE(14, true),
  SDIFFSTORE(15, true),

  ZINTER(16, false),
  ZUNION(17, false),
  ZDIFF(18, false),
  ZINTERCARD(19, false),
  ZINTERSTORE(20, true),
  ZUNIONSTORE(21, true),
  ZDIFFSTORE(22, true),
  ZRANGESTORE(23, true),
  /** Its words are {@code min} or {@code max}, and the count. */
  ZMPOP(24, true),

  GEOSEARCHSTORE(25, true),
  GEORADIUS(26, true),
  GEORADIUSBYMEMBER(27, true);

  private static final Numbering<KeysVerb> NUMBERS =
      new Numbering<>(values(), KeysVerb::number, 256);

  private final int number;
  private final boolean writes;

  KeysVerb(int number, boolean writes) {
    this.number = number;
    this.writes = writes;
  }

  /** Throws an {@link IllegalArgumentException} if there is no such verb. */
  public static KeysVerb ofNumber(int number) {
    return NUMBERS.get(number);
  }

  public int number() {
    return number;
  }

  public String redisName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public boolean writes() {
    return writes;
  }

  public boolean mayGrow() {
    return writes && this != DEL && this != ZMPOP;
  }

  /** Whether it replaces each of its keys, and needs none of their values. */
  public boolean overwrites() {
    return this == MSET || this == DEL;
  }

  public boolean readsValues() {
    return !overwrites() && this != EXISTS && this != MSETNX;
  }

  /** One that replies with a problem has changed nothing, and so has one that is over a limit. */
  public Result run(Operands keys, List<byte[]> words) {
    try {
      return switch (this) {
        case MGET -> WholeKeys.get(keys);
        case EXISTS -> Result.of(WholeKeys.count(keys));
        case MSET -> WholeKeys.set(keys, words);
        case MSETNX -> WholeKeys.setIfAbsent(keys, words);
        case DEL -> WholeKeys.delete(keys);
        case RENAME, RENAMENX -> WholeKeys.rename(keys, this == RENAME);
        case COPY -> WholeKeys.copy(keys, !words.isEmpty());
        case SMOVE -> Transfers.move(keys, words);
        case ZMPOP -> Transfers.pop(keys, words);
        case ZRANGESTORE -> Transfers.storeRange(keys, words);
        case GEOSEARCHSTORE -> Transfers.storeSearch(Verb.GEOSEARCH, keys, words);
        case GEORADIUS -> Transfers.storeSearch(Verb.GEORADIUS, keys, words);
        case GEORADIUSBYMEMBER -> Transfers.storeSearch(Verb.GEORADIUSBYMEMBER, keys, words);
        case SINTER,
            SUNION,
            SDIFF,
            SINTERCARD,
            SINTERSTORE,
            SUNIONSTORE,
            SDIFFSTORE,
            ZINTER,
            ZUNION,
            ZDIFF,
            ZINTERCARD,
            ZINTERSTORE,
            ZUNIONSTORE,
            ZDIFFSTORE ->
            new Combination(this, keys, words).run();
      };
    } catch (Objection objection) {
      return new Result.Problem(objection.error);
    }
  }
}
