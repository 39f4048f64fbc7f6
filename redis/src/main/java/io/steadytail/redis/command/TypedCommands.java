package io.steadytail.redis.command;

import static io.steadytail.protocol.net.Rights.READ;
import static io.steadytail.protocol.net.Rights.WRITE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.protocol.change.Command.Typed;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Numbers;
import io.steadytail.protocol.collection.KeysVerb;
import io.steadytail.protocol.collection.OverLimit;
import io.steadytail.protocol.collection.Result;
import io.steadytail.protocol.collection.Scores;
import io.steadytail.protocol.collection.Transfers;
import io.steadytail.protocol.collection.Verb;
import io.steadytail.redis.command.Command.Keys;
import io.steadytail.redis.pipeline.Atom;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.ChangeCall;
import io.steadytail.redis.pipeline.ReadCall;
import io.steadytail.redis.resp.Resp;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** The commands on hashes, sets and sorted sets. Each {@link Verb} reads its own words. */
final class TypedCommands {
  private TypedCommands() {}

  static void register(Registry table) {
    for (Verb verb : Verb.values()) {
      Registry.Sessionless plan = (random, words) -> plan(verb, random, words);
      table.add(verb.redisName(), verb.arity(), Keys.FIRST, verb.writes() ? WRITE : READ, plan);
    }
    for (String name : List.of("sinter", "sunion", "sdiff")) {
      table.read(name, -2, Keys.ALL, TypedCommands::combine);
    }
    table.write("zmpop", -4, Keys.SECOND, TypedCommands::popFromFirst);

    table.refuse("blocking commands", "bzpopmin bzpopmax bzmpop");
    table.refuse(
        "expiry of single fields",
        "hexpire hexpireat hexpiretime hpexpire hpexpireat hpexpiretime httl hpttl "
            + "hpersist hgetex hsetex");
  }

  private static Call plan(Verb verb, RandomGenerator random, Arguments words) {
    Call storing = KeysCommands.storingSearch(verb, words);
    if (storing != null) {
      return storing;
    }
    var typed = new Typed(verb, words.from(2), random.nextLong());
    return call(words.key(1), typed, TypedCommands::respOf);
  }

  /** Of one set, the union, the intersection and the difference are all that set. */
  private static Call combine(Arguments words) {
    if (words.count() > 2) {
      return KeysCommands.ofAll(KeysVerb.valueOf(words.keyword(0).toUpperCase(Locale.ROOT)), words);
    }
    return call(words.key(1), new Typed(Verb.SMEMBERS, List.of(), 0), TypedCommands::respOf);
  }

  private static Call popFromFirst(Arguments words) {
    long keys = words.positive(1, "ERR numkeys should be greater than 0");
    if (keys > words.count() - 3) {
      throw Rejected.syntax();
    }
    int side = 2 + (int) keys;
    Verb verb =
        switch (words.keyword(side)) {
          case "min" -> Verb.ZPOPMIN;
          case "max" -> Verb.ZPOPMAX;
          default -> throw Rejected.syntax();
        };
    boolean counted = words.count() > side + 2 && words.keyword(side + 1).equals("count");
    long count = counted ? words.positive(side + 2, "ERR count should be greater than 0") : 1;
    if (words.count() != side + (counted ? 3 : 1)) {
      throw Rejected.syntax();
    } else if (keys > 1) {
      List<byte[]> options = List.of(words.keyword(side).getBytes(UTF_8), Numbers.bytes(count));
      return KeysCommands.call(KeysVerb.ZMPOP, KeysCommands.keysOf(words, 2, (int) keys), options);
    }
    byte[] key = words.key(2);
    return call(
        key, new Typed(verb, List.of(Numbers.bytes(count)), 0), result -> popped(key, result));
  }

  private static Resp popped(byte[] key, Result result) {
    return respOf(Transfers.popped(key, result));
  }

  private static Call call(byte[] key, Typed typed, Function<Result, Resp> format) {
    if (typed.bytes() > Commands.MAX_BYTES) {
      throw Rejected.unlikeRedis("ERR a command's arguments are over the limit of 4 MiB");
    }
    try {
      typed.verb().checkLimits(typed.words());
    } catch (OverLimit limit) {
      throw Rejected.unlikeRedis(limit.problem().message());
    }
    var atom = new Atom(typed, answer -> format.apply(answer.result()));
    return typed.onlyLooks()
        ? ReadCall.working(
            key,
            atom,
            found -> format.apply(typed.lookAt(found == null ? Content.ABSENT : found.content())))
        : ChangeCall.of(key, atom);
  }

  static Resp respOf(Result result) {
    return switch (result) {
      case Result.Bytes(byte[] value) -> new Resp.Bulk(value);
      case Result.Int(long value) -> Resp.of(value);
      case Result.Many(Result.Shape shape, List<Result> items) ->
          switch (shape) {
            case LIST -> new Resp.Array(all(items));
            case SET -> new Resp.Members(all(items));
            case MAP -> new Resp.Pairs(all(items));
            case PAIRS -> new Resp.Couples(all(items));
          };
      case Result.Score(double value) -> new Resp.Decimal(Scores.text(value));
      case Result.Degrees(double value) -> new Resp.Decimal(Scores.degrees(value));
      case Result.Problem(String message) -> Resp.error(message);
      case Result.Word word ->
          switch (word) {
            case OK -> Resp.OK;
            case NIL -> Resp.NIL;
            case NO_LIST -> Resp.NO_LIST;
          };
    };
  }

  private static List<Resp> all(List<Result> items) {
    List<Resp> replies = new ArrayList<>(items.size());
    for (Result item : items) {
      replies.add(respOf(item));
    }
    return replies;
  }
}
