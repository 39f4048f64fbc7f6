package io.steadytail.protocol.collection;

import io.steadytail.core.Numbering;
import io.steadytail.core.ValueType;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The commands on collections, by their Redis names. Each takes Redis's words after the key, and is
 * a pure function of those, a seed and the value.
 *
 * <p>One travels as its number, in a byte. Each feature takes numbers from its own range, so that
 * two branches never take the same: 0 to 95 for hashes, sets and sorted sets, 96 to 127 for fields
 * that expire, and 128 to 159 for lists.
 */
public enum Verb {
  HSET(0, ValueType.HASH, -4, Effect.SETS),
  HMSET(1, ValueType.HASH, -4, Effect.SETS),
  HSETNX(2, ValueType.HASH, 4, Effect.MAY_SET),
  HINCRBY(3, ValueType.HASH, 4, Effect.SETS),
  HINCRBYFLOAT(4, ValueType.HASH, 4, Effect.SETS),
  HDEL(5, ValueType.HASH, -3, Effect.REMOVES),
  HGETDEL(6, ValueType.HASH, -5, Effect.TAKES),
  HGET(7, ValueType.HASH, 3, Effect.GETS),
  HMGET(8, ValueType.HASH, -3, Effect.GETS),
  HSTRLEN(9, ValueType.HASH, 3, Effect.COUNTS),
  HEXISTS(10, ValueType.HASH, 3, Effect.COUNTS),
  HLEN(11, ValueType.HASH, 2, Effect.COUNTS),
  HGETALL(12, ValueType.HASH, 2, Effect.LISTS),
  HKEYS(13, ValueType.HASH, 2, Effect.LISTS),
  HVALS(14, ValueType.HASH, 2, Effect.LISTS),
  HRANDFIELD(15, ValueType.HASH, -2, Effect.LISTS),
  HSCAN(16, ValueType.HASH, -3, Effect.LISTS),

  SADD(17, ValueType.SET, -3, Effect.SETS),
  SREM(18, ValueType.SET, -3, Effect.REMOVES),
  SPOP(19, ValueType.SET, -2, Effect.TAKES),
  SISMEMBER(20, ValueType.SET, 3, Effect.COUNTS),
  SMISMEMBER(21, ValueType.SET, -3, Effect.GETS),
  SCARD(22, ValueType.SET, 2, Effect.COUNTS),
  SMEMBERS(23, ValueType.SET, 2, Effect.LISTS),
  SRANDMEMBER(24, ValueType.SET, -2, Effect.LISTS),
  SSCAN(25, ValueType.SET, -3, Effect.LISTS),

  ZADD(26, ValueType.SORTED_SET, -4, Effect.SETS),
  ZINCRBY(27, ValueType.SORTED_SET, 4, Effect.SETS),
  ZREM(28, ValueType.SORTED_SET, -3, Effect.REMOVES),
  ZREMRANGEBYRANK(29, ValueType.SORTED_SET, 4, Effect.TRIMS),
  ZREMRANGEBYSCORE(30, ValueType.SORTED_SET, 4, Effect.TRIMS),
  ZREMRANGEBYLEX(31, ValueType.SORTED_SET, 4, Effect.TRIMS),
  ZPOPMIN(32, ValueType.SORTED_SET, -2, Effect.TAKES),
  ZPOPMAX(33, ValueType.SORTED_SET, -2, Effect.TAKES),
  ZSCORE(34, ValueType.SORTED_SET, 3, Effect.COUNTS),
  ZMSCORE(35, ValueType.SORTED_SET, -3, Effect.GETS),
  ZCARD(36, ValueType.SORTED_SET, 2, Effect.COUNTS),
  ZRANK(37, ValueType.SORTED_SET, -3, Effect.RANKS),
  ZREVRANK(38, ValueType.SORTED_SET, -3, Effect.RANKS),
  ZCOUNT(39, ValueType.SORTED_SET, 4, Effect.RANKS),
  ZLEXCOUNT(40, ValueType.SORTED_SET, 4, Effect.RANKS),
  ZRANGE(41, ValueType.SORTED_SET, -4, Effect.LISTS),
  ZREVRANGE(42, ValueType.SORTED_SET, -4, Effect.LISTS),
  ZRANGEBYSCORE(43, ValueType.SORTED_SET, -4, Effect.LISTS),
  ZREVRANGEBYSCORE(44, ValueType.SORTED_SET, -4, Effect.LISTS),
  ZRANGEBYLEX(45, ValueType.SORTED_SET, -4, Effect.LISTS),
  ZREVRANGEBYLEX(46, ValueType.SORTED_SET, -4, Effect.LISTS),
  ZRANDMEMBER(47, ValueType.SORTED_SET, -2, Effect.LISTS),
  ZSCAN(48, ValueType.SORTED_SET, -3, Effect.LISTS),

  GEOADD(49, ValueType.SORTED_SET, -5, Effect.SETS),
  GEODIST(50, ValueType.SORTED_SET, -4, Effect.COUNTS),
  GEOPOS(51, ValueType.SORTED_SET, -2, Effect.GETS),
  GEOHASH(52, ValueType.SORTED_SET, -2, Effect.GETS),
  GEOSEARCH(53, ValueType.SORTED_SET, -7, Effect.LISTS),
  GEORADIUS(54, ValueType.SORTED_SET, -6, Effect.LISTS),
  GEORADIUS_RO(55, ValueType.SORTED_SET, -6, Effect.LISTS),
  GEORADIUSBYMEMBER(56, ValueType.SORTED_SET, -5, Effect.LISTS),
  GEORADIUSBYMEMBER_RO(57, ValueType.SORTED_SET, -5, Effect.LISTS);

  public static final String WRONG_TYPE =
      "WRONGTYPE Operation against a key holding the wrong kind of value";

  /** Enough for a {@code GEOADD} of a full set. */
  private static final int MAX_WORDS = 200_000;

  /** What a command does, as far as those who carry it care. */
  private enum Effect {
    /** Reads rows by name, and replies with a number. */
    COUNTS,
    /** Reads rows by name, and shows them. */
    GETS,
    /** Reads rows in order, and replies with a number. */
    RANKS,
    /** Reads rows in order, and shows them. */
    LISTS,
    SETS,
    MAY_SET,
    /** Removes rows by name. */
    REMOVES,
    /** Removes a range. */
    TRIMS,
    /** Removes rows, and shows them. */
    TAKES
  }

  private static final Numbering<Verb> NUMBERS = new Numbering<>(values(), Verb::number, 256);

  private final int number;
  private final ValueType type;
  private final int arity;
  private final Effect effect;

  Verb(int number, ValueType type, int arity, Effect effect) {
    this.number = number;
    this.type = type;
    this.arity = arity;
    this.effect = effect;
  }

  /** Throws an {@link IllegalArgumentException} if there is no such verb. */
  public static Verb ofNumber(int number) {
    return NUMBERS.get(number);
  }

  public int number() {
    return number;
  }

  public ValueType type() {
    return type;
  }

  public String redisName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** The number of words with the name and the key. If it is negative, at least that many. */
  public int arity() {
    return arity;
  }

  public boolean writes() {
    return mayGrow()
        || effect == Effect.REMOVES
        || effect == Effect.TRIMS
        || effect == Effect.TAKES;
  }

  public boolean mayGrow() {
    return effect == Effect.SETS || effect == Effect.MAY_SET;
  }

  public boolean usuallyChanges() {
    return effect == Effect.SETS;
  }

  /** Whether its reply may be as large as the value. */
  public boolean showsRows() {
    return effect == Effect.GETS || effect == Effect.LISTS || effect == Effect.TAKES;
  }

  /** Whether its work may grow with the value, and not only with its own words. */
  public boolean isHeavy() {
    return effect == Effect.RANKS || effect == Effect.TRIMS || showsRows();
  }

  /** Adds the pages that it is sure or likely to need. It asks for others as it runs. */
  public void addPagesOf(List<byte[]> words, int pageCount, BitSet numbers) {
    if ((this == HGETALL || this == HVALS) && pageCount <= Paging.MOST_PAGES_READ) {
      numbers.set(0, pageCount);
    }
    for (int i = 0; i < words.size(); i++) {
      if (isName(i, words.size())) {
        numbers.set(Page.numberOf(words.get(i), pageCount));
      }
    }
  }

  private boolean isName(int word, int count) {
    return switch (this) {
      case HSET, HMSET, HSETNX, HINCRBY, HINCRBYFLOAT -> word % 2 == 0;
      case ZADD, ZINCRBY -> (count - word) % 2 == 1;
      case GEOADD -> (count - word) % 3 == 1;
      case ZRANK, ZREVRANK, GEORADIUSBYMEMBER, GEORADIUSBYMEMBER_RO -> word == 0;
      case HGETDEL -> word >= 2;
      case GEODIST -> word < 2;
      default ->
          mayGrow() || effect == Effect.REMOVES || effect == Effect.GETS || effect == Effect.COUNTS;
    };
  }

  /** Throws the {@link OverLimit} that {@link #attempt} would throw whatever the key holds. */
  public void checkLimits(List<byte[]> words) {
    checkCount(words);
    if (effect == Effect.LISTS) {
      // Only these have options that can pass a limit.
      var unused = attempt(words, 0, new Table(type, null));
    }
  }

  /**
   * Runs it. The caller then commits the table or rolls it back.
   *
   * @param table null if the key holds another type
   */
  public Result run(List<byte[]> words, long seed, @Nullable Table table) {
    try {
      return attempt(words, seed, table);
    } catch (OverLimit limit) {
      return limit.problem();
    }
  }

  /** The same, but an error that Redis doesn't have is thrown, as an {@link OverLimit}. */
  public Result attempt(List<byte[]> words, long seed, @Nullable Table table) {
    checkCount(words);
    var run = new Run(this, words, seed, table);
    try {
      if (arity < 0 ? words.size() + 2 < -arity : words.size() + 2 != arity) {
        throw run.wrongCount();
      }
      if (table == null) {
        return dispatch(run);
      }
      table.work.add(Work.Step.WORD, words.size());
      Result result = dispatch(run);
      table.checkBytes();
      return result;
    } catch (Objection objection) {
      return new Result.Problem(objection.error);
    }
  }

  private static void checkCount(List<byte[]> words) {
    if (words.size() > MAX_WORDS) {
      throw new OverLimit("ERR a command's arguments are over the limit of 200,000");
    }
  }

  private Result dispatch(Run run) {
    return switch (this) {
      case HSET -> Hashes.set(run);
      case HMSET -> Hashes.setAndAgree(run);
      case HSETNX -> Hashes.setIfAbsent(run);
      case HINCRBY -> Hashes.add(run);
      case HINCRBYFLOAT -> Hashes.addDecimal(run);
      case HDEL, SREM, ZREM -> Members.remove(run);
      case HGETDEL -> Hashes.take(run);
      case HGET -> Hashes.get(run);
      case HMGET -> Hashes.getEach(run);
      case HSTRLEN -> Hashes.length(run);
      case HEXISTS, SISMEMBER -> Members.has(run);
      case HLEN, SCARD, ZCARD -> Members.size(run);
      case HGETALL -> Hashes.all(run);
      case HKEYS -> Hashes.fields(run);
      case HVALS -> Hashes.values(run);
      case HRANDFIELD, SRANDMEMBER, ZRANDMEMBER -> Members.random(run);
      case HSCAN, SSCAN, ZSCAN -> Scan.run(run);
      case SADD -> Sets.add(run);
      case SPOP -> Sets.pop(run);
      case SMISMEMBER -> Sets.hasEach(run);
      case SMEMBERS -> Sets.all(run);
      case ZADD, ZINCRBY -> SortedSets.add(run);
      case ZREMRANGEBYRANK, ZREMRANGEBYSCORE, ZREMRANGEBYLEX -> Ranges.remove(run);
      case ZPOPMIN, ZPOPMAX -> SortedSets.pop(run);
      case ZSCORE -> SortedSets.score(run);
      case ZMSCORE -> SortedSets.scores(run);
      case ZRANK, ZREVRANK -> SortedSets.rank(run);
      case ZCOUNT, ZLEXCOUNT -> Ranges.count(run);
      case ZRANGE, ZREVRANGE, ZRANGEBYSCORE, ZREVRANGEBYSCORE, ZRANGEBYLEX, ZREVRANGEBYLEX ->
          Ranges.list(run);
      case GEOADD -> Geo.add(run);
      case GEODIST -> Geo.distance(run);
      case GEOPOS -> Geo.positions(run);
      case GEOHASH -> Geo.hashes(run);
      case GEOSEARCH, GEORADIUS, GEORADIUS_RO, GEORADIUSBYMEMBER, GEORADIUSBYMEMBER_RO ->
          GeoSearch.run(run);
    };
  }
}
