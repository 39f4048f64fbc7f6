package io.steadytail.client;

import static io.steadytail.client.Rig.KEY;
import static io.steadytail.client.Rig.MILLI;
import static io.steadytail.client.Rig.bytes;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.ClusterVersion;
import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Answer.Status;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.protocol.change.Life;
import io.steadytail.protocol.change.Watch;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Nothing that one caller sends changes the outcome of another in its request (C14). */
class SharingTest {
  private static final Command APPEND = new Command.Append(new byte[1]);
  private static final Command LOOK = new Command.Look(true);
  private static final Watch STALE = new Watch(Version.ABSENT, true, 0);

  /** How each of these ends does not depend on which others came before it. */
  private static final List<List<Command>> CALLS =
      List.of(
          List.of(APPEND),
          List.of(APPEND, LOOK),
          nCopies(5, List.of(APPEND, LOOK)).stream().flatMap(List::stream).toList(),
          List.of(new Command.Append(new byte[200_000])),
          List.of(new Command.IfUnchanged(STALE, 1), APPEND),
          List.of(new Command.IfUnchanged(STALE, 2), APPEND),
          List.of(APPEND, new Command.IfUnchanged(STALE, Integer.MAX_VALUE)),
          List.of(new Command.Delete(bytes("other"), false)),
          List.of(new Command.Expire(Life.after(60_000), 0, false)),
          List.of(new Command.Put(KEY, Life.at(4000), Command.When.ABSENT, null, false)));

  enum Trouble {
    NONE,
    CLOCKS_DISAGREE,
    DISKS_FULL,
    NOT_UPGRADED;

    boolean offers(List<Command> commands) {
      return this != NOT_UPGRADED
          || commands.stream().allMatch(each -> each.since() == ClusterVersion.FIRST);
    }

    Reason declines(Request request) {
      return switch (request) {
        case Request.Read read when this == DISKS_FULL && read.want() == Request.Want.TO_WRITE ->
            Reason.DISK_FULL;
        case Request.Change _ when this == DISKS_FULL -> Reason.DISK_FULL;
        case Request.Change change when this == CLOCKS_DISAGREE && change.isUnread() ->
            Reason.ABSTAINS;
        case Request.Change change when !offers(change.commands()) -> Reason.NOT_UPGRADED;
        default -> null;
      };
    }
  }

  @ParameterizedTest
  @EnumSource
  void sharingNeverShowsInTheAnswers(Trouble trouble) {
    List<?> alone = CALLS.stream().map(call -> outcomeAlone(rigWith(trouble), call)).toList();
    var random = new Random(1);
    for (int burst = 0; burst < 15; burst++) {
      Rig rig = rigWith(trouble);
      List<Integer> calls = random.ints(12, 0, CALLS.size()).boxed().toList();
      // Each request is confirmed to a second proposer too, by when a hurried caller may have left.
      rig.node(1 + random.nextInt(3)).losesAnswers = true;
      var heard =
          calls.stream()
              .map(
                  call -> {
                    begin(rig, List.of(APPEND), 1 + random.nextInt(150));
                    return begin(rig, CALLS.get(call), 30_000);
                  })
              .toList();

      for (int i = 0; i < calls.size(); i++) {
        if (trouble.offers(CALLS.get(calls.get(i)))) {
          assertThat(outcome(rig, heard.get(i)))
              .as("call %d of %s", i, calls)
              .isEqualTo(alone.get(calls.get(i)));
        }
      }
    }
  }

  @Test
  void aRunawayScriptRefusesNobodyElses() {
    Command runaway = new Command.Script(new byte[1], 100, false, 0);
    Command harmless = new Command.Script(new byte[0], 100, false, 0);
    Interpreter interpreter =
        (job, loop, then) -> {
          var applied =
              job.commands().stream().anyMatch(script -> script.bytes() == runaway.bytes())
                  ? job.refused("the process has ended")
                  : job.apply(
                      (_, found, now) -> new Answer(Status.SKIPPED, found, found, now, KEY));
          loop.execute(() -> then.accept(applied));
        };
    var rig = new Rig(Rig.IN_ORDER.withInterpreter(interpreter));

    var heard =
        Stream.of(harmless, harmless, runaway, harmless)
            .map(script -> begin(rig, List.of(script), 1000))
            .toList();

    assertThat(heard.stream().map(each -> outcome(rig, each)))
        .containsExactly("[SKIPPED]", "[SKIPPED]", "[ABORTED]", "[SKIPPED]");
  }

  @Test
  void aPutIsNotRefusedForAnothersLifeWhileTheClocksDisagree() {
    Rig rig = rigWith(Trouble.CLOCKS_DISAGREE);
    var endless = Stream.generate(() -> rig.new Heard<Boolean>()).limit(20).toList();
    endless.forEach(heard -> rig.coordinator.put(KEY, KEY, Expiry.NEVER, rig.deadline(), heard));

    assertThat(rig.put("brief", new Expiry.After(1000)).reason).contains("clocks");

    rig.world.await(() -> endless.stream().allMatch(heard -> heard.ended));
    assertThat(endless).extracting(heard -> heard.reason).containsOnlyNulls();
  }

  private static Rig rigWith(Trouble trouble) {
    var rig = new Rig(Rig.IN_ORDER);
    for (ScriptedReplica voter : rig.voters()) {
      voter.store(new Item(KEY, new Version(1, 0, 0), 0, new byte[900_000]));
      voter.clocksAgree = trouble != Trouble.CLOCKS_DISAGREE;
      voter.declines = trouble::declines;
    }
    return rig;
  }

  private static Rig.Heard<List<Answer>> begin(Rig rig, List<Command> commands, long millis) {
    Rig.Heard<List<Answer>> heard = rig.new Heard<>();
    rig.coordinator.change(KEY, commands, rig.world.nowNanos() + millis * MILLI, heard);
    return heard;
  }

  private static String outcomeAlone(Rig rig, List<Command> commands) {
    return outcome(rig, begin(rig, commands, 30_000));
  }

  private static String outcome(Rig rig, Rig.Heard<List<Answer>> heard) {
    rig.world.await(() -> heard.ended);
    return heard.failure != null
        ? heard.failure.name()
        : heard.result.stream().map(Answer::status).toList().toString();
  }
}
