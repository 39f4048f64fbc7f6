package io.steadytail.protocol.collection;

import io.steadytail.core.ValueType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One union, intersection or difference. Where scores count, a plain set's members have 1. */
@SuppressWarnings("ByteBufferBackingArray") // Each wraps a whole member.
final class Combination {
  private static final byte[] NO_PAYLOAD = {};

  private enum Aggregate {
    SUM,
    MIN,
    MAX
  }

  private record Source(Table table, double weight) {
    /** Unweighted, or null if it is no member. */
    @Nullable Double scoreOf(byte[] name) {
      if (table.type() == ValueType.SET) {
        return table.has(name) ? 1.0 : null;
      }
      return SortedSets.scoreOf(table, name);
    }
  }

  private final Operands keys;
  private final Run words;
  private final boolean scored;
  private final boolean intersects;
  private final boolean subtracts;
  private final boolean counts;
  private final boolean stores;
  private final List<Source> sources = new ArrayList<>();
  private final Map<ByteBuffer, Double> members = new LinkedHashMap<>();
  private Aggregate aggregate = Aggregate.SUM;
  private boolean withScores;
  private long limit;

  Combination(KeysVerb verb, Operands keys, List<byte[]> words) {
    this.keys = keys;
    this.words = new Run(Verb.ZRANGE, words, 0, null);
    scored = verb.name().startsWith("Z");
    intersects = verb.name().contains("INTER");
    subtracts = verb.name().contains("DIFF");
    counts = verb.name().endsWith("CARD");
    stores = verb.writes();
  }

  /** Valkey looks at the options first for plain sets, and at the keys first for sorted ones. */
  Result run() {
    if (!scored) {
      readOptions();
    }
    for (int key = stores ? 1 : 0; key < keys.count(); key++) {
      boolean isSorted = scored && keys.type(key) == ValueType.SORTED_SET;
      Table table = keys.table(key, isSorted ? ValueType.SORTED_SET : ValueType.SET);
      if (table == null) {
        throw new Objection(Verb.WRONG_TYPE);
      }
      sources.add(new Source(table, 1));
    }
    if (scored) {
      readOptions();
    }
    if (!subtracts) {
      // Valkey adds scores in this order, which shows in their rounding.
      sources.sort(Comparator.comparingInt(source -> source.table.size()));
    }
    for (Source source : intersects || subtracts ? sources.subList(0, 1) : sources) {
      take(source);
    }
    if (counts) {
      return Result.of(limit == 0 ? members.size() : Math.min(limit, members.size()));
    }
    return stores ? store() : show();
  }

  private void readOptions() {
    boolean weighs = scored && !subtracts && !counts;
    for (int i = 0; i < words.count(); i++) {
      String option = words.keyword(i);
      int left = words.count() - 1 - i;
      if (weighs && option.equals("weights") && left >= sources.size()) {
        for (int source = 0; source < sources.size(); source++) {
          double weight = words.number(++i, "ERR weight value is not a float");
          sources.set(source, new Source(sources.get(source).table, weight));
        }
      } else if (weighs && option.equals("aggregate") && left >= 1) {
        aggregate =
            switch (words.keyword(++i)) {
              case "sum" -> Aggregate.SUM;
              case "min" -> Aggregate.MIN;
              case "max" -> Aggregate.MAX;
              default -> throw Objection.syntax();
            };
      } else if (scored && !stores && !counts && option.equals("withscores")) {
        withScores = true;
      } else if (counts && option.equals("limit") && left >= 1) {
        limit = words.integer(++i, 0, "ERR LIMIT can't be negative");
      } else {
        throw Objection.syntax();
      }
    }
  }

  private void take(Source source) {
    Rows rows = source.table.rows();
    for (int place = 0; place < rows.count(); place++) {
      byte[] name = rows.name(place);
      keys.work().add(Work.Step.WORD, 1);
      boolean isSet = source.table.type() == ValueType.SET;
      Double score = orZero((isSet ? 1 : rows.score(place)) * source.weight);
      if (intersects || subtracts) {
        score = againstTheOthers(name, score);
      }
      if (score != null) {
        members.merge(ByteBuffer.wrap(name), score, this::combine);
      }
    }
  }

  /** Null if the member is left out. */
  private @Nullable Double againstTheOthers(byte[] name, double first) {
    double score = first;
    for (Source other : sources.subList(1, sources.size())) {
      keys.work().add(Work.Step.WORD, 1);
      Double its = other.scoreOf(name);
      if ((its == null) == intersects) {
        return null;
      }
      score = its == null ? score : combine(score, its * other.weight);
    }
    return score;
  }

  private double combine(double score, double other) {
    return switch (aggregate) {
      case SUM -> orZero(score + other);
      case MIN -> other < score ? other : score;
      case MAX -> other > score ? other : score;
    };
  }

  private static double orZero(double score) {
    return Double.isNaN(score) ? 0 : score;
  }

  private Result store() {
    var table = new Table(scored ? ValueType.SORTED_SET : ValueType.SET, null, keys.work());
    members.forEach(
        (name, score) -> table.put(name.array(), scored ? Scores.payloadOf(score) : NO_PAYLOAD));
    return Transfers.store(keys, table);
  }

  /** Adding zero makes both zeros equal. As in Valkey, the reply still tells them apart. */
  private Result show() {
    List<Map.Entry<ByteBuffer, Double>> all = new ArrayList<>(members.entrySet());
    if (scored) {
      all.sort(
          Comparator.<Map.Entry<ByteBuffer, Double>>comparingDouble(each -> each.getValue() + 0.0)
              .thenComparing(each -> each.getKey().array(), Arrays::compareUnsigned));
    }
    List<Result> items = new ArrayList<>();
    for (Map.Entry<ByteBuffer, Double> member : all) {
      keys.work().add(Work.Step.ITEM, 1);
      items.add(Result.of(member.getKey().array()));
      if (withScores) {
        items.add(new Result.Score(member.getValue()));
      }
    }
    Result.Shape listed = withScores ? Result.Shape.PAIRS : Result.Shape.LIST;
    return new Result.Many(scored ? listed : Result.Shape.SET, items);
  }
}
