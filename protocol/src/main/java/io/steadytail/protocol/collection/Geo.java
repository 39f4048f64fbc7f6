package io.steadytail.protocol.collection;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The commands that take a sorted set's scores for places. {@link GeoSearch} has the searches. */
final class Geo {
  private static final Set<String> OPTIONS = Set.of("nx", "xx", "ch");

  private Geo() {}

  static Result add(Run run) {
    Set<String> options = new HashSet<>();
    int first = 0;
    while (OPTIONS.contains(run.keyword(first))) {
      options.add(run.keyword(first++));
    }
    int words = run.count() - first;
    if (words == 0 || words % 3 != 0 || (options.contains("nx") && options.contains("xx"))) {
      throw Objection.syntax();
    }
    List<SortedSets.Scored> members = new ArrayList<>();
    for (int i = first; i < run.count(); i += 3) {
      members.add(new SortedSets.Scored(run.word(i + 2), Point.parse(run, i).score()));
    }
    return SortedSets.put(run.table(), members, options);
  }

  static Result distance(Run run) {
    if (run.count() > 3) {
      throw Objection.syntax();
    }
    double unit = run.count() == 3 ? metersPerUnit(run, 2) : 1;
    Point from = pointOf(run.table(), run.word(0));
    Point to = pointOf(run.table(), run.word(1));
    return from == null || to == null
        ? Result.NIL
        : Result.of(Scores.distance(from.metersTo(to) / unit));
  }

  static Result positions(Run run) {
    return Members.each(
        run,
        0,
        (table, member) -> {
          Point point = pointOf(table, member);
          return point == null ? Result.NO_LIST : show(point);
        });
  }

  static Result hashes(Run run) {
    return Members.each(
        run,
        0,
        (table, member) -> {
          Point point = pointOf(table, member);
          return point == null ? Result.NIL : Result.of(point.geohash());
        });
  }

  static Result show(Point point) {
    return Result.list(new Result.Degrees(point.longitude()), new Result.Degrees(point.latitude()));
  }

  static @Nullable Point pointOf(Table table, byte[] member) {
    Double score = SortedSets.scoreOf(table, member);
    return score == null ? null : Point.ofScore(score);
  }

  static double metersPerUnit(Run run, int index) {
    return switch (run.keyword(index)) {
      case "m" -> 1;
      case "km" -> 1000;
      case "ft" -> 0.3048;
      case "mi" -> 1609.34;
      default -> throw new Objection("ERR unsupported unit provided. please use M, KM, FT, MI");
    };
  }
}
