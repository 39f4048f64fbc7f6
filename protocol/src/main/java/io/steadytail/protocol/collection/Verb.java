package io.steadytail.protocol.collection;

import io.steadytail.core.ValueType;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The commands on collections, by their Redis names. Each takes Redis's words after the key, and is
 * a pure function of those, a seed and the value. One travels as its place here, so new ones go
 * last.
 */
public enum Verb {
  HSET(ValueType.HASH, -4, Effect.SETS),
  HMSET(ValueType.HASH, -4, Effect.SETS),
  HSETNX(ValueType.HASH, 4, Effect.MAY_SET),
  HINCRBY(ValueType.HASH, 4, Effect.SETS),
  HINCRBYFLOAT(ValueType.HASH, 4, Effect.SETS),
  HDEL(ValueType.HASH, -3, Effect.REMOVES),
  HGETDEL(ValueType.HASH, -5, Effect.TAKES),
  HGET(ValueType.HASH, 3, Effect.GETS),
  HMGET(ValueType.HASH, -3, Effect.GETS),
  HSTRLEN(ValueType.HASH, 3, Effect.COUNTS),
  HEXISTS(ValueType.HASH, 3, Effect.COUNTS),
  HLEN(ValueType.HASH, 2, Effect.COUNTS),
  HGETALL(ValueType.HASH, 2, Effect.LISTS),
  HKEYS(ValueType.HASH, 2, Effect.LISTS),
  HVALS(ValueType.HASH, 2, Effect.LISTS),
  HRANDFIELD(ValueType.HASH, -2, Effect.LISTS),
  HSCAN(ValueType.HASH, -3, Effect.LISTS),

  SADD(ValueType.SET, -3, Effect.SETS),
  SREM(ValueType.SET, -3, Effect.REMOVES),
  SPOP(ValueType.SET, -2, Effect.TAKES),
  SISMEMBER(ValueType.SET, 3, Effect.COUNTS),
  SMISMEMBER(ValueType.SET, -3, Effect.GETS),
  SCARD(ValueType.SET, 2, Effect.COUNTS),
  SMEMBERS(ValueType.SET, 2, Effect.LISTS),
  SRANDMEMBER(ValueType.SET, -2, Effect.LISTS),
  SSCAN(ValueType.SET, -3, Effect.LISTS),

  ZADD(ValueType.SORTED_SET, -4, Effect.SETS),
  ZINCRBY(ValueType.SORTED_SET, 4, Effect.SETS),
  ZREM(ValueType.SORTED_SET, -3, Effect.REMOVES),
  ZREMRANGEBYRANK(ValueType.SORTED_SET, 4, Effect.TRIMS),
  ZREMRANGEBYSCORE(ValueType.SORTED_SET, 4, Effect.TRIMS),
  ZREMRANGEBYLEX(ValueType.SORTED_SET, 4, Effect.TRIMS),
  ZPOPMIN(ValueType.SORTED_SET, -2, Effect.TAKES),
  ZPOPMAX(ValueType.SORTED_SET, -2, Effect.TAKES),
  ZSCORE(ValueType.SORTED_SET, 3, Effect.COUNTS),
  ZMSCORE(ValueType.SORTED_SET, -3, Effect.GETS),
  ZCARD(ValueType.SORTED_SET, 2, Effect.COUNTS),
  ZRANK(ValueType.SORTED_SET, -3, Effect.RANKS),
  ZREVRANK(ValueType.SORTED_SET, -3, Effect.RANKS),
  ZCOUNT(ValueType.SORTED_SET, 4, Effect.RANKS),
  ZLEXCOUNT(ValueType.SORTED_SET, 4, Effect.RANKS),
  ZRANGE(ValueType.SORTED_SET, -4, Effect.LISTS),
  ZREVRANGE(ValueType.SORTED_SET, -4, Effect.LISTS),
  ZRANGEBYSCORE(ValueType.SORTED_SET, -4, Effect.LISTS),
  ZREVRANGEBYSCORE(ValueType.SORTED_SET, -4, Effect.LISTS),
  ZRANGEBYLEX(ValueType.SORTED_SET, -4, Effect.LISTS),
  ZREVRANGEBYLEX(ValueType.SORTED_SET, -4, Effect.LISTS),
  ZRANDMEMBER(ValueType.SORTED_SET, -2, Effect.LISTS),
  ZSCAN(ValueType.SORTED_SET, -3, Effect.LISTS),

  GEOADD(ValueType.SORTED_SET, -5, Effect.SETS),
  GEODIST(ValueType.SORTED_SET, -4, Effect.COUNTS),
  GEOPOS(ValueType.SORTED_SET, -2, Effect.GETS),
  GEOHASH(ValueType.SORTED_SET, -2, Effect.GETS),
  GEOSEARCH(ValueType.SORTED_SET, -7, Effect.LISTS),
  GEORADIUS(ValueType.SORTED_SET, -6, Effect.LISTS),
  GEORADIUS_RO(ValueType.SORTED_SET, -6, Effect.LISTS),
  GEORADIUSBYMEMBER(ValueType.SORTED_SET, -5, Effect.LISTS),
  GEORADIUSBYMEMBER_RO(ValueType.SORTED_SET, -5, Effect.LISTS);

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

  private final ValueType type;
  private final int arity;
  private final Effect effect;

  Verb(ValueType type, int arity, Effect effect) {
    this.type = type;
    this.arity = arity;
    this.effect = effect;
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
      case HSCAN, SSCAN, ZSCAN -> Members.scan(run);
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
