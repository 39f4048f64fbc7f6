package io.steadytail.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.faults.history.Call;
import io.steadytail.faults.history.History;
import io.steadytail.faults.history.Op.Outcome;
import io.steadytail.faults.history.Step;
import io.steadytail.faults.history.Step.Verb;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A planted call is: steps, then the replies or how it failed, its start and end in s, and perhaps
 * the number of the call before it in a pipeline. A step is verb:value:expected:life in ms.
 */
class CallSearchTest {
  private static final int HISTORIES = 50_000;
  private static final long SECOND = 1_000_000_000;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      two win a lock | SET_NX:1::0 yes 0 3; SET_NX:2::0 yes 1 2
      nobody wins a lock | SET_NX:1::0 no 0 3; SET_NX:2::0 no 1 2
      two swap one value | SET:1::0 yes 0 1; SET_IFEQ:2:1:0 yes 2 4; SET_IFEQ:3:1:0 yes 2 4
      two take one value | SET:1::0 yes 0 1; GETDEL:::0 1 2 4; DELIFEQ::1:0 yes 2 4
      a loser writes | SET:1::0 yes 0 1; SET_NX:2::0 no 2 3; GET:::0 2 4 5
      a count is lost | INCRBY:1::0 1 0 3; INCRBY:2::0 2 1 2
      a count is doubled | INCRBY:5::0 5 0 1; GET:::0 10 2 3
      an uncertain count is doubled | INCRBY:5::0 UNCERTAIN 0 1; GET:::0 10 2 3
      an uncertain append is doubled | APPEND:1,::0 UNANSWERED 0 1; GET:::0 1,1, 2 3
      it lands again after a delete | APPEND:1,::0 UNCERTAIN 0 1; GETDEL:::0 1, 2 3; GET:::0 1, 4 5
      an uncertain count is undone | INCRBY:5::0 UNCERTAIN 0 1; GET:::0 5 2 3; INCRBY:1::0 1 4 5
      a refused count is applied | INCRBY:5::0 REFUSED 0 1; INCRBY:1::0 6 2 3
      a redirected one is applied | SET_NX:5::0 MOVED 0 1; SET_NX:1::0 no 2 3
      a count skips a plain write | INCRBY:1::0 1 0 1; SET:70::0 yes 2 3; INCRBY:1::0 2 4 5
      a count revives a deleted key | SET:70::0 yes 0 1; DEL:::0 yes 2 3; INCRBY:1::0 71 4 5
      a late swap ignores its condition | SET:1::0 yes 0 1; SET_IFEQ:2:1:0 UNCERTAIN 2 3; SET_GET:3::0 1 4 5; GET:::0 2 6 7
      a wrong length | APPEND:1,::0 2 0 1; APPEND:2,::0 2 2 3; GET:::0 1,2, 4 5
      half a transaction is seen | INCRBY:1::0+INCRBY:2::0 1+3 0 3; GET:::0 1 1 2
      half a transaction is applied | INCRBY:1::0+INCRBY:2::0 UNCERTAIN 0 1; GET:::0 1 2 3
      a renewed key expires | SET:1::3000 yes 0 1; EXPIRE:::9000 yes 1 2; GET:::0 nil 5 6
      a persisted key expires | SET:1::3000 yes 0 1; PERSIST:::0 yes 1 2; SET_NX:2::0 yes 5 6
      an expired key is renewed | SET:1::2000 yes 0 1; GET:::0 nil 2 3; PERSIST:::0 yes 1 5; GET:::0 1 6 7
      a count drops the expiry | SET:1::3000 yes 0 1; INCRBY:1::0 2 1 2; GET:::0 2 8 9
      an expiry is not set | SET:1::0 yes 0 1; EXPIRE:::1000 yes 2 3; GET:::0 1 8 9
      a pipeline is reordered | APPEND:1,::0 4 0 1; APPEND:2,::0 2 0 1 1
      a settled put lands | SET:1::0 UNCERTAIN 0 1; SET:2::0 yes 2 3; INCRBY:5::0 6 4 5
      an uncertain count lands after a put | INCRBY:5::0 UNCERTAIN 0 1; SET:70::0 yes 2 3; GET:::0 75 4 5
      an uncertain put replaces a count | SET:70::0 UNCERTAIN 0 1; INCRBY:5::0 5 2 3; GET:::0 70 4 5
      an abandoned put undoes a delete | SET:70::0 UNANSWERED 0 1; DEL:::0 no 2 3; INCRBY:1::0 71 4 5
      a put undoes a take that found nothing | SET_NX:1::0 UNCERTAIN 0 1; GETDEL:::0 nil 2 3; GET:::0 1 4 5
      a delete undoes a lost race | SET:1::0 yes 0 1; DEL:::0 UNCERTAIN 2 3; SET_NX:2::0 no 4 5; GET:::0 nil 6 7
      garbled bytes | SET:1::0 yes 0 1; GETDEL:::0 ? 2 3
      """)
  void aBadHistoryFails(String name, String calls) {
    assertThat(broken(calls)).containsExactly(Promise.CONDITIONAL);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      counts in either order | INCRBY:1::0 3 0 3; INCRBY:2::0 2 1 2
      a read settles nothing | SET_NX:1::0 UNCERTAIN 0 1; GET:::0 nil 2 3; GET:::0 1 4 5
      an unseen winner | SET_NX:1::0 UNCERTAIN 0 1; SET_NX:2::0 no 2 3; DEL:::0 yes 4 5
      an unseen append | APPEND:1,::0 UNCERTAIN 0 1; APPEND:2,::0 4 2 3; DEL:::0 yes 4 5; GET:::0 nil 6 7
      a lock expires | SET_NX:1::2000 yes 0 1; SET_NX:2::0 no 1 2; SET_NX:3::0 yes 3 4
      an uncertain renewal | SET:1::3000 yes 0 1; PERSIST:::0 UNCERTAIN 1 2; GET:::0 1 8 9
      a pipeline in order | APPEND:1,::0 2 0 1; APPEND:2,::0 4 0 1 1
      """)
  void aGoodHistoryPasses(String name, String calls) {
    assertThat(broken(calls)).isEmpty();
  }

  @Test
  void besideOlderProgramsOnlyAChangeSettlesAKey() {
    String failed = "SET_NX:1::0 UNCERTAIN 0 1; ";
    assertThat(broken(failed + "GETDEL:::0 nil 2 3; GET:::0 1 4 5", "# 0 MIXED x")).isEmpty();
    assertThat(broken(failed + "DEL:::0 yes 2 3; GET:::0 1 4 5", "# 0 MIXED x")).isNotEmpty();
    assertThat(broken("SET:7::0 UNCERTAIN 0 1; INCRBY:5::0 5 2 3; GET:::0 7 4 5", "# 0 MIXED x"))
        .isNotEmpty();
  }

  private static List<Promise> broken(String calls, String... notes) {
    List<String> lines = new ArrayList<>(List.of("# 0 END x"));
    for (String call : calls.split("; ", -1)) {
      String[] fields = (call + " 0").split(" ", -1);
      String result = fields[1].matches("[A-Z]+") ? fields[1] + " " : "OK " + fields[1];
      lines.add(
          "CALL %d %s k %s %s %s000000000 %s000000000 test"
              .formatted(lines.size(), fields[4], fields[0], result, fields[2], fields[3]));
    }
    lines.addAll(List.of(notes));
    return new Checker(History.parse(lines.stream()))
        .violations().stream().map(Violation::promise).toList();
  }

  @Test
  void agreesWithBruteForceOnRandomHistories() {
    var random = new Random(1);
    int good = 0;
    for (int i = 0; i < HISTORIES; i++) {
      List<Call> calls = randomHistory(random);
      boolean expected = someOrderFits(calls, Cell.ABSENT, 0);
      var search = new CallSearch(calls, new KeyCalls.Settling(Long.MAX_VALUE, true));
      assertThat(search.violations().isEmpty()).as("%s", calls).isEqualTo(expected);
      good += expected ? 1 : 0;
    }
    assertThat(good).isBetween(HISTORIES / 5, HISTORIES * 4 / 5);
  }

  /** The replies are those of one order, which the times and outcomes may or may not allow. */
  private static List<Call> randomHistory(Random random) {
    Verb unused = random.nextBoolean() ? Verb.APPEND : Verb.INCRBY;
    List<Verb> verbs =
        random.nextInt(4) == 0
            ? List.of(Verb.GET, Verb.APPEND)
            : Stream.of(Verb.values()).filter(verb -> verb != unused).toList();
    List<Call> calls = new ArrayList<>();
    Cell cell = Cell.ABSENT;
    for (int id = 1; id <= 7; id++) {
      Verb verb = verbs.get(random.nextInt(verbs.size()));
      long life = random.nextInt(3) == 0 ? 1_000L * random.nextInt(1, 5) : 0;
      String expected = "" + random.nextInt(Math.max(0, id - 2), id);
      var steps = List.of(new Step(verb, "" + id, expected, life));
      long start = (id + random.nextInt(5)) * SECOND;
      long end = start + random.nextInt(4) * SECOND;
      var unknown = new Call(id, 0, "k", steps, Outcome.UNCERTAIN, List.of(), start, end, "");
      Cell.Result result = cell.after(steps.getFirst(), unknown);
      calls.add(
          random.nextInt(4) == 0
              ? unknown
              : new Call(id, 0, "k", steps, Outcome.OK, List.of(result.reply()), start, end, ""));
      cell = random.nextInt(8) == 0 ? cell : result.cell();
    }
    return calls;
  }

  /** Tries each call next, as early as it can be. One of unknown outcome has no end. */
  private static boolean someOrderFits(List<Call> left, Cell cell, long now) {
    if (left.stream().noneMatch(Call::ok)) {
      return true;
    }
    if (left.stream().anyMatch(call -> call.ok() && call.end() < now)) {
      return false;
    }
    Lifetime life = cell.life();
    if (life != null && someOrderFits(left, Cell.ABSENT, Math.max(now, life.earliestEnd()))) {
      return true;
    }
    for (int i = 0; i < left.size(); i++) {
      List<Call> rest = new ArrayList<>(left);
      Call call = rest.remove(i);
      Cell.Result result = cell.after(call.steps().getFirst(), call);
      long at = Math.max(now, call.start());
      if ((life == null || call.start() <= life.latestEnd())
          && (!call.ok() || (at <= call.end() && call.replies().equals(List.of(result.reply()))))
          && someOrderFits(rest, result.cell(), at)) {
        return true;
      }
    }
    return false;
  }
}
