package io.steadytail.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.faults.history.Op;
import io.steadytail.faults.history.Op.Kind;
import io.steadytail.faults.history.Op.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The checker's shortcuts must give the verdict of trying every order. */
class OrderSearchTest {
  private static final int HISTORIES = 100_000;
  private static final long SECOND = 1_000_000_000;

  @Test
  void agreesWithBruteForceOnRandomHistories() {
    var random = new Random(1);
    int good = 0;
    for (int i = 0; i < HISTORIES; i++) {
      List<Op> ops = randomHistory(random);
      boolean expected =
          someOrderFits(ops.stream().map(op -> withKnownEnd(op, ops)).toList(), null, 0);
      assertThat(new KeyCheck(ops).firstViolation().isEmpty()).as("%s", ops).isEqualTo(expected);
      good += expected ? 1 : 0;
    }
    assertThat(good).isBetween(HISTORIES / 5, HISTORIES * 4 / 5);
  }

  private static List<Op> randomHistory(Random random) {
    List<Op> ops = new ArrayList<>();
    int puts = 0;
    for (int i = random.nextInt(5, 10); i > 0; i--) {
      long start = (ops.size() + random.nextInt(3)) * SECOND;
      long end = start + random.nextInt(5) * SECOND;
      Outcome outcome = random.nextInt(4) == 0 ? Outcome.UNCERTAIN : Outcome.OK;
      int dice = random.nextInt(10);
      if (dice < 4) {
        long ttl = random.nextInt(3) == 0 ? 1_000L * random.nextInt(1, 5) : 0;
        ops.add(new Op(Kind.PUT, "k", ++puts, outcome, start, end, ttl, ""));
      } else if (dice < 5) {
        ops.add(new Op(Kind.DELETE, "k", Op.ABSENT, outcome, start, end, 0, ""));
      } else {
        ops.add(new Op(Kind.GET, "k", random.nextInt(puts + 1), Outcome.OK, start, end, 0, ""));
      }
    }
    return ops;
  }

  /** An uncertain put's life may begin after its error, but not after its first read. */
  private static Op withKnownEnd(Op op, List<Op> ops) {
    long firstRead =
        ops.stream()
            .filter(read -> !read.writes() && read.value() == op.value())
            .mapToLong(Op::end)
            .min()
            .orElse(0);
    return op.ok() ? op : op.during(op.start(), Math.max(op.start(), firstRead));
  }

  /** Tries each operation next, as early as it can be. An uncertain one has no end. */
  private static boolean someOrderFits(List<Op> left, Op current, long now) {
    if (left.stream().noneMatch(Op::ok)) {
      return true;
    }
    if (left.stream().anyMatch(op -> op.ok() && op.end() < now)) {
      return false;
    }
    if (current != null
        && current.ttlMillis() > 0
        && someOrderFits(left, null, Math.max(now, Lifetime.earliestEnd(current)))) {
      return true;
    }
    for (int i = 0; i < left.size(); i++) {
      List<Op> rest = new ArrayList<>(left);
      Op op = rest.remove(i);
      if (op.writes() || canRead(op, current)) {
        if (someOrderFits(rest, op.writes() ? op : current, Math.max(now, op.start()))) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean canRead(Op read, Op current) {
    return current == null
        ? read.value() == Op.ABSENT
        : read.value() == current.value() && read.start() <= Lifetime.latestEnd(current);
  }
}
