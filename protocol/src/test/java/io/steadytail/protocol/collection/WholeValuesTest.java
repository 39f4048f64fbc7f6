package io.steadytail.protocol.collection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Patch;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WholeValuesTest {
  private static final int MEMBERS = 70_000;

  /** Or an export would take the key for one that only Redis can hold, and never delete it. */
  @ParameterizedTest
  @ValueSource(ints = {(1 << 20) - 1, 1 << 20})
  void commandsStoreAMemberOnlyIfItCouldBeImported(int valueBytes) {
    List<byte[]> words = List.of(new byte[1], new byte[valueBytes]);
    byte[] small = WholeValues.pack(ValueType.HASH, List.of(new byte[2], new byte[2]));
    var table = new Table(Paging.DEFAULT.pagesOf(ValueType.HASH, small), Work.unlimited());

    boolean isStored = !(Verb.HSET.run(words, 0, table) instanceof Result.Problem);

    assertThat(isStored).isEqualTo(WholeValues.pack(ValueType.HASH, words) != null);
  }

  @Test
  void aSetOfMoreMembersThanAnArrayHadIsPackedWideAndReadInPlace() {
    PagedRows rows = Paging.DEFAULT.pagesOf(ValueType.SET, small(ValueType.SET));
    List<byte[]> names = IntStream.range(0, MEMBERS).mapToObj(i -> bytes("" + i)).toList();
    List<Command> add = List.of(new Command.Typed(Verb.SADD, names, 0));
    Patch grown =
        Paging.DEFAULT.patchOf(Commands.apply(add, Content.of(rows, 0), 0).result().pages());

    byte[] wide = read(ValueType.SET, grown).packed();

    assertThat(WholeValues.needsParts(ValueType.SET, wide)).isTrue();
    assertThat(Table.isValueOfAnySize(ValueType.SET, wide)).isTrue();
    assertThat(Table.isValue(ValueType.SET, wide)).isFalse();
    assertThat(WholeValues.membersOf(ValueType.SET, wide).toList().getLast().name())
        .isEqualTo(names.getLast());
    var content = new Content(wide, wide.length, 0, ValueType.SET);
    assertThat(typed(Verb.SISMEMBER, "69999").lookAt(content)).isEqualTo(new Result.Int(1));
    assertThat(typed(Verb.SREM, "69999").lookAt(content)).isInstanceOf(Result.Problem.class);
    assertThat(read(ValueType.SET, Paging.DEFAULT.wholePatchOf(ValueType.SET, wide)).packed())
        .isEqualTo(wide);
  }

  @Test
  void wordsArePackedAsCommandsWouldAddThem() {
    List<byte[]> words = typed(Verb.HSET, "b", "2", "d", "-0", "a", "2", "c", "-inf").words();
    List<byte[]> scoresFirst = IntStream.range(0, 8).mapToObj(i -> words.get(i ^ 1)).toList();

    assertThat(WholeValues.pack(ValueType.HASH, words)).isEqualTo(added(Verb.HSET, words));
    assertThat(WholeValues.pack(ValueType.SET, words.subList(0, 5)))
        .isEqualTo(added(Verb.SADD, words.subList(0, 5)));
    assertThat(WholeValues.pack(ValueType.SORTED_SET, words))
        .isEqualTo(added(Verb.ZADD, scoresFirst));
    assertThat(WholeValues.pack(ValueType.SET, nCopies(65, new byte[1 << 20]))).isNull();
  }

  @Test
  void pagesThatPassTheCheckPackIntoASoundValueAndNoOthersBreakIt() {
    var random = new Random(1);
    int passed = 0;
    for (int round = 0; round < 30_000; round++) {
      ValueType type = List.of(ValueType.HASH, ValueType.SET, ValueType.SORTED_SET).get(round % 3);
      byte[] bytes = new Paging(30, 1).wholePatchOf(type, small(type)).encode();
      if (round >= 3) {
        bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      }
      Patch patch = Patch.decodeIfSound(bytes);
      var check = patch == null ? null : new WholeValues.Check(type, patch.pageCount());
      boolean isSound =
          check != null
              && check.areSound(patch)
              && check.agreesWith(patch)
              && patch.pages().size() == patch.pageCount();
      assertThat(isSound || round >= 3).as("an untouched value passes").isTrue();
      if (isSound) {
        passed++;
        assertThat(Table.isValue(type, read(type, patch).packed())).isTrue();
      }
    }
    assertThat(passed).isBetween(1000, 20_000);
  }

  private static byte[] added(Verb verb, List<byte[]> words) {
    return Commands.apply(List.of(new Command.Typed(verb, words, 0)), Content.ABSENT, 0)
        .result()
        .value();
  }

  private static PagedRows read(ValueType type, Patch whole) {
    return PagedRows.of(type, new Version(1, 1, 0), whole, PagedRows.Source.NONE);
  }

  private static byte[] small(ValueType type) {
    Verb verb = type == ValueType.HASH ? Verb.HSET : type == ValueType.SET ? Verb.SADD : Verb.ZADD;
    List<Command> add = List.of(typed(verb, "-1", "a", "-2", "b", "-3", "c", "-4", "d", "-5", "e"));
    return Commands.apply(add, Content.ABSENT, 0).result().value();
  }

  private static Command.Typed typed(Verb verb, String... words) {
    return new Command.Typed(verb, List.of(words).stream().map(WholeValuesTest::bytes).toList(), 0);
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
