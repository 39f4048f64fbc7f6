package io.steadytail.protocol.collection;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The commands on a sorted set's members. {@link Ranges} has the rest. */
final class SortedSets {
  private static final Set<String> OPTIONS = Set.of("nx", "xx", "gt", "lt", "ch", "incr");

  private SortedSets() {}

  static Result add(Run run) {
    Set<String> options = new HashSet<>();
    int first = 0;
    while (OPTIONS.contains(run.keyword(first))) {
      options.add(run.keyword(first++));
    }
    boolean increments = run.verb == Verb.ZINCRBY || options.contains("incr");
    int words = run.count() - first;
    if (words == 0 || words % 2 != 0) {
      throw Objection.syntax();
    } else if (options.contains("nx") && options.contains("xx")) {
      throw new Objection("ERR XX and NX options at the same time are not compatible");
    } else if (Stream.of("nx", "gt", "lt").filter(options::contains).count() > 1) {
      throw new Objection("ERR GT, LT, and/or NX options at the same time are not compatible");
    } else if (increments && words > 2) {
      throw new Objection("ERR INCR option supports a single increment-element pair");
    }
    List<Scored> members = new ArrayList<>();
    for (int i = first; i < run.count(); i += 2) {
      members.add(new Scored(run.word(i + 1), run.number(i, Run.NOT_A_FLOAT)));
    }
    return increments
        ? increment(run.table(), members.getFirst(), options)
        : put(run.table(), members, options);
  }

  record Scored(byte[] name, double score) {}

  static Result put(Table table, List<Scored> members, Set<String> options) {
    int counted = 0;
    for (Scored member : members) {
      Double old = scoreOf(table, member.name());
      if (allows(options, old, member.score()) && store(table, member, old)) {
        counted += old == null || options.contains("ch") ? 1 : 0;
      }
    }
    return Result.of(counted);
  }

  private static Result increment(Table table, Scored amount, Set<String> options) {
    Double old = scoreOf(table, amount.name());
    double sum = old == null ? amount.score() : old + amount.score();
    if (Double.isNaN(sum) && !options.contains("nx")) {
      throw new Objection("ERR resulting score is not a number (NaN)");
    } else if (!allows(options, old, sum)) {
      return Result.NIL;
    }
    store(table, new Scored(amount.name(), sum), old);
    return new Result.Score(sum);
  }

  private static boolean allows(Set<String> options, @Nullable Double old, double score) {
    if (old == null) {
      return !options.contains("xx");
    }
    return !options.contains("nx")
        && (score > old || !options.contains("gt"))
        && (score < old || !options.contains("lt"));
  }

  /** Returns whether that is a change. */
  private static boolean store(Table table, Scored member, @Nullable Double old) {
    boolean changes = old == null || old != member.score();
    if (changes) {
      table.put(member.name(), Scores.payloadOf(member.score()));
    }
    return changes;
  }

  static @Nullable Double scoreOf(Table table, byte[] member) {
    byte[] payload = table.get(member);
    return payload == null ? null : Scores.ofPayload(payload);
  }

  static Result score(Run run) {
    return scoreOrNil(run.table(), run.word(0));
  }

  static Result scores(Run run) {
    return Members.each(run, 0, SortedSets::scoreOrNil);
  }

  private static Result scoreOrNil(Table table, byte[] member) {
    Double score = scoreOf(table, member);
    return score == null ? Result.NIL : new Result.Score(score);
  }

  static Result rank(Run run) {
    if (run.count() > 2) {
      throw run.wrongCount();
    }
    boolean withScore = run.endsWith(1, "withscore");
    Rows rows = run.rows();
    int place = rows.find(run.word(0));
    if (place < 0) {
      return withScore ? Result.NO_LIST : Result.NIL;
    }
    Result rank = Result.of(run.verb == Verb.ZRANK ? place : rows.count() - 1 - place);
    return withScore ? Result.list(rank, new Result.Score(rows.score(place))) : rank;
  }

  static Result pop(Run run) {
    if (run.count() > 1) {
      throw Objection.syntax();
    }
    long count = run.count() == 0 ? 1 : run.notNegative(0);
    Rows rows = run.rows();
    var items = new Items(run);
    List<byte[]> members = new ArrayList<>();
    for (int nth = 0; nth < (int) Math.min(count, rows.count()); nth++) {
      int place = run.verb == Verb.ZPOPMIN ? nth : rows.count() - 1 - nth;
      byte[] member = rows.name(place);
      items.add(Result.of(member));
      items.add(new Result.Score(rows.score(place)));
      members.add(member);
    }
    members.forEach(run.table()::remove);
    return items.as(run.count() == 0 ? Result.Shape.LIST : Result.Shape.PAIRS);
  }
}
