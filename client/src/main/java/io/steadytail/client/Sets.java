package io.steadytail.client;

import io.steadytail.protocol.collection.Verb;
import java.util.List;
import java.util.random.RandomGenerator;

/** Operations on a set, for {@link SteadytailClient#run}. An absent key counts as an empty one. */
public final class Sets {

  private Sets() {}

  public static Op<List<byte[]>> members() {
    return Op.command(Verb.SMEMBERS, List.of()).map(Results::list);
  }

  public static Op<Boolean> contains(byte[] member) {
    return Op.command(Verb.SISMEMBER, List.of(member)).map(Results::any);
  }

  public static Op<Integer> size() {
    return Op.command(Verb.SCARD, List.of()).map(Results::count);
  }

  /** Returns how many are new. */
  public static Op<Integer> add(byte[]... members) {
    return Op.command(Verb.SADD, List.of(members)).map(Results::count);
  }

  /** Returns how many were there. */
  public static Op<Integer> remove(byte[]... members) {
    return Op.command(Verb.SREM, List.of(members)).map(Results::count);
  }

  /** Up to {@code count} different members. The choice is made anew with each call of this. */
  public static Op<List<byte[]>> sample(int count, RandomGenerator random) {
    return Op.command(Verb.SRANDMEMBER, List.of(count), random.nextLong()).map(Results::list);
  }

  /** The same, and removes them. Only one of racing callers gets each. */
  public static Op<List<byte[]>> pop(int count, RandomGenerator random) {
    return Op.command(Verb.SPOP, List.of(count), random.nextLong()).map(Results::list);
  }
}
