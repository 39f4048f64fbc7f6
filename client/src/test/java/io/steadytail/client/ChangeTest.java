package io.steadytail.client;

import static io.steadytail.client.Rig.KEY;
import static io.steadytail.client.Rig.MILLI;
import static io.steadytail.client.Rig.bytes;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;

import io.steadytail.client.Operations.Failure;
import io.steadytail.core.Item;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Command.When;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Life;
import io.steadytail.protocol.change.Numbers;
import io.steadytail.protocol.collection.Verb;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Request.Want;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.protocol.quorum.Time;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinator's side of a conditional write (C3). */
class ChangeTest {
  private static final Command INCREMENT = new Command.Add(1);
  private static final int FIRST = 1 + Placement.firstToRead(Slots.of(KEY), 3);
  private static final int SECOND = 1 + FIRST % 3;

  private final Rig rig = new Rig(Rig.IN_ORDER);

  @Test
  void aCommandThatChangesNothingIsAnsweredByTheReadOnceNothingIsInDoubt() {
    rig.hold(4, 4, 4);
    Answer answer =
        run(new Command.Put(KEY, Life.ENDLESS, When.ABSENT, null, true)).success().getFirst();
    assertThat(answer.isDone()).isFalse();
    assertThat(answer.before().value()).isEqualTo(bytes("v4"));
    assertThat(rig.heard(Request.Change.class))
        .singleElement()
        .matches(Request.Change::isDoubtCheck);
  }

  @Test
  void aRequestCarriesTheVersionReadAndTheLowestEra() {
    rig.hold(4, 4, 4);
    rig.node(1).stamp = new Stamp(1, 1, 8);
    rig.node(2).stamp = new Stamp(1, 1, 7);
    Answer answer = run(new Command.Delete(bytes("v4"), true)).success().getFirst();
    assertThat(answer.before().value()).isEqualTo(bytes("v4"));
    assertThat(rig.heard(Request.Change.class)).hasSize(1);
    Request.Change request = rig.node(FIRST).heard(Request.Change.class).getFirst();
    assertThat(request.mark().counter()).isEqualTo(4);
    assertThat(request.era()).isEqualTo(7);
    assertThat(rig.get()).isNull();
  }

  @Test
  void anIncrementIsReadOnlyIfItIsSentBack() {
    assertThat(sum(run(INCREMENT))).isEqualTo(1);
    assertThat(rig.heard(Request.Read.class)).isEmpty();

    rig.node(FIRST).declines =
        each -> each instanceof Request.Change sent && sent.isUnread() ? Reason.ABSTAINS : null;
    assertThat(sum(run(INCREMENT))).isEqualTo(2);
    assertThat(rig.node(FIRST).heard(Request.Change.class))
        .extracting(Request.Change::isUnread)
        .containsExactly(true, true, false);
  }

  @Test
  void callersOfAHotKeyShareOneRequestInOrder() {
    var callers = Stream.generate(() -> begin(INCREMENT, 1000)).limit(200).toList();
    rig.world.await(() -> callers.getLast().ended);
    assertThat(callers.stream().map(ChangeTest::sum))
        .containsExactlyElementsOf(LongStream.rangeClosed(1, 200).boxed().toList());
    assertThat(rig.heard(Request.Change.class))
        .extracting(Request.Change::number)
        .containsExactly(1L, 2L);
  }

  @Test
  void afterSilenceTheNextReplicaGetsTheSameRequestWithTheMarkThatWasConfirmed() {
    Version mark = new Version(4, 0, 0);
    rig.voters().forEach(voter -> voter.store(new Item(KEY, mark, 0, bytes("0"))));
    rig.node(FIRST).stamp = new Stamp(1, 1, 7);
    rig.node(FIRST).losesAnswers = true;
    assertThat(sum(run(INCREMENT))).isEqualTo(1);
    assertThat(rig.node(SECOND).heard(Request.Change.class))
        .singleElement()
        .usingRecursiveComparison()
        .ignoringFields("id", "budgetMicros")
        .isEqualTo(rig.node(FIRST).heard(Request.Change.class).getFirst().withMark(mark, 7));
    assertThat(rig.get()).isEqualTo("1");
  }

  @Test
  void aProposerThatStopsIsLeftSoonerThanOneThatIsSlow() {
    rig.node(FIRST).syncNanos = () -> 40 * MILLI;
    run(INCREMENT).success();
    assertThat(rig.node(SECOND).heard(Request.Change.class)).isEmpty();

    var heard = begin(INCREMENT, 1000);
    rig.world.await(() -> rig.node(FIRST).heard(Request.Change.class).size() == 2);
    rig.loop(FIRST).kill();
    rig.world.await(() -> heard.ended);
    assertThat(sum(heard)).isEqualTo(2);
    assertThat(heard.tookNanos).isLessThan(30 * MILLI);

    var next = run(INCREMENT);
    assertThat(sum(next)).isEqualTo(3);
    assertThat(next.tookNanos).isLessThan(5 * MILLI);
  }

  @Test
  void aProposerThatIsBusyWithManyWordsIsNotLeftForTheNext() {
    rig.node(FIRST).syncNanos = () -> 150 * MILLI;
    run(new Command.Typed(Verb.SADD, nCopies(60_000, KEY), 0)).success();
    assertThat(rig.heard(Request.Change.class)).hasSize(1);
  }

  @Test
  void callersWhoAreTooMuchWorkOnlyTogetherGoAlone() {
    Command draw =
        new Command.Typed(Verb.SRANDMEMBER, List.of(bytes("-131070")), 0); // The longest reply.
    List<Command> heavy = new ArrayList<>(nCopies(6, draw));
    heavy.addFirst(new Command.Typed(Verb.SADD, List.of(bytes("")), 0));
    heavy.addLast(new Command.Delete(null, false));
    List<Command> four = nCopies(4, heavy).stream().flatMap(List::stream).toList();
    assertThat(Commands.apply(four, Content.ABSENT, 0).answers())
        .allMatch(answer -> answer.status() == Answer.Status.TOO_MUCH_WORK);

    var callers = Stream.generate(() -> begin(heavy, 1000)).limit(5).toList();
    rig.world.await(() -> callers.getLast().ended);
    assertThat(callers).allMatch(caller -> caller.success().getFirst().isDone());
  }

  @Test
  void anExpiredCollectionIsRestoredWhileTheClocksDisagreeAndIsFoundByNoLaterCommand() {
    Command add = new Command.Typed(Verb.SADD, List.of(KEY), 0);
    byte[] set = Commands.apply(List.of(add), Content.ABSENT, 0).result().value();
    Command restore = new Command.Restore(ValueType.SET, set, Life.at(4000));
    var both = begin(List.of(restore, new Command.Look(false)), 1000);
    rig.world.await(() -> both.ended);
    assertThat(both.success().getLast().before().exists()).isFalse();

    rig.voters().forEach(voter -> voter.clocksAgree = false);
    assertThat(run(restore).success().getFirst().after().expiresAtMillis()).isEqualTo(4000);
  }

  /** The wait could last until a dead node is back, and a delete ends it at once. */
  @Test
  void onlyARestoreDoesNotWaitForAnUnfinishedPlainWrite() {
    Command add = new Command.Typed(Verb.SADD, List.of(KEY), 0);
    byte[] set = Commands.apply(List.of(add), Content.ABSENT, 0).result().value();
    rig.hold(4, 4, 4);
    rig.voters().forEach(voter -> voter.reserved = new Version(5, 1, 0));

    var restore = begin(List.of(new Command.Restore(ValueType.SET, set, Life.ENDLESS)), 1000);
    rig.world.runFor(Duration.ofMillis(100));
    assertThat(restore.failure).isEqualTo(Failure.REFUSED);

    var take = begin(List.of(new Command.Delete(bytes("v4"), true)), 1000);
    rig.world.runFor(Duration.ofMillis(100));
    assertThat(take.ended).isFalse();
  }

  @Test
  void aFailureIsARefusalOnlyBeforeTheRequestIsConfirmed() {
    declineAll(Reason.DISK_FULL, Request.Read.class);
    Command claim = new Command.Put(KEY, Life.ENDLESS, When.ABSENT, null, false);
    assertThat(run(claim).failure).isEqualTo(Failure.REFUSED);
    assertThat(rig.heard(Request.Change.class)).isEmpty();

    declineAll(Reason.DISK_FULL, Request.class);
    assertThat(run(INCREMENT).failure).isEqualTo(Failure.REFUSED);

    declineAll(Reason.OLD_ERA, Request.Change.class);
    assertThat(run(INCREMENT).failure).isEqualTo(Failure.REFUSED);
    assertThat(rig.get()).isNull();

    declineAll(null, Request.class);
    rig.voters().forEach(voter -> voter.losesAnswers = true);
    assertThat(run(INCREMENT).failure).isEqualTo(Failure.UNCERTAIN);
  }

  @Test
  void aCallerWhoLeavesBeforeTheConfirmationIsLeftOutAndTheOthersGoOn() {
    rig.voters().forEach(voter -> voter.prepareNanos = 20 * MILLI);
    begin(INCREMENT, 1000);
    var hasty = begin(new Command.Add(10), 30);
    var patient = run(new Command.Add(100));
    assertThat(hasty.failure).isEqualTo(Failure.REFUSED);
    assertThat(sum(patient)).isEqualTo(101);
    assertThat(rig.heard(Request.Change.class)).hasSize(3);
  }

  @Test
  void aReadOnlyUserIsForbiddenEvenWhatWouldChangeNothing() {
    for (ScriptedReplica voter : rig.voters()) {
      voter.declines =
          request ->
              request instanceof Request.Read read && read.want() == Want.TO_DELETE
                  ? Reason.FORBIDDEN
                  : null;
    }
    assertThat(run(new Command.Delete(null, true)).failure).isEqualTo(Failure.FORBIDDEN);
  }

  @Test
  void aCallerWhoLeavesIsRefusedOnlyIfItsCommandIsNeverSent() {
    rig.voters().forEach(voter -> voter.syncNanos = () -> 20 * MILLI);
    var first = begin(INCREMENT, 1000);
    var neverSent = begin(new Command.Add(10), 10);
    var sent = begin(new Command.Add(100), 30);
    var last = begin(new Command.Add(1000), 1000);
    rig.world.runFor(Duration.ofSeconds(1));
    assertThat(sum(first)).isEqualTo(1);
    assertThat(neverSent.failure).isEqualTo(Failure.REFUSED);
    assertThat(sent.failure).isEqualTo(Failure.UNCERTAIN);
    assertThat(sum(last)).isEqualTo(1101);
  }

  @Test
  void aReceiptOfALargeValueAnswersAllButARequestForAValueNeverSeen() {
    byte[] read = bytes("r".repeat(1000));
    byte[] other = bytes("o".repeat(1000));
    Command swap = new Command.Put(KEY, Life.ENDLESS, When.ALWAYS, read, false);
    Command take = new Command.Delete(null, true);
    assertThat(overtaken(swap, read, read).success().getFirst().isDone()).isTrue();
    assertThat(overtaken(swap, read, other).success().getFirst().isDone()).isFalse();
    assertThat(overtaken(take, read, read).success().getFirst().before().value()).isEqualTo(read);
    assertThat(overtaken(take, read, other).failure).isEqualTo(Failure.UNCERTAIN);
  }

  @Test
  void answersThatFitNoMessageChangeNothingAndSpoilNoOtherCallers() {
    rig.voters().forEach(v -> v.store(new Item(KEY, new Version(1, 0, 0), 0, new byte[900_000])));
    List<Command> growAndLook = List.of(new Command.Append(new byte[1]), new Command.Look(true));
    var modest = Stream.generate(() -> begin(growAndLook, 1000)).limit(7).toList();
    var greedy = begin(nCopies(5, growAndLook).stream().flatMap(List::stream).toList(), 1000);
    rig.world.await(() -> greedy.ended);

    assertThat(modest.stream().map(each -> each.success().getLast().before().value().length))
        .containsExactly(900_001, 900_002, 900_003, 900_004, 900_005, 900_006, 900_007);
    assertThat(greedy.success()).extracting(Answer::status).containsOnly(Answer.Status.TOO_LARGE);
    assertThat(rig.get()).hasSize(900_007);
  }

  @Test
  void aLongLineThatFailsAtOnceEndsEveryCallAndFreesItsKey() {
    Command heavy = new Command.Append(new byte[1]);
    var callers = Stream.generate(() -> begin(nCopies(32, heavy), 5)).limit(16_000).toList();
    rig.coordinator.close();
    rig.world.runFor(Duration.ZERO);
    assertThat(callers).allMatch(caller -> caller.failure == Failure.REFUSED);
    assertThat(run(INCREMENT).reason).contains("closed");
  }

  @Test
  void callersWhoLeftAStuckKeyTakeNoRoomFromOtherKeys() {
    rig.voters()
        .forEach(
            voter ->
                voter.declines =
                    request ->
                        request instanceof Request.Read read && Arrays.equals(read.key(), KEY)
                            ? Reason.ABSTAINS
                            : null);
    begin(INCREMENT, 1000);
    var left = Stream.generate(() -> begin(INCREMENT, 5)).limit(16_384).toList();
    rig.world.await(() -> left.getLast().ended);

    Rig.Heard<List<Answer>> second = rig.new Heard<>();
    rig.coordinator.change(bytes("other"), List.of(INCREMENT), rig.deadline(), rig.new Heard<>());
    rig.coordinator.change(bytes("other"), List.of(INCREMENT), rig.deadline(), second);
    rig.world.await(() -> second.ended);
    assertThat(sum(second)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1e400", "1e-6000", "1e-2000000000", "1e999999999"})
  void anAmountOutOfRangeFailsOnlyItsOwnCommand(String amount) {
    begin(INCREMENT, 1000);
    var odd = begin(List.of(new Command.AddDecimal(new BigDecimal(amount)), INCREMENT), 1000);
    var beside = run(INCREMENT);
    assertThat(odd.success())
        .extracting(Answer::status)
        .containsExactly(Answer.Status.OVERFLOW, Answer.Status.DONE);
    assertThat(sum(beside)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"inf", "-Infinity"})
  void aSumWithAStoredInfinityIsOutOfRangeAsInRedis(String stored) {
    rig.put(stored).success();
    var sum = run(new Command.AddDecimal(BigDecimal.ONE));
    assertThat(sum.success()).extracting(Answer::status).containsExactly(Answer.Status.OVERFLOW);
  }

  @Test
  void aMalformedCommandCannotBeMade() {
    assertThatNullPointerException()
        .isThrownBy(() -> new Command.Put(KEY, null, When.ALWAYS, null, false));
    assertThatNullPointerException()
        .isThrownBy(() -> new Command.Put(KEY, Life.KEEP, null, null, false));
    assertThatNullPointerException().isThrownBy(() -> new Command.Expire(null, 0, false));
    assertThatNullPointerException().isThrownBy(() -> new Life(null, 0));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Command.Expire(Life.ENDLESS, 256, false));
  }

  @Test
  void aCallbackThatThrowsKeepsNoOtherCallFromHearingOfTheClose() {
    var before = begin(INCREMENT, 1000);
    rig.coordinator.delete(
        KEY,
        rig.deadline(),
        new Operations.Outcome<>() {
          @Override
          public void succeeded(Boolean existed) {}

          @Override
          public void failed(Failure failure, String reason) {
            throw new IllegalStateException("its own mistake");
          }
        });
    Rig.Heard<Boolean> after = rig.new Heard<>();
    rig.coordinator.delete(KEY, rig.deadline(), after);
    assertThatIllegalStateException().isThrownBy(rig.coordinator::close);
    rig.world.runFor(Duration.ZERO);
    assertThat(List.of(before, after)).allMatch(heard -> heard.failure == Failure.REFUSED);
  }

  /** Another write lands between the command's read and its round. */
  private Rig.Heard<List<Answer>> overtaken(Command command, byte[] read, byte[] found) {
    long counter = rig.node(1).item(KEY).version().counter();
    int before = rig.heard(Request.Change.class).size();
    for (ScriptedReplica voter : rig.voters()) {
      voter.syncNanos = () -> 10 * MILLI;
      voter.store(new Item(KEY, new Version(counter + 1, 0, 0), 0, read));
    }
    var heard = begin(command, 1000);
    rig.world.await(() -> rig.heard(Request.Change.class).size() > before);
    rig.voters()
        .forEach(each -> each.store(new Item(KEY, new Version(counter + 2, 0, 0), 0, found)));
    rig.world.await(() -> heard.ended);
    return heard;
  }

  @Test
  void aTimeEndsAKeyAtOnceOnlyIfTwoClocksHavePassedIt() {
    rig.hold(4, 4, 4);
    rig.voters().forEach(voter -> voter.nowMillis = 5100);
    rig.node(2).nowMillis = 5000;
    assertThat(
            run(new Command.Expire(Life.at(5050), 0, false)).success().getFirst().after().exists())
        .isTrue();
    rig.hold(9, 9, 9);
    assertThat(
            run(new Command.Expire(Life.at(5000), 0, false)).success().getFirst().after().exists())
        .isFalse();
  }

  @Test
  void onlyCommandsThatNeedTheTimeAreRefusedWhileTheClocksDisagree() {
    rig.hold(4, 4, 4);
    rig.voters().forEach(voter -> voter.clocksAgree = false);
    for (Life life : List.of(Life.after(1000), Life.at(4000))) {
      assertThat(run(new Command.Expire(life, 0, false)).reason).isEqualTo(Time.DISPUTED);
    }
    assertThat(run(new Command.Expire(Life.at(6000), 0, false)).success().getFirst().isDone())
        .isTrue();
  }

  private void declineAll(Reason reason, Class<? extends Request> type) {
    rig.voters().forEach(voter -> voter.declines = each -> type.isInstance(each) ? reason : null);
  }

  private Rig.Heard<List<Answer>> begin(Command command, long millis) {
    return begin(List.of(command), millis);
  }

  private Rig.Heard<List<Answer>> begin(List<Command> commands, long millis) {
    Rig.Heard<List<Answer>> heard = rig.new Heard<>();
    rig.coordinator.change(KEY, commands, rig.world.nowNanos() + millis * MILLI, heard);
    return heard;
  }

  private Rig.Heard<List<Answer>> run(Command command) {
    var heard = begin(command, 1000);
    rig.world.await(() -> heard.ended);
    return heard;
  }

  private static Long sum(Rig.Heard<List<Answer>> heard) {
    return Numbers.integer(heard.success().getFirst().after().value());
  }
}
