package io.steadytail.protocol.collection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.ValueType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GeoSearchTest {
  /** Anywhere on the map and at any scale, the squares and circles that it skips hide nothing. */
  @Test
  void aSearchFindsWhatMeasuringEveryMemberWould() {
    var random = new Random(1);
    for (int round = 0; round < 1000; round++) {
      double spread = Math.pow(10, random.nextDouble(-3, 2.3));
      var middle =
          new Point(
              random.nextInt(4) == 0 ? 180 : random.nextDouble(-180, 180),
              random.nextDouble(-85, 85));
      var table = new Table(ValueType.SORTED_SET, null);
      for (int i = 0; i < 300; i++) {
        table.put(bytes(i), Scores.payloadOf(near(middle, spread, random).score()));
      }
      table.commit();
      Rows rows = table.rows();
      Point center = near(middle, spread, random);
      double radius = spread * random.nextDouble(200_000);
      int count = random.nextBoolean() ? 1 + random.nextInt(20) : 1000;

      List<byte[]> words =
          Stream.of(
                  "fromlonlat",
                  center.longitude(),
                  center.latitude(),
                  "byradius",
                  radius,
                  "m",
                  "count",
                  count)
              .map(GeoSearchTest::bytes)
              .toList();
      ToDoubleFunction<Integer> meters = place -> center.metersTo(Point.ofScore(rows.score(place)));
      assertThat(((Result.Many) Verb.GEOSEARCH.run(words, 0, table)).items())
          .extracting(item -> rows.find(((Result.Bytes) item).value()))
          .isEqualTo(
              IntStream.range(0, rows.count())
                  .boxed()
                  .filter(place -> meters.applyAsDouble(place) <= radius)
                  .sorted(Comparator.comparingDouble(meters))
                  .limit(count)
                  .toList());
    }
  }

  @Test
  void aPolygonsVerticesTimesTheMembersTestedAreLimited() {
    Table table = crowd();

    assertThat(((Result.Many) searchPolygon(table, 250)).items()).hasSize(4000);
    assertThat(((Result.Many) searchPolygon(table, 251, "count", 10)).items()).hasSize(10);
    assertThat(searchPolygon(table, 251) instanceof Result.Problem(String message) ? message : "")
        .contains("vertices times the members near it are over the limit of 1,000,000");
  }

  private static Table crowd() {
    var random = new Random(1);
    var table = new Table(ValueType.SORTED_SET, null);
    for (int i = 0; i < 4000; i++) {
      table.put(bytes(i), Scores.payloadOf(near(new Point(0, 0), 0.5, random).score()));
    }
    table.commit();
    return table;
  }

  private static Result searchPolygon(Table table, int corners, Object... options) {
    return Verb.GEOSEARCH.run(polygon(corners, options), 0, table);
  }

  private static List<byte[]> polygon(int corners, Object... options) {
    List<Object> words = new ArrayList<>(List.of("bypolygon", corners));
    for (int i = 0; i < corners; i++) {
      words.add(Math.cos(Math.TAU * i / corners));
      words.add(Math.sin(Math.TAU * i / corners));
    }
    words.addAll(List.of(options));
    return words.stream().map(GeoSearchTest::bytes).toList();
  }

  private static Point near(Point middle, double spread, Random random) {
    return new Point(
        Math.IEEEremainder(middle.longitude() + random.nextDouble(-spread, spread), 360),
        Math.clamp(middle.latitude() + random.nextDouble(-spread, spread), -85, 85));
  }

  private static byte[] bytes(Object word) {
    return word.toString().getBytes(UTF_8);
  }
}
