package io.steadytail.protocol.collection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TableTest {
  @ParameterizedTest
  @EnumSource(names = {"HASH", "SORTED_SET"})
  void editsMergesAndRollBacksLeaveWhatAMapWouldHold(ValueType type) {
    var random = new Random(type.name().length());
    var table = new Table(type, null);
    Map<String, Double> model = new LinkedHashMap<>();
    for (int command = 0; command < 20_000; command++) {
      Map<String, Double> next = new LinkedHashMap<>(model);
      for (int left = random.nextInt(5); left > 0; left--) {
        int number = random.nextInt(60);
        String name = "n".repeat(number < 5 ? 252 + number : 0) + number;
        double score = random.nextInt(8);
        if (random.nextInt(3) == 0) {
          assertThat(table.remove(bytes(name))).isEqualTo(next.remove(name) != null);
        } else {
          assertThat(table.put(bytes(name), Scores.payloadOf(score)))
              .isEqualTo(next.put(name, score) == null);
        }
      }
      if (random.nextInt(4) == 0) {
        table.rollBack();
      } else {
        table.commit();
        model = next;
      }
      if (random.nextInt(10) == 0 && !model.isEmpty()) {
        int promised = table.valueBytes();
        assertThat(table.value()).hasSize(promised);
        assertThat(Table.isValue(type, table.value())).isTrue();
        table = new Table(type, table.value());
        assertThat(entriesOf(table.rows())).isEqualTo(inOrder(model, type));
      }
    }
  }

  @Test
  void bytesThatPassTheCheckCanBeReadAndChangedAndNoOthersBreakIt() {
    var random = new Random(1);
    byte[] sound =
        Commands.apply(List.of(typed(Verb.HSET, "b", "2", "a", "", "", "3")), Content.ABSENT, 0)
            .result()
            .value();
    int passed = 0;
    for (int i = 0; i < 100_000; i++) {
      byte[] value = Arrays.copyOf(sound, sound.length - random.nextInt(3));
      value[random.nextInt(value.length)] = (byte) (random.nextBoolean() ? -1 : random.nextInt(32));
      if (Table.isValue(ValueType.HASH, value)) {
        passed++;
        var table = new Table(ValueType.HASH, value);
        table.put(table.rows().name(1), bytes("other"));
        table.commit();
        assertThat(Table.isValue(ValueType.HASH, table.value())).isTrue();
      }
    }
    assertThat(passed).isBetween(1000, 50_000);
  }

  @Test
  void aCommandThatPassesTheLimitChangesNothingAndItsNeighboursApply() {
    String half = "v".repeat(Limits.MAX_CHANGED_VALUE_BYTES / 2);
    var applied =
        Commands.apply(
            List.of(
                typed(Verb.HSET, "a", half, "b", "1"),
                typed(Verb.HSET, "b", "2", "c", half),
                typed(Verb.HSET, "d", "3"),
                typed(Verb.HINCRBY, "b", "0"),
                typed(Verb.HLEN)),
            Content.ABSENT,
            0);
    assertThat(applied.answers())
        .extracting(Answer::result)
        .containsExactly(
            Result.of(2),
            new Result.Problem(Table.TOO_LARGE),
            Result.of(1),
            Result.of(1),
            Result.of(3));
  }

  @Test
  void aSetHoldsItsMostMembersAndNoMore() {
    String[] members =
        IntStream.range(0, Table.MAX_SIZE).mapToObj(Integer::toString).toArray(String[]::new);
    Content full = Commands.apply(List.of(typed(Verb.SADD, members)), Content.ABSENT, 0).result();
    assertThat(Table.isValue(ValueType.SET, full.value())).isTrue();
    var applied =
        Commands.apply(List.of(typed(Verb.SADD, "more"), typed(Verb.SISMEMBER, "65534")), full, 0);
    assertThat(applied.answers())
        .extracting(Answer::result)
        .containsExactly(new Result.Problem(Table.TOO_LARGE), Result.of(1));
    assertThat(applied.result()).isSameAs(full);
  }

  @Test
  void anEndlessReplyIsRefused() {
    var applied =
        Commands.apply(
            List.of(typed(Verb.SADD, "a"), typed(Verb.SRANDMEMBER, "-" + Long.MAX_VALUE)),
            Content.ABSENT,
            0);
    assertThat(applied.answers().getLast().result().toString()).contains("reply is over the limit");
  }

  /** Stored values must keep their meaning. */
  @Test
  void theLayoutIsTheDocumentedOne() {
    var applied = Commands.apply(List.of(typed(Verb.HSET, "b", "2", "a", "1")), Content.ABSENT, 0);
    assertThat(HexFormat.of().formatHex(applied.result().value()))
        .isEqualTo("0002" + "0001" + "0000" + "00000c" + "00000f" + "016232" + "016131");
  }

  private static List<Map.Entry<String, Double>> inOrder(
      Map<String, Double> model, ValueType type) {
    var byScore = Map.Entry.<String, Double>comparingByValue().thenComparing(Map.Entry::getKey);
    return type == ValueType.HASH
        ? List.copyOf(model.entrySet())
        : model.entrySet().stream().sorted(byScore).toList();
  }

  private static List<Map.Entry<String, Double>> entriesOf(Rows rows) {
    return IntStream.range(0, rows.count())
        .mapToObj(place -> Map.entry(new String(rows.name(place), UTF_8), rows.score(place)))
        .toList();
  }

  private static Command typed(Verb verb, String... words) {
    return new Command.Typed(verb, Stream.of(words).map(TableTest::bytes).toList(), 0);
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
