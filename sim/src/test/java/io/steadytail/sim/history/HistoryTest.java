package io.steadytail.sim.history;

import static io.steadytail.sim.history.Operation.Kind.DELETE;
import static io.steadytail.sim.history.Operation.Kind.GET;
import static io.steadytail.sim.history.Operation.Kind.PUT;
import static io.steadytail.sim.history.Operation.Result.OK;
import static io.steadytail.sim.history.Operation.Result.REFUSED;
import static io.steadytail.sim.history.Operation.Result.UNCERTAIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.sim.history.Operation.Kind;
import io.steadytail.sim.history.Operation.Result;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HistoryTest {
  private final SimWorld world = new SimWorld(1);
  private final History history = new History(world);

  @Test
  void aStaleReadIsCaught() {
    run(PUT, "a", OK);
    run(PUT, "b", OK);
    read("a");
    assertBroken("not linearizable");
  }

  @Test
  void aRefusedWriteMustNotBeRead() {
    run(PUT, "a", REFUSED);
    read("a");
    assertBroken("refused write");
  }

  @Test
  void anInventedValueIsCaught() {
    read("a");
    assertBroken("never written");
  }

  @Test
  void anUncertainWriteMayLandLateButNotFlicker() {
    run(PUT, "a", UNCERTAIN);
    read(null);
    read("a");
    history.check();
    read(null);
    assertBroken("not linearizable");
  }

  @Test
  void anUncertainDeleteExplainsOneAbsenceOnly() {
    history.begin("c", DELETE, "k", null);
    run(PUT, "a", OK);
    read(null);
    history.check();
    run(PUT, "b", OK);
    read(null);
    assertBroken("not linearizable");
  }

  @Test
  void aFailedPutMustNotUndoALaterDelete() {
    run(PUT, "a", UNCERTAIN);
    run(DELETE, null, OK);
    read("a");
    assertBroken("not linearizable");
  }

  @Test
  void aFailedDeleteMustNotUndoALaterPut() {
    run(DELETE, null, UNCERTAIN);
    run(PUT, "a", OK);
    read(null);
    assertBroken("not linearizable");
  }

  @Test
  void aValueMustNotExpireEarly() {
    run(PUT, "a", OK).mayExpireAt(world.nowNanos() + 1000);
    read(null);
    assertBroken("not linearizable");
  }

  @Test
  void anExpiredValueMustNotReturn() {
    run(PUT, "a", OK).mayExpireAt(world.nowNanos());
    read("a");
    read(null);
    history.check();
    read("a");
    assertBroken("not linearizable");
  }

  @Test
  void aScanMustListAKeyThatExistsThroughout() {
    run(PUT, "a", OK);
    history.scanned("c", world.nowNanos(), Set.of());
    assertBroken("existed throughout");
  }

  @Test
  void aScanMustNotListADeletedKey() {
    run(PUT, "a", OK);
    run(DELETE, null, OK);
    history.scanned("c", world.nowNanos(), Set.of("k"));
    assertBroken("absent throughout");
  }

  @Test
  void theSearchAgreesWithTryingEveryOrder() {
    SplittableRandom random = new SplittableRandom(7);
    int linearizable = 0;
    for (int round = 0; round < 30_000; round++) {
      List<Operation> operations = randomOperations(random);
      boolean expected = someOrderFits(operations, null, 0);
      boolean found = true;
      try {
        Linearizability.check("k", operations);
      } catch (Violation _) {
        found = false;
      }
      assertThat(found).as("%s", operations).isEqualTo(expected);
      linearizable += found ? 1 : 0;
    }
    assertThat(linearizable).isBetween(3_000, 27_000);
  }

  @Test
  void anExcusedKeyLeavesTheRestOfAScanToBeChecked() {
    history.end(history.begin("c", PUT, "lost", "v1"), OK);
    history.scanned("c", world.nowNanos(), Set.of("lost", "never written"));
    history.excuseLoss("lost");

    assertBroken("never written was absent throughout");
  }

  private static List<Operation> randomOperations(SplittableRandom random) {
    List<Operation> operations = new ArrayList<>();
    for (int i = 0; i < 7; i++) {
      Kind kind = i < 2 ? PUT : i < 4 ? Kind.values()[random.nextInt(3)] : GET;
      boolean absent = kind == DELETE || (kind == GET && random.nextBoolean());
      String value = absent ? null : "v" + (kind == PUT ? i : random.nextInt(2));
      Operation operation = new Operation("c", kind, "k", value, random.nextInt(10 + 2 * i));
      operation.endNanos = operation.startNanos + random.nextInt(6);
      operation.result = kind != GET && random.nextBoolean() ? UNCERTAIN : OK;
      if (kind == PUT && random.nextBoolean()) {
        operation.mayExpireAt(random.nextInt(25));
      }
      operations.add(operation);
    }
    operations.sort(Comparator.comparingLong(operation -> operation.startNanos));
    return operations;
  }

  /** The definition itself: each step takes effect at the earliest moment that it can. */
  private static boolean someOrderFits(List<Operation> left, Operation current, long nowNanos) {
    if (left.stream().anyMatch(operation -> operation.lastEffectNanos() < nowNanos)) {
      return false;
    }
    if (left.stream().noneMatch(operation -> operation.result == OK)) {
      return true;
    }
    for (Operation next : left) {
      long atNanos = Math.max(nowNanos, next.startNanos);
      List<Operation> rest =
          left.stream().filter(other -> other != next && !next.overrules(other)).toList();
      boolean fits =
          next.kind != GET || Objects.equals(next.value, current == null ? null : current.value);
      Operation after = next.kind == GET ? current : next.kind == PUT ? next : null;
      if (fits && someOrderFits(rest, after, atNanos)) {
        return true;
      }
    }
    return current != null
        && current.mayExpireAtNanos != Operation.NEVER
        && someOrderFits(left, null, Math.max(nowNanos, current.mayExpireAtNanos));
  }

  private Operation run(Kind kind, String value, Result result) {
    Operation operation = history.begin("c", kind, "k", value);
    history.end(operation, result);
    world.runFor(Duration.ofNanos(10));
    return operation;
  }

  private void read(String value) {
    history.endRead(history.begin("c", GET, "k", null), value);
    world.runFor(Duration.ofNanos(10));
  }

  private void assertBroken(String how) {
    assertThatThrownBy(history::check).isInstanceOf(Violation.class).hasMessageContaining(how);
  }
}
