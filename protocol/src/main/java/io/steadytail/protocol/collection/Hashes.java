package io.steadytail.protocol.collection;

import io.steadytail.protocol.change.Numbers;
import java.math.BigDecimal;

/** The commands that only hashes have. */
final class Hashes {
  private Hashes() {}

  static Result set(Run run) {
    if (run.count() % 2 != 0) {
      throw run.wrongCount();
    }
    int added = 0;
    for (int i = 0; i < run.count(); i += 2) {
      added += run.table().put(run.word(i), run.word(i + 1)) ? 1 : 0;
    }
    return Result.of(added);
  }

  static Result setAndAgree(Run run) {
    set(run);
    return Result.OK;
  }

  static Result setIfAbsent(Run run) {
    return Result.of(!run.table().has(run.word(0)) && run.table().put(run.word(0), run.word(1)));
  }

  static Result add(Run run) {
    long amount = run.integer(1);
    Long old = Numbers.integer(digitsOf(run));
    if (old == null) {
      throw new Objection("ERR hash value is not an integer");
    }
    try {
      long sum = Math.addExact(old, amount);
      run.table().put(run.word(0), Numbers.bytes(sum));
      return Result.of(sum);
    } catch (ArithmeticException e) {
      throw new Objection("ERR increment or decrement would overflow");
    }
  }

  static Result addDecimal(Run run) {
    BigDecimal amount = Numbers.decimal(run.word(1));
    if (amount == null) {
      throw new Objection(
          Numbers.isInfinite(run.word(1)) ? "ERR value is NaN or Infinity" : Run.NOT_A_FLOAT);
    }
    byte[] digits = digitsOf(run);
    BigDecimal old = Numbers.decimal(digits);
    if (old == null && !Numbers.isInfinite(digits)) {
      throw new Objection("ERR hash value is not a float");
    } else if (old == null || !Numbers.isInRange(old.add(amount))) {
      throw new Objection("ERR increment would produce NaN or Infinity");
    }
    byte[] sum = Numbers.bytes(old.add(amount));
    run.table().put(run.word(0), sum);
    return Result.of(sum);
  }

  /** An absent field counts as zero. One too long to be a number is not even copied. */
  private static byte[] digitsOf(Run run) {
    if (run.table().payloadBytes(run.word(0)) > Numbers.MAX_BYTES) {
      return new byte[0];
    }
    byte[] held = run.table().get(run.word(0));
    return held == null ? Numbers.bytes(0) : held;
  }

  static Result take(Run run) {
    if (run.integer(1) != run.count() - 2) {
      throw new Objection(
          "ERR numfields should be greater than 0 and match the provided number of fields");
    }
    return Members.each(
        run,
        2,
        (table, field) -> {
          Result value = Result.of(table.get(field));
          table.remove(field);
          return value;
        });
  }

  static Result get(Run run) {
    return Result.of(run.table().get(run.word(0)));
  }

  static Result getEach(Run run) {
    return Members.each(run, 0, (table, field) -> Result.of(table.get(field)));
  }

  static Result length(Run run) {
    return Result.of(Math.max(0, run.table().payloadBytes(run.word(0))));
  }

  static Result all(Run run) {
    var items = Items.ofEveryRow(run);
    Rows rows = run.rows();
    for (int place = 0; place < rows.count(); place++) {
      items.add(Result.of(rows.name(place)));
      items.add(Result.of(rows.payload(place)));
    }
    return items.as(Result.Shape.MAP);
  }

  static Result fields(Run run) {
    return Members.names(run, Result.Shape.LIST);
  }

  static Result values(Run run) {
    var items = Items.ofEveryRow(run);
    Rows rows = run.rows();
    for (int place = 0; place < rows.count(); place++) {
      items.add(Result.of(rows.payload(place)));
    }
    return items.as(Result.Shape.LIST);
  }
}
