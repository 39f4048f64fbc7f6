package io.steadytail.protocol.change;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Answer.Status;
import io.steadytail.protocol.change.Command.Typed;
import io.steadytail.protocol.change.Commands.Applied;
import io.steadytail.protocol.collection.Result;
import io.steadytail.protocol.collection.Table;
import io.steadytail.protocol.collection.Verb;
import io.steadytail.protocol.collection.Work;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What one request may cost (C15), and what is left of one that fails. */
class CommandsTest {
  private static final Content LARGE_HASH = made(typed(Verb.HSET, "a", "v".repeat(1_000_000)));
  private static final Content FULL_SET = made(ofMembers(Verb.SADD, Table.MAX_SIZE));

  @Test
  void looksBetweenEditsStopBeforeTheyHaveCopiedTheValueHundredsOfTimes() {
    List<Command> commands = times(512, typed(Verb.HSET, "n", "1"), new Command.Look(true));
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = thread.getCurrentThreadAllocatedBytes();
    assertVoided(commands, LARGE_HASH, Status.TOO_LARGE);
    assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(64 << 20);
  }

  @Test
  void workIsCountedAcrossCommandsEvenIfTheirRepliesAreShort() {
    Command add = typed(Verb.SADD, "0");
    for (Command heavy :
        List.of(typed(Verb.SSCAN, "0", "MATCH", "none"), typed(Verb.SRANDMEMBER, "-200000"))) {
      assertVoided(times(60, typed(Verb.SREM, "0"), heavy, add), FULL_SET, Status.TOO_MUCH_WORK);
    }
  }

  @Test
  void aFullCollectionCanBeEmptiedAndFilledAgainOrListedEightTimes() {
    Command fill = ofMembers(Verb.GEOADD, 60_000, "13.4", "52.5");
    Applied refilled =
        Commands.apply(List.of(typed(Verb.ZREMRANGEBYRANK, "0", "-1"), fill), made(fill), 0);
    assertThat(refilled.answers()).extracting(Answer::result).containsOnly(Result.of(60_000));
    assertThat(Commands.apply(times(8, typed(Verb.SMEMBERS)), FULL_SET, 0).answers())
        .extracting(Answer::status)
        .containsOnly(Status.SKIPPED);
  }

  @Test
  void itCanAlsoBeEmptiedByName() {
    Command fill = ofMembers(Verb.ZADD, 60_000, "1");
    Command empty = ofMembers(Verb.ZREM, 60_000);
    Command refill = ofMembers(Verb.GEOADD, 60_000, "13.4", "52.5");
    assertThat(Commands.apply(List.of(empty, refill), made(fill), 0).answers())
        .extracting(Answer::status)
        .containsOnly(Status.DONE);
  }

  @Test
  void itCanBeSearchedEightTimesFromAnyDistance() {
    Content crowd = made(ofMembers(Verb.GEOADD, 60_000, "13.4", "52.5"));
    for (String from : List.of("13.4 52.5", "13.1 52.5", "13.2 52.38", "13.39 52.49")) {
      String search = "FROMLONLAT " + from + " BYRADIUS 90 KM ASC COUNT 5";
      List<Command> searches = times(8, typed(Verb.GEOSEARCH, search.split(" ", -1)));
      assertThat(Commands.apply(searches, crowd, 0).answers())
          .extracting(Answer::status)
          .containsOnly(Status.SKIPPED);
    }
  }

  @Test
  void aSearchForTheNearestDoesNotMeasureACrowdOutsideItsAreaAgainAndAgain() {
    Content crowd = made(ofMembers(Verb.GEOADD, 60_000, "13.4", "52.5"));
    String search = "FROMLONLAT 13.401 52.5 BYBOX 0.01 20000 KM COUNT 1";
    Applied applied =
        Commands.apply(List.of(typed(Verb.GEOSEARCH, search.split(" ", -1))), crowd, 0);
    assertThat(applied.answers().getFirst().result()).isEqualTo(Result.EMPTY);
  }

  @Test
  void anAddStopsAtTheFirstMemberTooManyOrBeforeItBegins() {
    assertThat(workOfRefusing(ofMembers(Verb.SADD, 380_000))).isZero();
    assertThat(workOfRefusing(ofMembers(Verb.SADD, 130_000)))
        .isEqualTo(Work.Step.WORD.nanosFor(130_000) + Work.Step.EDIT.nanosFor(Table.MAX_SIZE + 1));
  }

  /** No command is known to throw, but bytes that are no hash make any do so. */
  @Test
  void aBugInACommandFailsOnlyItsRequest() {
    var broken = new Content(new byte[] {-1, -1}, 2, 0, ValueType.HASH);
    Command expire = new Command.Expire(Life.at(5), 0, false);
    assertVoided(List.of(expire, typed(Verb.HSET, "a", "1")), broken, Status.FAILED);
    assertThat(typed(Verb.HGET, "a").lookAt(broken))
        .isEqualTo(new Result.Problem("ERR " + Answer.FAILED));
  }

  /** As when callers share a request, so the table has edits that are not merged yet. */
  @Test
  void aChainThatFailsIsAsIfItHadNeverBeenSent() {
    var random = new Random(1);
    List<Command> choice =
        List.of(
            typed(Verb.HSET, "a", "text"),
            typed(Verb.HSET, "b", "1"),
            typed(Verb.HINCRBY, "a", "1"),
            typed(Verb.HINCRBY, "b", "1"),
            typed(Verb.HDEL, "a"),
            typed(Verb.HGETALL),
            new Command.Add(1),
            new Command.Delete(null, false),
            new Command.Expire(Life.at(5), 0, false));
    int undone = 0;
    for (int trial = 0; trial < 2000; trial++) {
      List<Command> request = new ArrayList<>();
      List<Command> sound = new ArrayList<>();
      for (int chains = 0; chains < 6; chains++) {
        List<Command> chain = random.ints(3, 0, choice.size()).mapToObj(choice::get).toList();
        Content found = Commands.apply(sound, Content.ABSENT, 0).result();
        Applied bare = Commands.apply(chain, found, 0);
        boolean fails =
            IntStream.range(0, 3).anyMatch(i -> bare.answers().get(i).hasFailed(chain.get(i)));
        undone += fails && bare.changes() ? 1 : 0;
        sound.addAll(fails ? List.of() : chain);
        request.add(new Command.AllOrNothing(chain.size()));
        request.addAll(chain);
      }
      ByteBuf sent = Unpooled.buffer();
      ChangeWire.writeCommands(sent, request);
      Applied applied = Commands.apply(ChangeWire.readCommands(sent), Content.ABSENT, 0);
      Applied expected = Commands.apply(sound, Content.ABSENT, 0);
      List<Answer> heard = Answers.decode(Answers.encode(request, applied.answers()));
      assertThat(applied.result().value()).isEqualTo(expected.result().value());
      assertThat(heard.getLast().after().withValue(null))
          .isEqualTo(expected.result().withValue(null));
      assertThat(effectsOf(heard)).isEqualTo(effectsOf(expected.answers()));
    }
    assertThat(undone).isGreaterThan(1000);
  }

  private static List<String> effectsOf(List<Answer> answers) {
    return answers.stream()
        .filter(Answer::isDone)
        .map(done -> done.after().withValue(null) + Arrays.toString(done.reply()))
        .toList();
  }

  /** Also on the wire, where release 0.4.0 must find a status that it knows. */
  private static void assertVoided(List<Command> commands, Content base, Status cause) {
    Applied applied = Commands.apply(commands, base, 0);
    assertThat(applied.result()).isSameAs(base);
    byte[] sent = Answers.encode(commands, applied.answers());
    assertThat(Answers.decode(sent))
        .hasSameSizeAs(commands)
        .allMatch(answer -> answer.status() == cause && answer.reply() == null);
    assertThat((int) sent[sent.length - 2]).isEqualTo(Status.TOO_LARGE.ordinal());
  }

  private static long workOfRefusing(Command command) {
    Work work = Work.unlimited();
    Answer answer =
        new Sequence(Content.ABSENT, 0, watch -> false, Sequence.Scripts.NONE, work).run(command);
    assertThat(answer.status()).isEqualTo(Status.TOO_LARGE);
    return work.spentNanos();
  }

  private static Content made(Command command) {
    return Commands.apply(List.of(command), Content.ABSENT, 0).result();
  }

  private static List<Command> times(int count, Command... commands) {
    return nCopies(count, commands).stream().flatMap(Stream::of).toList();
  }

  private static Command ofMembers(Verb verb, int count, String... beforeEach) {
    return typed(
        verb,
        IntStream.range(0, count)
            .mapToObj(i -> Integer.toString(i, Character.MAX_RADIX))
            .flatMap(name -> Stream.concat(Stream.of(beforeEach), Stream.of(name)))
            .toArray(String[]::new));
  }

  private static Typed typed(Verb verb, String... words) {
    return new Typed(verb, Stream.of(words).map(word -> word.getBytes(UTF_8)).toList(), 0);
  }
}
