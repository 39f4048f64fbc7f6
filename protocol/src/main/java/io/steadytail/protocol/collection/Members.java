package io.steadytail.protocol.collection;

import io.steadytail.core.ValueType;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The commands that are alike for hashes, sets and sorted sets. */
final class Members {
  private Members() {}

  static Result size(Run run) {
    return Result.of(run.table().size());
  }

  static Result has(Run run) {
    return Result.of(run.table().has(run.word(0)));
  }

  static Result remove(Run run) {
    int removed = 0;
    for (byte[] name : run.wordsFrom(0)) {
      removed += run.table().remove(name) ? 1 : 0;
    }
    return Result.of(removed);
  }

  /** One item for each of the words from an index on. */
  static Result each(Run run, int from, BiFunction<Table, byte[], Result> item) {
    Table table = run.table();
    var items = new Items(run);
    run.wordsFrom(from).forEach(name -> items.add(item.apply(table, name)));
    return items.as(Result.Shape.LIST);
  }

  static Result names(Run run, Result.Shape shape) {
    var items = Items.ofEveryRow(run);
    Rows rows = run.rows();
    for (int place = 0; place < rows.count(); place++) {
      items.add(Result.of(rows.name(place)));
    }
    return items.as(shape);
  }

  /** A negative count allows repeats. */
  static Result random(Run run) {
    RandomGenerator random = run.random();
    if (run.count() == 0) {
      Rows rows = run.rows();
      return rows.count() == 0 ? Result.NIL : Result.of(rows.name(random.nextInt(rows.count())));
    }
    ValueType type = run.verb.type();
    if (type == ValueType.SET && run.count() > 1) {
      throw Objection.syntax();
    }
    long count = run.integer(0);
    if (count == Long.MIN_VALUE) {
      throw new Objection(
          "ERR value is out of range, value must between "
              + -Long.MAX_VALUE
              + " and "
              + Long.MAX_VALUE);
    }
    boolean paired = run.endsWith(1, type == ValueType.HASH ? "withvalues" : "withscores");
    if (paired && Math.abs(count) > Long.MAX_VALUE / 2) {
      throw new Objection("ERR value is out of range");
    }
    Rows rows = run.rows();
    var items = new Items(run);
    IntStream places =
        count >= 0 || rows.count() == 0
            ? sample(rows.count(), Math.abs(count), random)
            : IntStream.generate(() -> random.nextInt(rows.count())).limit(-count);
    int[] chosen = places.limit(Items.MAX_ITEMS + 1).toArray();
    if (paired && type == ValueType.HASH) {
      Arrays.stream(chosen).forEach(rows::name); // So that their pages are read together.
    }
    Arrays.stream(chosen)
        .forEach(
            place -> {
              items.add(Result.of(rows.name(place)));
              if (paired) {
                items.add(
                    type == ValueType.HASH
                        ? Result.of(rows.payload(place))
                        : new Result.Score(rows.score(place)));
              }
            });
    return items.as(paired ? Result.Shape.PAIRS : Result.Shape.LIST);
  }

  /** Up to {@code count} different places, each as likely as any, by Floyd's algorithm. */
  static IntStream sample(int size, long count, RandomGenerator random) {
    var chosen = new BitSet();
    for (int last = size - (int) Math.min(size, count); last < size; last++) {
      int place = random.nextInt(last + 1);
      chosen.set(chosen.get(place) ? last : place);
    }
    return chosen.stream();
  }
}
