package io.steadytail.redis.command;

import io.steadytail.protocol.change.Command.Typed;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Numbers;
import io.steadytail.protocol.collection.OverLimit;
import io.steadytail.protocol.collection.Result;
import io.steadytail.protocol.collection.Scores;
import io.steadytail.protocol.collection.Verb;
import io.steadytail.redis.pipeline.Atom;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.ChangeCall;
import io.steadytail.redis.pipeline.ReadCall;
import io.steadytail.redis.resp.Resp;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;

/** The commands on hashes, sets and sorted sets. Each {@link Verb} reads its own words. */
final class TypedCommands {
  private TypedCommands() {}

  static Call plan(Verb verb, RandomGenerator random, Arguments words) {
    var typed = new Typed(verb, words.from(2), random.nextLong());
    return call(words.key(1), typed, TypedCommands::respOf);
  }

  /** Of one set, the union, the intersection and the difference are all that set. */
  static Call combine(Arguments words) {
    if (words.count() > 2) {
      throw Unsupported.SEVERAL_KEYS.refusalOf(words);
    }
    return call(words.key(1), new Typed(Verb.SMEMBERS, List.of(), 0), TypedCommands::respOf);
  }

  /** {@code ZMPOP} of one key. */
  static Call popFromFirst(Arguments words) {
    long keys = words.positive(1, "ERR numkeys should be greater than 0");
    if (keys > words.count() - 3) {
      throw Rejected.syntax();
    } else if (keys > 1) {
      throw Unsupported.SEVERAL_KEYS.refusalOf(words);
    }
    Verb verb =
        switch (words.keyword(3)) {
          case "min" -> Verb.ZPOPMIN;
          case "max" -> Verb.ZPOPMAX;
          default -> throw Rejected.syntax();
        };
    boolean counted = words.count() > 5 && words.keyword(4).equals("count");
    long count = counted ? words.positive(5, "ERR count should be greater than 0") : 1;
    if (words.count() != (counted ? 6 : 4)) {
      throw Rejected.syntax();
    }
    byte[] key = words.key(2);
    return call(
        key, new Typed(verb, List.of(Numbers.bytes(count)), 0), result -> popped(key, result));
  }

  private static Resp popped(byte[] key, Result result) {
    if (!(result instanceof Result.Many(_, List<Result> items))) {
      return respOf(result);
    }
    List<Resp> pairs =
        all(items).stream().gather(Gatherers.windowFixed(2)).<Resp>map(Resp.Array::new).toList();
    return pairs.isEmpty() ? Resp.NO_LIST : Resp.array(Resp.of(key), new Resp.Array(pairs));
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

  private static Resp respOf(Result result) {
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
