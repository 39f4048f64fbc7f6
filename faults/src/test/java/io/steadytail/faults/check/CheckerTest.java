package io.steadytail.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.faults.history.History;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Planted histories of one key. Each operation is: kind, value, outcome, start and end in s, TTL.
 */
class CheckerTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      invented value | NOTHING_INVENTED | PUT 1 OK 0 1; GET 2 OK 2 3
      garbled bytes | NOTHING_INVENTED | PUT 1 OK 0 1; GET -1 OK 2 3
      read from the future | NOTHING_INVENTED | GET 1 OK 0 1; PUT 1 UNCERTAIN 2 3
      refused put read | REFUSED_NOT_APPLIED | PUT 1 REFUSED 0 1; GET 1 OK 2 3
      redirected put read | REFUSED_NOT_APPLIED | PUT 1 MOVED 0 1; GET 1 OK 2 3
      redirected delete applied | WRITES_SURVIVE | PUT 1 OK 0 1; DELETE 0 MOVED 2 3; GET 0 OK 4 5
      refused delete applied | WRITES_SURVIVE | PUT 1 OK 0 1; DELETE 0 REFUSED 2 3; GET 0 OK 4 5
      lost write | WRITES_SURVIVE | PUT 1 OK 0 1; GET 0 OK 2 3
      stale read | WRITES_SURVIVE | PUT 1 OK 0 1; PUT 2 OK 2 3; GET 1 OK 4 5
      uncertain put undone | WRITES_SURVIVE | PUT 1 OK 0 1; PUT 2 UNCERTAIN 2 3; GET 2 OK 4 5; GET 1 OK 6 7
      uncertain put lands twice | WRITES_SURVIVE | PUT 1 UNCERTAIN 0 1; GET 1 OK 2 3; PUT 2 OK 4 5; GET 1 OK 6 7
      uncertain delete lands twice | WRITES_SURVIVE | DELETE 0 UNCERTAIN 0 1; PUT 1 OK 2 3; GET 0 OK 4 5; PUT 2 OK 6 7; GET 0 OK 8 9
      early expiry | WRITES_SURVIVE | PUT 1 OK 0 1 9; GET 0 OK 2 3
      expiry outlives its value | WRITES_SURVIVE | PUT 1 OK 0 1 3; PUT 2 OK 2 3; GET 0 OK 8 9
      deleted key returns | DELETES_STAY | PUT 1 OK 0 1; DELETE 0 OK 2 3; GET 1 OK 4 5
      no expiry | DELETES_STAY | PUT 1 OK 0 1 2; GET 1 OK 4 5
      expired key returns | WRITES_SURVIVE | PUT 1 OK 0 9 2; GET 1 OK 1 2; GET 0 OK 3 4; GET 1 OK 5 6
      failed put undoes a put | SETTLED | PUT 1 UNCERTAIN 0 1; PUT 2 OK 2 3; GET 2 OK 4 5; GET 1 OK 6 7
      unanswered put lands late | SETTLED | PUT 1 UNANSWERED 0 1; PUT 2 OK 2 3; GET 2 OK 4 5; GET 1 OK 6 7
      unanswered delete lands late | SETTLED | DELETE 0 UNANSWERED 0 1; PUT 1 OK 2 3; GET 1 OK 4 5; GET 0 OK 6 7
      failed put undoes a delete | SETTLED | PUT 1 UNCERTAIN 0 1; DELETE 0 OK 2 3; GET 1 OK 6 7
      failed delete undoes a put | SETTLED | DELETE 0 UNCERTAIN 0 1; PUT 1 OK 2 3; GET 1 OK 4 5; GET 0 OK 6 7
      failed put undoes a put and expires | SETTLED | PUT 1 UNCERTAIN 0 1 5; PUT 2 OK 2 3; GET 0 OK 8 9
      readers disagree on the order | LINEARIZABLE | PUT 1 OK 0 9; PUT 2 OK 0 9; GET 1 OK 1 2; GET 2 OK 3 4; GET 1 OK 5 6
      """)
  void aBadHistoryBreaksItsPromise(String name, Promise promise, String ops) {
    assertThat(broken(ops)).containsExactly(promise);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      racing puts in either order | PUT 1 OK 0 9; PUT 2 OK 1 8; GET 2 OK 2 3; GET 1 OK 4 5
      uncertain put never lands | PUT 1 OK 0 1; PUT 2 UNCERTAIN 2 3; GET 1 OK 4 5
      uncertain put lands late | PUT 1 OK 0 1; PUT 2 UNCERTAIN 2 3; GET 1 OK 4 5; GET 2 OK 6 7
      put began before the error | PUT 1 UNCERTAIN 0 2; PUT 2 OK 1 3; GET 2 OK 4 5; GET 1 OK 6 7
      put began before a delete's error | DELETE 0 UNCERTAIN 0 2; PUT 1 OK 1 3; GET 1 OK 4 5; GET 0 OK 6 7
      settling put expires | PUT 1 UNCERTAIN 0 1; PUT 2 OK 2 3 2; GET 0 OK 6 7
      failed put follows a failed put | PUT 1 UNCERTAIN 0 1; PUT 2 UNCERTAIN 2 3; GET 2 OK 4 5; GET 1 OK 6 7
      uncertain put expires unseen | PUT 1 OK 0 1; PUT 2 UNCERTAIN 2 3 1; GET 0 OK 6 7
      expiry on time | PUT 1 OK 0 1 4; GET 1 OK 2 3; GET 0 OK 5 6
      failed read says nothing | PUT 1 OK 0 1; GET 0 REFUSED 2 3
      """)
  void aGoodHistoryPasses(String name, String ops) {
    assertThat(broken(ops)).isEmpty();
  }

  @Test
  void aFailureDuringAPlannedChangeIsFound() {
    assertThat(
            check(
                Stream.of(
                    "# 1 PLANNED x",
                    "GET k 0 REFUSED 2 3 0 java",
                    "# 4 PLANNED_END x",
                    "# 5 END x")))
        .containsExactly(Promise.PLANNED_CHANGES);
  }

  @Test
  void aClusterThatDidNotHealOrARecordCutShortFails() {
    assertThat(check(Stream.of("# 1 BROKEN x", "# 2 END x"))).containsExactly(Promise.HEALS);
    assertThat(check(Stream.of("GET k 0 OK 2 3 0 java"))).containsExactly(Promise.HEALS);
  }

  private static List<Promise> broken(String ops) {
    Stream<String> lines =
        Stream.of(ops.split("; "))
            .map(op -> (Object[]) (op + " 0").split(" "))
            .map(fields -> String.format("%s k %s %s %s000000000 %s000000000 %s000 test", fields));
    return check(Stream.concat(lines, Stream.of("# 0 END x")));
  }

  private static List<Promise> check(Stream<String> lines) {
    return new Checker(History.parse(lines)).violations().stream().map(Violation::promise).toList();
  }
}
