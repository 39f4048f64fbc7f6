package io.steadytail.client;

import io.steadytail.protocol.collection.Verb;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Operations on a hash, for {@link SteadytailClient#run}. An absent key counts as an empty one. */
public final class Hashes {
  /** One field and its value. */
  public record Field(byte[] name, byte[] value) {}

  private Hashes() {}

  public static Op<Optional<byte[]>> get(byte[] field) {
    return Op.command(Verb.HGET, List.of(field)).map(Results.optional(Results::bytes));
  }

  /** In the order in which they were added. */
  public static Op<List<Field>> getAll() {
    return Op.command(Verb.HGETALL, List.of())
        .map(
            result ->
                Results.pairs(result, (name, value) -> new Field(name, Results.bytes(value))));
  }

  public static Op<Boolean> contains(byte[] field) {
    return Op.command(Verb.HEXISTS, List.of(field)).map(Results::any);
  }

  public static Op<Integer> size() {
    return Op.command(Verb.HLEN, List.of()).map(Results::count);
  }

  /** Returns whether the field is new. */
  public static Op<Boolean> put(byte[] field, byte[] value) {
    return Op.command(Verb.HSET, List.of(field, value)).map(Results::any);
  }

  /** Returns how many are new. */
  public static Op<Integer> putAll(List<Field> fields) {
    return Op.command(
            Verb.HSET,
            fields.stream().flatMap(field -> Stream.of(field.name(), field.value())).toList())
        .map(Results::count);
  }

  /** Returns whether it did. */
  public static Op<Boolean> putIfAbsent(byte[] field, byte[] value) {
    return Op.command(Verb.HSETNX, List.of(field, value)).map(Results::any);
  }

  /** Adds to an integer in decimal digits, or to zero if absent, and returns the sum. */
  public static Op<Long> increment(byte[] field, long amount) {
    return Op.command(Verb.HINCRBY, List.of(field, amount)).map(Results::number);
  }

  /** Returns how many were there. */
  public static Op<Integer> remove(byte[]... fields) {
    return Op.command(Verb.HDEL, List.of(fields)).map(Results::count);
  }
}
