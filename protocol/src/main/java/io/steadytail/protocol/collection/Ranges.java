package io.steadytail.protocol.collection;

import java.util.Arrays;
import java.util.stream.IntStream;

/** The commands on a range of a sorted set, by rank, by score or by name. */
final class Ranges {
  private enum By {
    RANK,
    SCORE,
    NAME
  }

  /** One end of a range, which lies between two rows. */
  private interface Bound {
    int rowsBefore(Rows rows);
  }

  /** The places from {@code from}, and before {@code to}. */
  private record Span(Rows rows, int from, int to) {
    int size() {
      return Math.max(0, to - from);
    }
  }

  private Ranges() {}

  static Result count(Run run) {
    return Result.of(span(run, impliedBy(run.verb), 0, 1).size());
  }

  static Result remove(Run run) {
    Span span = span(run, impliedBy(run.verb), 0, 1);
    // All are named first, so that their pages can be read together.
    IntStream.range(span.from(), span.to())
        .mapToObj(span.rows()::name)
        .toList()
        .forEach(run.table()::remove);
    return Result.of(span.size());
  }

  static Result list(Run run) {
    return list(run, true);
  }

  static Result list(Run run, boolean mayShowScores) {
    Verb verb = run.verb;
    By by = impliedBy(verb);
    boolean reversed =
        verb == Verb.ZREVRANGE || verb == Verb.ZREVRANGEBYSCORE || verb == Verb.ZREVRANGEBYLEX;
    boolean withScores = false;
    long offset = 0;
    long limit = -1;
    for (int i = 2; i < run.count(); i++) {
      String option = run.keyword(i);
      if (mayShowScores && option.equals("withscores")) {
        withScores = true;
      } else if (option.equals("limit") && i + 2 < run.count()) {
        offset = run.integer(++i);
        limit = run.integer(++i);
      } else if (verb == Verb.ZRANGE && !reversed && option.equals("rev")) {
        reversed = true;
      } else if (verb == Verb.ZRANGE && by == By.RANK && option.equals("byscore")) {
        by = By.SCORE;
      } else if (verb == Verb.ZRANGE && by == By.RANK && option.equals("bylex")) {
        by = By.NAME;
      } else {
        throw Objection.syntax();
      }
    }
    if (limit != -1 && by == By.RANK) {
      throw new Objection(
          "ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX");
    } else if (withScores && by == By.NAME) {
      throw new Objection("ERR syntax error, WITHSCORES not supported in combination with BYLEX");
    }
    Span span = reversed && by != By.RANK ? span(run, by, 1, 0) : span(run, by, 0, 1);
    if (reversed && by == By.RANK) {
      span =
          new Span(span.rows(), span.rows().count() - span.to(), span.rows().count() - span.from());
    }
    return show(run, span, reversed, by == By.RANK ? 0 : offset, limit, withScores);
  }

  private static Result show(
      Run run, Span span, boolean reversed, long offset, long limit, boolean withScores) {
    var items = new Items(run);
    for (long nth = offset; nth >= 0 && nth < span.size() && nth - offset != limit; nth++) {
      int place = (int) (reversed ? span.to() - 1 - nth : span.from() + nth);
      items.add(Result.of(span.rows().name(place)));
      if (withScores) {
        items.add(new Result.Score(span.rows().score(place)));
      }
    }
    return items.as(withScores ? Result.Shape.PAIRS : Result.Shape.LIST);
  }

  private static By impliedBy(Verb verb) {
    return switch (verb) {
      case ZCOUNT, ZRANGEBYSCORE, ZREVRANGEBYSCORE, ZREMRANGEBYSCORE -> By.SCORE;
      case ZLEXCOUNT, ZRANGEBYLEX, ZREVRANGEBYLEX, ZREMRANGEBYLEX -> By.NAME;
      default -> By.RANK;
    };
  }

  /** Between the words at two indexes. */
  private static Span span(Run run, By by, int low, int high) {
    Bound from = bound(run, by, low, false);
    Bound to = bound(run, by, high, true);
    Rows rows = run.rows();
    return new Span(rows, from.rowsBefore(rows), to.rowsBefore(rows));
  }

  private static Bound bound(Run run, By by, int index, boolean isUpper) {
    return switch (by) {
      case RANK -> rankBound(run.integer(index), isUpper);
      case SCORE -> scoreBound(run.word(index), isUpper);
      case NAME -> nameBound(run.word(index), isUpper);
    };
  }

  private static Bound rankBound(long rank, boolean isUpper) {
    return rows -> {
      long place = rank < 0 ? rows.count() + rank : Math.min(rank, rows.count());
      return Math.clamp(isUpper ? place + 1 : place, 0, rows.count());
    };
  }

  private static Bound scoreBound(byte[] word, boolean isUpper) {
    boolean excludes = word.length > 0 && word[0] == '(';
    byte[] digits = excludes ? Arrays.copyOfRange(word, 1, word.length) : word;
    double score = digits.length == 0 ? 0 : Scores.parseBound(digits);
    if (Double.isNaN(score)) {
      throw new Objection("ERR min or max is not a float");
    }
    boolean afterEquals = excludes != isUpper;
    return rows ->
        rows.first(place -> afterEquals ? rows.score(place) > score : rows.score(place) >= score);
  }

  private static Bound nameBound(byte[] word, boolean isUpper) {
    int mark = word.length == 0 ? 0 : word[0];
    if (word.length == 1 && (mark == '-' || mark == '+')) {
      return rows -> mark == '-' ? 0 : rows.count();
    } else if (mark != '(' && mark != '[') {
      throw new Objection("ERR min or max not valid string range item");
    }
    byte[] name = Arrays.copyOfRange(word, 1, word.length);
    int least = (mark == '(') != isUpper ? 1 : 0;
    return rows -> rows.first(place -> rows.compareName(place, name) >= least);
  }
}
