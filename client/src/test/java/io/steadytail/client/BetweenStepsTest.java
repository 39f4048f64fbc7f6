package io.steadytail.client;

import static io.steadytail.client.Rig.MILLI;
import static io.steadytail.client.Rig.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Operations.Failure;
import io.steadytail.core.Item;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.collection.KeysVerb;
import io.steadytail.protocol.collection.Verb;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a request holds, and how long it waits, after its read and before its next step. */
class BetweenStepsTest {
  private static final int VALUE_BYTES = 50_000;
  private static final int MOST_PENDING_BYTES = 20 * VALUE_BYTES;
  private static final int KEYS = 100;
  private static final long PATIENT_MILLIS = 60_000;

  private final Rig rig = new Rig(Rig.IN_ORDER);
  private final ValueTap tap = new ValueTap(rig.network.attach(rig.clientLoop, "tapped"));
  private final Coordinator coordinator =
      new Coordinator(
          rig.clientLoop, tap, rig.maps, Rig.IN_ORDER.withMaxPending(1000, MOST_PENDING_BYTES));

  BetweenStepsTest() {
    Command fill =
        new Command.Typed(
            Verb.HSET, List.of(bytes("body"), new byte[VALUE_BYTES], bytes("flag"), bytes("1")), 0);
    byte[] hash = Commands.apply(List.of(fill), Content.ABSENT, 0).result().value();
    for (int i = 0; i < KEYS; i++) {
      var item = new Item(key(i), new Version(1, 0, 0), Item.NEVER, hash, ValueType.HASH);
      rig.voters().forEach(voter -> voter.store(item));
    }
    tap.type = ValueType.HASH;
    pass(10);
  }

  @Test
  void aWriteThatWaitsForItsTrialIsRefusedAtItsDeadline() {
    var _ = rig.clientLoop.holdComputations();
    var hurried = remove(coordinator, 0, "flag", 1000);
    pass(1001);
    assertThat(hurried.failure).isEqualTo(Failure.REFUSED);
    assertThat(rig.heard(Request.Change.class)).isEmpty();
    assertThat(coordinator.isIdle()).isTrue();
  }

  @Test
  void aReadOfSeveralKeysThatWaitsToComputeIsRefusedAtItsDeadline() {
    var _ = rig.clientLoop.holdComputations();
    var hurried = readBoth(0, 1000);
    pass(1001);
    assertThat(hurried.failure).isEqualTo(Failure.REFUSED);
    assertThat(coordinator.isIdle()).isTrue();
  }

  @Test
  void closingEndsAWriteThatWaitsForItsTrial() {
    var _ = rig.clientLoop.holdComputations();
    var patient = remove(coordinator, 0, "flag", PATIENT_MILLIS);
    pass(100);
    coordinator.close();
    pass(1);
    assertThat(patient.failure).isEqualTo(Failure.REFUSED);
  }

  @Test
  void trialsGoByTheirDeadlinesWithBackgroundWorkLast() {
    Runnable release = rig.clientLoop.holdComputations();
    remove(coordinator.background(), 0, "flag", 500);
    pass(50);
    remove(coordinator, 1, "flag", PATIENT_MILLIS);
    pass(50);
    remove(coordinator, 2, "flag", 1000);
    pass(50);
    List<byte[]> handedOver = new ArrayList<>();
    rig.network.addFilter(
        (_, _, message, _) ->
            !(message instanceof Request.Change change) || handedOver.add(change.key()));

    release.run();
    pass(50);

    assertThat(handedOver).containsExactly(key(2), key(1), key(0));
  }

  /** One changes its key, and the other waits only to hear that nothing is in doubt. */
  @ParameterizedTest
  @ValueSource(strings = {"flag", "absent"})
  void aWriteThatHasBeenTriedKeepsNoValue(String field) {
    declineChanges(Reason.CATCHING_UP);
    var calls = all(i -> remove(coordinator, i, field, PATIENT_MILLIS));
    pass(1000);
    assertThat(calls).noneMatch(call -> call.ended);
    assertThat(tap.liveBytes()).isZero();

    declineChanges(null);
    assertAllSucceed(calls);
  }

  @Test
  void writesThatFindNoRoomToWaitForATrialGoWithout() {
    Runnable release = rig.clientLoop.holdComputations();
    var calls = all(i -> remove(coordinator, i, "flag", PATIENT_MILLIS));
    pass(1000);
    assertThat(tap.liveBytes()).isBetween(1L, (long) MOST_PENDING_BYTES);

    release.run();
    assertAllSucceed(calls);
    assertThat(calls).allMatch(call -> call.result.getFirst().isDone());
  }

  @Test
  void readsOfSeveralKeysWaitForRoomToKeepTheirValues() {
    tap.type = ValueType.STRING;
    Runnable release = rig.clientLoop.holdComputations();
    var calls = all(i -> readBoth(i, PATIENT_MILLIS));
    pass(1000);
    assertThat(tap.liveBytes()).isBetween(1L, (long) MOST_PENDING_BYTES);

    release.run();
    assertAllSucceed(calls);
    assertThat(calls).allMatch(call -> call.result.getLast().reply().length > 2 * VALUE_BYTES);
  }

  @Test
  void operandsCountWhileTheirKeyIsRead() {
    rig.voters().forEach(voter -> voter.diskNanos = () -> 100 * MILLI);
    var calls = all(i -> remove(coordinator, i, "f".repeat(VALUE_BYTES), PATIENT_MILLIS));
    pass(1);
    assertThat(calls).filteredOn(call -> !call.ended).hasSize(20);
  }

  @Test
  void aDeletesLateReleaseNamesItsKeyThoughTheCallerHasReusedTheArray() {
    rig.network.addFilter((_, _, message, _) -> !(message instanceof Reply));
    byte[] reused = key(1);
    rig.<Boolean>run(heard -> coordinator.delete(reused, rig.deadline(), heard));
    System.arraycopy(key(2), 0, reused, 0, reused.length);

    rig.network.reset(Rig.host(1));
    pass(3000);

    assertThat(rig.heard(Request.Release.class))
        .extracting(Request.Release::key)
        .containsOnly(key(1));
  }

  private Rig.Heard<List<Answer>> remove(Coordinator by, int key, String field, long millis) {
    Rig.Heard<List<Answer>> heard = rig.new Heard<>();
    var remove = new Command.Typed(Verb.HDEL, List.of(bytes(field)), 0);
    by.change(key(key), List.of(remove), rig.world.nowNanos() + millis * MILLI, heard);
    return heard;
  }

  private Rig.Heard<List<Answer>> readBoth(int first, long millis) {
    Rig.Heard<List<Answer>> heard = rig.new Heard<>();
    var both = Transaction.command(KeysVerb.MGET, List.of(key(first), key(first ^ 1)), List.of());
    coordinator.change(key(first), both.request(), rig.world.nowNanos() + millis * MILLI, heard);
    return heard;
  }

  private static List<Rig.Heard<List<Answer>>> all(IntFunction<Rig.Heard<List<Answer>>> call) {
    return IntStream.range(0, KEYS).mapToObj(call).toList();
  }

  private void assertAllSucceed(List<Rig.Heard<List<Answer>>> calls) {
    rig.world.await(() -> calls.stream().allMatch(call -> call.ended));
    calls.forEach(Rig.Heard::success);
    assertThat(coordinator.isIdle()).isTrue();
  }

  private void declineChanges(Reason reason) {
    for (ScriptedReplica voter : rig.voters()) {
      voter.declines = each -> each instanceof Request.Change ? reason : null;
    }
  }

  private void pass(long millis) {
    rig.world.runFor(Duration.ofMillis(millis));
  }

  private static byte[] key(int number) {
    return bytes("{doc}" + number);
  }
}
