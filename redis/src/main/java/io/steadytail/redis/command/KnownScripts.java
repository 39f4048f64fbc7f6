package io.steadytail.redis.command;

import io.steadytail.protocol.change.Command.Add;
import io.steadytail.redis.pipeline.Atom;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.ChangeCall;
import io.steadytail.redis.resp.Resp;

/**
 * {@code EVAL} runs no Lua. It only knows the two scripts by which django-redis increments, because
 * that library answers an error by reading and then writing, and so loses counts without a word.
 * For the same reason, a failure must not reach it as an ordinary error.
 */
final class KnownScripts {
  private static final int LONGEST_BYTES = 1024;
  private static final String INCREMENT = "return redis.call('INCRBY', KEYS[1], ARGV[1])";
  private static final String INCREMENT_IF_PRESENT =
      "local exists = redis.call('EXISTS', KEYS[1]) if (exists == 1) then "
          + INCREMENT
          + " else return false end";

  private KnownScripts() {}

  static Call eval(Arguments words) {
    String script =
        words.bytes(1).length > LONGEST_BYTES ? "" : words.text(1).strip().replaceAll("\\s+", " ");
    boolean known = script.equals(INCREMENT) || script.equals(INCREMENT_IF_PRESENT);
    if (!known || words.count() != 5 || words.integer(2) != 1) {
      throw Rejected.unlikeRedis(
          "ERR Steadytail runs no scripts; use a conditional write or MULTI");
    }
    var add = new Add(words.integer(4), script.equals(INCREMENT));
    return ChangeCall.of(
            words.key(3),
            new Atom(
                add, answer -> answer.isDone() ? Resp.of(ChangeCommands.sum(answer)) : Resp.NIL))
        .failingAsOutage();
  }
}
