package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Answers;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Command.Atomically.Mode;
import io.steadytail.protocol.change.Transactions;
import io.steadytail.protocol.collection.Result;
import io.steadytail.sim.cluster.Listings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;

/** Transactions on collections in pages. */
class PagedTransactionScenariosTest extends StandbyScene {
  @RepeatedTest(2)
  void commandsThatNameTheirMembersReadOnlyThosePages() {
    fill(0, 4000);
    long before = pagesRead();

    List<Answer> answers =
        run(on(0), Listings.typed("ZINCRBY 1 member-7"), on(1), Listings.typed("ZADD 1 other"));

    assertThat(answers.get(2).result()).isEqualTo(new Result.Score(8));
    assertThat(pagesRead() - before).isBetween(1L, 20L);
  }

  @RepeatedTest(2)
  void aRangeStartsAgainWithAllPages() {
    fill(0, 500);

    List<Answer> answers =
        run(on(1), Listings.typed("ZADD 1 other"), on(0), Listings.typed("ZREMRANGEBYSCORE 10 19"));

    assertThat(List.of(answers.get(2).result(), answers.get(4).result()))
        .containsExactly(new Result.Int(1), new Result.Int(10));
  }

  @RepeatedTest(1)
  void patchesThatTogetherOutgrowAnEntryChangeNothing() {
    List<Command> commands = new ArrayList<>();
    for (int key = 0; key < 14; key++) {
      done(inEast.change(nameOf(key), longMembers(0)));
      commands.addAll(List.of(on(key), longMembers(1)));
    }

    assertThat(Transactions.isOverLimit(run(commands.toArray(Command[]::new)))).isTrue();
  }

  private static Command longMembers(int score) {
    return Listings.typed(
        IntStream.range(0, 100)
            .mapToObj(i -> " " + score + " " + i + "m".repeat(950))
            .collect(joining("", "ZADD", "")));
  }

  private void fill(int key, int members) {
    String words =
        IntStream.range(0, members).mapToObj(i -> " " + i + " member-" + i).collect(joining());
    done(inEast.change(nameOf(key), Listings.typed("ZADD" + words)));
    pass(50);
  }

  private long pagesRead() {
    return east.members().stream()
        .map(node -> node.storeOf(0).stats())
        .mapToLong(stats -> stats.cacheHits() + stats.valueReads())
        .sum();
  }

  private List<Answer> run(Command... commands) {
    List<Command> all = new ArrayList<>(List.of(commands));
    all.addFirst(new Command.Atomically(Mode.AS_IN_REDIS, Answers.MAX_BYTES));
    return done(inEast.change(nameOf(0), all.toArray(Command[]::new)));
  }

  private static Command on(int key) {
    return new Command.On(List.of(nameOf(key).getBytes(UTF_8)));
  }

  private static String nameOf(int key) {
    return "{" + KEY + "}" + key;
  }
}
