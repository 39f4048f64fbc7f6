package io.steadytail.client;

import io.steadytail.protocol.collection.Result;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Turns the results of commands on collections into Java's types. */
final class Results {
  private Results() {}

  static long number(Result result) {
    return ((Result.Int) result).value();
  }

  static int count(Result result) {
    return Math.toIntExact(number(result));
  }

  static boolean any(Result result) {
    return number(result) > 0;
  }

  static double score(Result result) {
    return ((Result.Score) result).value();
  }

  static byte[] bytes(Result result) {
    return ((Result.Bytes) result).value();
  }

  static List<Result> items(Result result) {
    return ((Result.Many) result).items();
  }

  static List<byte[]> list(Result result) {
    return items(result).stream().map(Results::bytes).toList();
  }

  static <T> Function<Result, Optional<T>> optional(Function<Result, T> present) {
    return result ->
        result instanceof Result.Word ? Optional.empty() : Optional.of(present.apply(result));
  }

  static <T> List<T> pairs(Result result, BiFunction<byte[], Result, T> pair) {
    List<Result> items = items(result);
    return IntStream.range(0, items.size() / 2)
        .mapToObj(i -> pair.apply(bytes(items.get(2 * i)), items.get(2 * i + 1)))
        .toList();
  }
}
