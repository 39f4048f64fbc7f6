package io.steadytail.client;

import io.steadytail.protocol.collection.Result;
import io.steadytail.protocol.collection.Verb;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Operations on a sorted set, for {@link SteadytailClient#run}. An absent key counts as an empty
 * one.
 */
public final class SortedSets {
  /** One member and its score. */
  public record Scored(byte[] member, double score) {}

  private SortedSets() {}

  public static Op<Optional<Double>> score(byte[] member) {
    return Op.command(Verb.ZSCORE, List.of(member)).map(Results.optional(Results::score));
  }

  /** The number of members before it. */
  public static Op<Optional<Integer>> rank(byte[] member) {
    return Op.command(Verb.ZRANK, List.of(member)).map(Results.optional(Results::count));
  }

  public static Op<Integer> size() {
    return Op.command(Verb.ZCARD, List.of()).map(Results::count);
  }

  /** Like all ranges here, it includes both ends. */
  public static Op<Integer> count(double least, double most) {
    return Op.command(Verb.ZCOUNT, List.of(least, most)).map(Results::count);
  }

  /** By rank. A negative one counts from the end. */
  public static Op<List<Scored>> range(int first, int last) {
    return Op.command(Verb.ZRANGE, List.of(first, last, "withscores")).map(SortedSets::scored);
  }

  /** The same from the highest score down. */
  public static Op<List<Scored>> reversedRange(int first, int last) {
    return Op.command(Verb.ZREVRANGE, List.of(first, last, "withscores")).map(SortedSets::scored);
  }

  public static Op<List<Scored>> rangeByScore(double least, double most, int limit) {
    return Op.command(Verb.ZRANGEBYSCORE, List.of(least, most, "withscores", "limit", 0, limit))
        .map(SortedSets::scored);
  }

  /** Returns whether the member is new. */
  public static Op<Boolean> put(byte[] member, double score) {
    return Op.command(Verb.ZADD, List.of(score, member)).map(Results::any);
  }

  /** Returns how many are new. */
  public static Op<Integer> putAll(List<Scored> members) {
    return Op.command(
            Verb.ZADD,
            members.stream()
                .flatMap(each -> Stream.<Object>of(each.score(), each.member()))
                .toList())
        .map(Results::count);
  }

  /** Returns the new score. */
  public static Op<Double> increment(byte[] member, double amount) {
    return Op.command(Verb.ZINCRBY, List.of(amount, member)).map(Results::score);
  }

  /** Returns how many were there. */
  public static Op<Integer> remove(byte[]... members) {
    return Op.command(Verb.ZREM, List.of(members)).map(Results::count);
  }

  public static Op<Integer> removeByScore(double least, double most) {
    return Op.command(Verb.ZREMRANGEBYSCORE, List.of(least, most)).map(Results::count);
  }

  public static Op<List<Scored>> popLowest(int count) {
    return Op.command(Verb.ZPOPMIN, List.of(count)).map(SortedSets::scored);
  }

  public static Op<List<Scored>> popHighest(int count) {
    return Op.command(Verb.ZPOPMAX, List.of(count)).map(SortedSets::scored);
  }

  private static List<Scored> scored(Result result) {
    return Results.pairs(result, (member, score) -> new Scored(member, Results.score(score)));
  }
}
