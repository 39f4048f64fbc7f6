package io.steadytail.redis.command;

import io.steadytail.protocol.net.Rights;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.resp.Resp;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the command table.
 *
 * @param arity the number of words, the name included; if negative, at least that many
 * @param needs null if it may be sent before logging in
 */
record Command(String name, int arity, Keys keys, @Nullable Rights needs, Handler handler) {
  /** Turns arguments into a call, or throws {@link Rejected}. */
  interface Handler {
    Call plan(Session session, Arguments arguments);
  }

  /** Which words are keys, in the terms of {@code COMMAND}. */
  enum Keys {
    NONE(0, 0, 0),
    FIRST(1, 1, 1),
    FIRST_TWO(1, 2, 1),
    SECOND(2, 2, 1),
    OF_SCRIPT(3, 3, 1),
    ALL(1, -1, 1),
    EVERY_OTHER(1, -1, 2);

    final int first;
    final int last;
    final int step;

    Keys(int first, int last, int step) {
      this.first = first;
      this.last = last;
      this.step = step;
    }
  }

  boolean accepts(int words) {
    return arity < 0 ? words >= -arity : words == arity;
  }

  boolean writes() {
    return needs != null && needs.include(Rights.WRITE);
  }

  Resp describe() {
    String flag = writes() ? "write" : keys == Keys.NONE ? "fast" : "readonly";
    return new Resp.Array(
        List.of(
            Resp.of(name),
            Resp.of(arity),
            Resp.array(new Resp.Status(flag)),
            Resp.of(keys.first),
            Resp.of(keys.last),
            Resp.of(keys.step),
            Resp.EMPTY,
            Resp.EMPTY,
            Resp.EMPTY,
            Resp.EMPTY));
  }
}
