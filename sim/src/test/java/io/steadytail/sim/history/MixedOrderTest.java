package io.steadytail.sim.history;

import static io.steadytail.sim.history.Operation.Result.REFUSED;
import static io.steadytail.sim.history.Operation.Result.UNCERTAIN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Command.When;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Life;
import io.steadytail.sim.history.History.Sight;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class MixedOrderTest {
  private static final long SOON = SimWorld.START_WALL_MILLIS + 100;

  private final SimWorld world = new SimWorld(1);
  private final History history = new History(world);

  @Test
  void twoWinnersOfOneLockAreCaught() {
    Operation first = begin(putIfAbsent("a"));
    Operation second = begin(putIfAbsent("b"));
    found(first, null, 0);
    found(second, null, 0);
    assertBroken();
  }

  @Test
  void racingIncrementsMayEndInAnyOrder() {
    Operation first = begin(new Command.Add(1));
    Operation second = begin(new Command.Add(1));
    found(first, "1", 0);
    found(second, null, 0);
    look("2", 0);
    history.check();
    look("1", 0);
    assertBroken();
  }

  @Test
  void anUncertainWriteMayLandLateButOnlyOnce() {
    Operation failed = begin(append("a"));
    Operation beside = begin(append("b"));
    history.end(failed, UNCERTAIN);
    found(beside, null, 0);
    look("b", 0);
    look("ba", 0);
    history.check();
    look("baa", 0);
    assertBroken();
  }

  @Test
  void anUncertainConditionalWriteMustNotLandAfterALaterWrite() {
    history.end(begin(append("a")), UNCERTAIN);
    found(begin(append("b")), null, 0);
    look("ba", 0);
    assertBroken();
  }

  @Test
  void uncertainWritesMayBuildOnEachOther() {
    history.end(begin(append("c")), UNCERTAIN);
    history.end(
        begin(new Command.Put(bytes("b"), Life.KEEP, When.ALWAYS, bytes("a"), false)), UNCERTAIN);
    history.end(begin(putIfAbsent("a")), UNCERTAIN);
    look("bc", 0);
    history.check();
  }

  @Test
  void aRefusedWriteMustNotApply() {
    history.end(begin(append("a")), REFUSED);
    look("a", 0);
    assertBroken();
  }

  @Test
  void aKeyMustNotExpireEarlyOrByAnExpiryThatWasLifted() {
    Operation put = begin(new Command.Put(bytes("a"), Life.at(SOON), When.ABSENT, null, false));
    put.mayExpireAt(100_000_000);
    found(put, null, 0);
    found(begin(new Command.Expire(Life.ENDLESS, 0, false)), "a", SOON);
    world.runFor(Duration.ofSeconds(1));
    look("a", 0);
    history.check();
    look(null, 0);
    assertBroken();
  }

  @Test
  void anExpiredKeyMustNotComeBack() {
    Operation put = begin(new Command.Put(bytes("a"), Life.at(SOON), When.ABSENT, null, false));
    put.mayExpireAt(100_000_000);
    found(put, null, 0);
    history.end(begin(new Command.Expire(Life.ENDLESS, 0, false)), UNCERTAIN);
    world.runFor(Duration.ofSeconds(1));
    look(null, 0);
    history.check();
    look("a", 0);
    assertBroken();
  }

  @Test
  void aLifeOfUnknownEndKeepsTheEndThatWasFirstSeen() {
    found(begin(new Command.Put(bytes("a"), Life.at(SOON), When.ABSENT, null, false)), null, 0);
    history.end(begin(new Command.Expire(Life.after(60_000), 0, false)), UNCERTAIN);
    look("a", SOON + 60_000);
    history.check();
    look("a", SOON);
    assertBroken();
  }

  @Test
  void anUncertainTransactionExplainsKeysThatAreReadTogetherOnlyAsAWhole() {
    found(begin(putIfAbsent("a")), null, 0);
    world.runFor(Duration.ofMillis(1));
    List<Operation> parts =
        List.of(
            history.beginChange("client", "key", List.of(new Command.Delete(null, false))),
            history.beginChange("client", "other", List.of(putIfAbsent("b"))));
    history.declareTransaction(parts);
    parts.forEach(part -> history.end(part, UNCERTAIN));
    var deleted = new Sight("key", null, Content.ABSENT);
    var neverPut = new Sight("other", null, Content.ABSENT);
    var put = new Sight("other", "b", Content.of(bytes("b"), 0));
    long now = world.nowNanos();

    assertThat(history.couldHaveRead(now, List.of(deleted))).isTrue();
    assertThat(history.couldHaveRead(now, List.of(neverPut))).isTrue();
    assertThat(history.couldHaveRead(now, List.of(deleted, put))).isTrue();
    assertThat(history.couldHaveRead(now, List.of(deleted, neverPut))).isFalse();
  }

  private Operation begin(Command command) {
    world.runFor(Duration.ofMillis(1));
    return history.beginChange("client", "key", List.of(command));
  }

  private void found(Operation operation, String value, long expiresAtMillis) {
    world.runFor(Duration.ofMillis(1));
    operation.found(Content.of(value == null ? null : bytes(value), expiresAtMillis), 0);
    history.end(operation, Operation.Result.OK);
  }

  private void look(String value, long expiresAtMillis) {
    found(begin(new Command.Look(true)), value, expiresAtMillis);
  }

  private void assertBroken() {
    assertThatThrownBy(history::check).hasMessageContaining("not linearizable");
  }

  private static Command putIfAbsent(String value) {
    return new Command.Put(bytes(value), Life.ENDLESS, When.ABSENT, null, false);
  }

  private static Command append(String suffix) {
    return new Command.Append(bytes(suffix));
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
