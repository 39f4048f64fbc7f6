package io.steadytail.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.faults.history.Call;
import io.steadytail.faults.history.History;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A planted request is its start and end in s, and then a part for each key: key, steps, and the
 * replies or how it failed. It is a cut if "cut" follows its end, and it comes second in a pipeline
 * if "then" does. A step is verb:value:expected:life in ms, less the fields that it leaves empty.
 */
class TransactionsTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      half a transaction | 0 1, a SET:1 UNCERTAIN, b SET:1 UNCERTAIN; 2 3, a GET 1; 4 5, b GET nil
      half is acknowledged | 0 1, a SET:1 yes, b SET:1 UNCERTAIN; 2 3, b GET nil
      half is refused | 0 1, a SET:1 yes, b SET:1 REFUSED
      plain reads see half | 0 9, a SET:1 yes, b SET:1 yes; 1 2, a GET 1; 3 4, b GET nil
      a fractured read | 0 9, a SET:1 yes, b SET:1 yes; 0 9, a GET 1, b GET nil
      write skew | 0 9, a GET nil, b SET:1 yes; 0 9, b GET nil, a SET:1 yes
      a lost update | 0 9, a INCRBY:1 1, b INCRBY:1 1; 0 9, a INCRBY:2 3, b INCRBY:2 2
      a double apply | 0 1, a INCRBY:1 UNCERTAIN, b INCRBY:1 UNCERTAIN; 2 3, a GET 2, b GET 2
      writes cross | 0 9, a SET:1 yes, b SET:1 yes; 0 9, a SET:2 yes, b SET:2 yes; 10 11, a GET 1; 10 11, b GET 2
      a long fork | 0 9, a SET:1 yes; 0 9, b SET:1 yes; 0 9, a GET 1, b GET nil; 0 9, a GET nil, b GET 1
      a read skips an earlier write | 1 2, a SET:1 yes; 3 4, b SET:1 yes; 0 9, a GET nil, b GET 1
      a stale snapshot | 0 1, a SET:1 yes, b SET:1 yes; 2 3, a GET nil, b GET nil
      it lands after a write of one key | 0 1, a SET:1 UNCERTAIN, b SET:1 UNCERTAIN; 2 3, a SET:2 yes; 4 5, b GET nil; 6 7, b GET 1
      it lands after a write that changed nothing | 0 1, a SET:1 UNCERTAIN, b SET:1 UNCERTAIN; 2 3, a GETDEL nil; 4 5, b GET 1
      a failed put undoes a transaction | 0 1, a SET:1 UNCERTAIN; 2 3, a SET:2 yes, b SET:2 yes; 4 5, a GET 1
      a key expires early | 0 1, a SET:1::9000 yes, b SET:1 yes; 2 3, a GET nil, b GET 1
      an expired key returns | 0 1, a SET:1::2000 yes; 2 2, a GET nil; 1 9, a PERSIST yes, b SET:1 yes
      a pipeline is reordered | 0 1, a INCRBY:1 3, b SET:1 yes; 0 1 then, a INCRBY:2 2, b GET nil
      a cut holds half | 0 1, a SET:1 yes, b SET:1 yes; 0 9 cut, a GET 1, b GET nil
      a cut holds half of a failed one | 0 1, a SET:1 UNCERTAIN, b SET:1 UNCERTAIN; 0 9 cut, a GET nil, b GET 1
      a later write hides the half | 0 1, a SET:1 yes, b SET:1 yes; 2 3, a SET:2 yes; 0 9 cut, a GET 2, b GET nil
      """)
  void aBadHistoryFails(String name, String requests) {
    assertThat(broken(requests)).containsExactly(Promise.ATOMIC);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      reads before and after | 0 9, a SET:1 yes, b SET:1 yes; 1 2, a GET nil; 3 4, b GET 1
      transfers in either order | 0 9, a INCRBY:1 3, b INCRBY:1 3; 1 2, a INCRBY:2 2, b INCRBY:2 2
      a failed one lands late | 0 1, a SET:1 UNCERTAIN, b SET:1 UNCERTAIN; 2 3, a GET nil, b GET nil; 4 5, b GET 1
      one key of it is overwritten | 0 1, a SET:1 UNCERTAIN, b SET:1 UNCERTAIN; 2 3, a SET:2 yes; 4 5, a GET 2, b GET 1
      a write of another key settles nothing | 0 1, a SET:1 UNCERTAIN; 2 3, a GET nil, b SET:2 yes; 4 5, a GET 1
      a refused one leaves nothing | 0 1, a SET:1 REFUSED, b SET:1 REFUSED; 2 3, a GET nil, b GET nil
      one key of it expires | 0 1, a SET:1::1000 yes, b SET:1 yes; 4 5, a GET nil, b GET 1
      a pipeline in order | 0 1, a INCRBY:1 1, b SET:1 yes; 0 1 then, a INCRBY:2 3, b GET 1
      a cut lags | 0 1, a SET:1 yes, b SET:1 yes; 2 3, a SET:2 yes, b SET:2 yes; 0 9 cut, a GET 1, b GET 1
      a cut skips a plain write | 1 2, a SET:1 yes; 3 4, b SET:1 yes; 5 6, a SET:2 yes, b SET:2 yes; 0 9 cut, a GET nil, b GET 1
      """)
  void aGoodHistoryPasses(String name, String requests) {
    assertThat(broken(requests)).isEmpty();
  }

  private static List<Promise> broken(String requests) {
    List<String> lines = new ArrayList<>(List.of("# 0 END x"));
    int id = 0;
    for (String request : requests.split("; ", -1)) {
      List<String> parts = List.of(request.split(", ", -1));
      String[] head = (parts.getFirst() + " test").split(" ", -1);
      int follows = head[2].equals("then") ? id : 0;
      id++;
      for (String part : parts.subList(1, parts.size())) {
        String[] fields = part.split(" ", -1);
        lines.add(
            "CALL %d %d %s %s %s %s000000000 %s000000000 %s"
                .formatted(
                    id,
                    follows,
                    fields[0],
                    step(fields[1]),
                    fields[2].matches("[A-Z]+") ? fields[2] + " " : "OK " + fields[2],
                    head[0],
                    head[1],
                    head[2].equals("cut") ? Call.CUT : "test"));
      }
    }
    return new Checker(History.parse(lines.stream()))
        .violations().stream().map(Violation::promise).toList();
  }

  private static String step(String text) {
    int missing = 4 - text.split(":", -1).length;
    return missing == 0 ? text : text + ":".repeat(missing) + "0";
  }
}
