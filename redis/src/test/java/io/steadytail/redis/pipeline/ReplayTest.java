package io.steadytail.redis.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Patch;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Answers;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Commands.Applied;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Life;
import io.steadytail.protocol.change.Sequence;
import io.steadytail.protocol.change.Watch;
import io.steadytail.protocol.collection.PagedRows;
import io.steadytail.protocol.collection.PagedRows.Source;
import io.steadytail.protocol.collection.Paging;
import io.steadytail.protocol.collection.Verb;
import io.steadytail.protocol.collection.Work;
import io.steadytail.redis.resp.Resp;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplayTest {
  private static final long NOW_MILLIS = 1000;

  private final Random random = new Random(1);

  @Test
  void aReplayedTransactionLeavesAndAnswersWhatThePlainOneDoes() {
    Set<Verb> succeeded = EnumSet.noneOf(Verb.class);
    Content content = Content.ABSENT;
    for (int round = 0; round < 20_000; round++) {
      List<Command> commands = transaction(content);
      List<Atom> atoms = commands.stream().map(each -> new Atom(each, _ -> Resp.NIL)).toList();

      Applied plain = send(commands, content);
      Applied quiet = send(Replay.request(atoms), content);

      assertThat(text(quiet.result())).as("%s", commands).isEqualTo(text(plain.result()));
      assertThat(texts(commands, Replay.answers(atoms, quiet.answers())))
          .as("%s", commands)
          .isEqualTo(texts(commands, plain.answers()));
      for (int i = 0; i < commands.size(); i++) {
        if (commands.get(i) instanceof Command.Typed typed
            && !plain.answers().get(i).hasFailed(typed)) {
          succeeded.add(typed.verb());
        }
      }
      content = plain.result();
    }
    assertThat(succeeded).containsExactly(Verb.values());
  }

  /** The hash is too large for an array from the start, or once it has the new fields. */
  @ParameterizedTest
  @CsvSource({"2600, 1, 1000", "1000, 100, 1000", "65500, 100, 0"})
  void aReplayIsVoidIfTheCoordinatorCouldNotFollowIt(int fields, int added, int valueBytes) {
    PagedRows rows = pagesWith(fields, valueBytes);
    List<Command> commands =
        List.of(hset("new", added, valueBytes), new Command.Typed(Verb.HKEYS, List.of(), 0));
    List<Atom> atoms = commands.stream().map(each -> new Atom(each, _ -> Resp.NIL)).toList();
    Content base = Content.of(rows, 0);

    Applied applied = Commands.apply(Replay.request(atoms), base, NOW_MILLIS);

    assertThat(Commands.apply(commands.subList(0, 1), base, NOW_MILLIS).changes()).isTrue();
    assertThat(Answers.areVoided(applied.answers())).isTrue();
    assertThat(applied.result()).isSameAs(base);
  }

  /** As a replica has stored and read them. */
  private static PagedRows pagesWith(int fields, int valueBytes) {
    Content hash = Content.ABSENT;
    for (int had = 0; had < fields; had += 500) {
      Command more = hset(had / 500 + ":", Math.min(500, fields - had), valueBytes);
      Content grown = Commands.apply(List.of(more), hash, NOW_MILLIS).result();
      byte[] value = grown.pages() == null ? grown.value() : grown.pages().packed();
      Patch whole = Paging.DEFAULT.wholePatchOf(ValueType.HASH, value);
      hash = Content.of(PagedRows.of(ValueType.HASH, Version.ABSENT, whole, Source.NONE), 0);
    }
    return hash.pages();
  }

  private static Command hset(String prefix, int fields, int valueBytes) {
    List<byte[]> words =
        IntStream.range(0, fields)
            .boxed()
            .flatMap(i -> Stream.of((prefix + i).getBytes(UTF_8), new byte[valueBytes]))
            .toList();
    return new Command.Typed(Verb.HSET, words, 0);
  }

  /** As a coordinator and a round do it. */
  private static Applied send(List<Command> commands, Content content) {
    List<Command> timed = commands.stream().map(each -> Commands.asOf(NOW_MILLIS, each)).toList();
    Applied applied =
        Commands.apply(
            timed,
            new Sequence(
                content, NOW_MILLIS, Watch::exists, ReplayTest::interpret, Work.unlimited()));
    assertThat(Answers.areVoided(applied.answers())).isFalse();
    return new Applied(Answers.decode(Answers.encode(timed, applied.answers())), applied.result());
  }

  /** A script stores its own text, unless that is empty. */
  private static Answer interpret(Command.Script script, Content found, long nowMillis) {
    byte[] reply = "+OK\r\n".getBytes(UTF_8);
    return script.call().length == 0
        ? new Answer(Answer.Status.SKIPPED, found, found, nowMillis, reply)
        : new Answer(Answer.Status.DONE, found, Content.of(script.call(), 0), nowMillis, reply);
  }

  private List<Command> transaction(Content content) {
    ValueType usual = content.exists() ? content.type() : any(Verb.values()).type();
    Verb[] suiting =
        Stream.of(Verb.values()).filter(verb -> verb.type() == usual).toArray(Verb[]::new);
    List<Command> commands = new ArrayList<>();
    int count = random.nextInt(1, 16);
    if (random.nextInt(8) == 0) {
      commands.add(
          new Command.IfUnchanged(new Watch(Version.ABSENT, random.nextBoolean(), 0), count));
    }
    for (int i = 0; i < count; i++) {
      commands.add(
          switch (random.nextInt(16)) {
            case 0, 1 -> typed(any(Verb.values()));
            case 2, 3 -> untyped();
            case 4 -> new Command.Script(value(), 100, true, 0);
            default -> usual == ValueType.STRING ? untyped() : typed(any(suiting));
          });
    }
    return commands;
  }

  private Command untyped() {
    boolean returnsOld = random.nextBoolean();
    Life life =
        any(Life.KEEP, Life.ENDLESS, Life.after(0), Life.after(50), Life.at(500), Life.at(5000));
    return switch (random.nextInt(7)) {
      case 0 -> new Command.Put(value(), life, any(Command.When.values()), expected(), returnsOld);
      case 1 -> new Command.Delete(expected(), returnsOld);
      case 2 -> new Command.Expire(life, any(0, 0, 1, 2, 4, 8), returnsOld);
      case 3 -> new Command.Add(any(1L, Long.MAX_VALUE));
      case 4 -> new Command.AddDecimal(new BigDecimal("0.5"));
      case 5 -> new Command.Append(value());
      default -> new Command.Look(returnsOld);
    };
  }

  private Command typed(Verb verb) {
    List<byte[]> words =
        Stream.of(wordsOf(verb).split(" ", -1))
            .filter(word -> !word.isEmpty())
            .map(word -> word.replace("@", "m" + random.nextInt(8)))
            .map(word -> word.replace("#", Integer.toString(random.nextInt(4))).getBytes(UTF_8))
            .toList();
    return new Command.Typed(verb, words, random.nextLong());
  }

  /** With @ for any member, and # for any digit. */
  private static String wordsOf(Verb verb) {
    return switch (verb) {
      case HLEN, HGETALL, HKEYS, HVALS, SCARD, SMEMBERS, ZCARD -> "";
      case HGET, HSTRLEN, HEXISTS, SISMEMBER, ZSCORE, ZRANK, ZREVRANK, HDEL, SREM, ZREM -> "@";
      case HMGET, SADD, SMISMEMBER, ZMSCORE, GEOPOS, GEOHASH -> "@ @ @ @";
      case HSET, HMSET -> "@ # @ #";
      case HSETNX, HINCRBY, HINCRBYFLOAT -> "@ #";
      case HGETDEL -> "FIELDS 2 @ @";
      case HRANDFIELD, SRANDMEMBER, ZRANDMEMBER, SPOP, ZPOPMIN, ZPOPMAX -> "#";
      case HSCAN, SSCAN, ZSCAN -> "0";
      case ZADD -> "# @ # @ # @ # @";
      case ZINCRBY -> "# @";
      case ZREMRANGEBYRANK, ZREMRANGEBYSCORE, ZCOUNT, ZRANGE, ZREVRANGE -> "# #";
      case ZRANGEBYSCORE, ZREVRANGEBYSCORE -> "# (#";
      case ZREMRANGEBYLEX, ZLEXCOUNT, ZRANGEBYLEX, ZREVRANGEBYLEX -> "[@ (@";
      case GEOADD -> "# # @ # # @";
      case GEODIST -> "@ @";
      case GEOSEARCH -> "FROMLONLAT # # BYRADIUS 300 km";
      case GEORADIUS, GEORADIUS_RO -> "# # 300 km";
      case GEORADIUSBYMEMBER, GEORADIUSBYMEMBER_RO -> "@ 300 km";
    };
  }

  private byte[] value() {
    return any("", "1", "a").getBytes(UTF_8);
  }

  private byte @Nullable [] expected() {
    return random.nextInt(4) == 0 ? value() : null;
  }

  @SafeVarargs
  private <T> T any(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** All that a reply may be made of, which is what travels. */
  private static List<String> texts(List<Command> commands, List<Answer> answers) {
    return Answers.decode(Answers.encode(commands, answers)).stream()
        .map(ReplayTest::text)
        .toList();
  }

  private static String text(Answer answer) {
    // No reply shows a collection's stored bytes, or what an aborted command found.
    Content before = answer.before();
    boolean shows = before.suits(ValueType.STRING) && answer.status() != Answer.Status.ABORTED;
    Content shown = shows ? before : before.withValue(null);
    return answer.status()
        + text(shown)
        + text(answer.after())
        + answer.nowMillis()
        + Arrays.toString(answer.reply());
  }

  private static String text(Content content) {
    return content.withValue(null) + Arrays.toString(content.value());
  }
}
