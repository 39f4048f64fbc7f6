package io.steadytail.protocol.collection;

import io.steadytail.core.ValueType;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The commands that are alike for hashes, sets and sorted sets. */
final class Members {
  private static final Pattern CURSOR = Pattern.compile("\\+?\\d{1,20}");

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
    Rows rows = run.rows();
    var items = new Items(run);
    for (int place = 0; place < rows.count; place++) {
      items.add(Result.of(rows.name(place)));
    }
    return items.as(shape);
  }

  /** A negative count allows repeats. */
  static Result random(Run run) {
    RandomGenerator random = run.random();
    if (run.count() == 0) {
      Rows rows = run.rows();
      return rows.count == 0 ? Result.NIL : Result.of(rows.name(random.nextInt(rows.count)));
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
        count >= 0 || rows.count == 0
            ? sample(rows.count, Math.abs(count), random)
            : IntStream.generate(() -> random.nextInt(rows.count)).limit(-count);
    places.forEach(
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

  /**
   * Every page would read the whole value, so the first has it all, as Redis does for small ones.
   */
  static Result scan(Run run) {
    if (!CURSOR.matcher(run.quoted(0)).matches()
        || new BigInteger(run.quoted(0)).bitLength() > Long.SIZE) {
      throw new Objection("ERR invalid cursor");
    }
    Rows rows = run.rows();
    ValueType type = run.verb.type();
    int pattern = 0;
    boolean paired = type != ValueType.SET;
    for (int i = 1; i < run.count() && rows.count > 0; i++) {
      String option = run.keyword(i);
      boolean hasOperand = i + 1 < run.count();
      if (option.equals("match") && hasOperand) {
        pattern = ++i;
      } else if (option.equals("count") && hasOperand && run.integer(i + 1) > 0) {
        i++;
      } else if (option.equals("novalues") && type != ValueType.HASH) {
        throw new Objection("ERR NOVALUES option can only be used in HSCAN");
      } else if (option.equals("noscores") && type != ValueType.SORTED_SET) {
        throw new Objection("ERR NOSCORES option can only be used in ZSCAN");
      } else if (option.equals("novalues") || option.equals("noscores")) {
        paired = false;
      } else {
        throw Objection.syntax();
      }
    }
    Predicate<byte[]> wanted = pattern == 0 ? name -> true : globOf(run, run.word(pattern));
    var items = new Items(run);
    for (int place = 0; place < rows.count; place++) {
      byte[] name = rows.name(place);
      if (wanted.test(name)) {
        items.add(Result.of(name));
        if (paired) {
          items.add(
              type == ValueType.HASH
                  ? Result.of(rows.payload(place))
                  : Result.of(Scores.text(rows.score(place))));
        }
      }
    }
    return Result.list(Result.of("0"), items.as(Result.Shape.LIST));
  }

  private static Glob globOf(Run run, byte[] pattern) {
    if (pattern.length > Glob.MAX_BYTES) {
      throw new OverLimit(Glob.TOO_LONG);
    }
    // Filling the pattern's tables takes a step for each of its bytes and each value of a byte.
    run.work().add(Work.Step.BYTE, 256L * pattern.length);
    run.work().add(Work.Step.ITEM, run.table().size());
    run.work().add(Work.Step.BYTE, (pattern.length / 64 + 1L) * run.table().valueBytes());
    return new Glob(pattern);
  }
}
