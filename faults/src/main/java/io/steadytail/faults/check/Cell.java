package io.steadytail.faults.check;

import io.steadytail.faults.history.Call;
import io.steadytail.faults.history.Step;
import org.jspecify.annotations.Nullable;

/**
 * What a key holds, and what each command does to it, by docs/commands.md.
 *
 * @param life null if the value is endless
 */
record Cell(String value, @Nullable Lifetime life) {
  static final Cell ABSENT = new Cell(Step.ABSENT, null);

  record Result(Cell cell, String reply) {}

  boolean exists() {
    return !value.equals(Step.ABSENT);
  }

  long earliestExpiry() {
    return life == null ? Long.MAX_VALUE : life.earliestEnd();
  }

  Result after(Step step, Call call) {
    Lifetime given = step.ttlMillis() == 0 ? null : Lifetime.of(call, step.ttlMillis());
    var written = new Cell(step.value(), given);
    var renewed = new Cell(value, given);
    return switch (step.verb()) {
      case GET -> new Result(this, value);
      case SET -> new Result(written, Step.YES);
      case DEL -> new Result(ABSENT, Step.YES);
      case SET_NX -> when(!exists(), written);
      case SET_XX -> when(exists(), written);
      case SET_XX_KEEPTTL -> when(exists(), new Cell(step.value(), life));
      case SET_IFEQ -> when(value.equals(step.expected()), written);
      case SET_GET -> new Result(written, value);
      case GETDEL -> new Result(ABSENT, value);
      case DELIFEQ -> when(value.equals(step.expected()), ABSENT);
      case APPEND -> {
        String longer = (exists() ? value : "") + step.value();
        yield new Result(new Cell(longer, life), Integer.toString(longer.length()));
      }
      case INCRBY -> {
        long sum = (exists() ? Long.parseLong(value) : 0) + Long.parseLong(step.value());
        yield new Result(new Cell(Long.toString(sum), life), Long.toString(sum));
      }
      case EXPIRE -> when(exists(), renewed);
      case EXPIRE_NX -> when(exists() && life == null, renewed);
      case PERSIST -> when(life != null, new Cell(value, null));
      case GETEX -> new Result(exists() ? renewed : this, value);
    };
  }

  private Result when(boolean condition, Cell next) {
    return condition ? new Result(next, Step.YES) : new Result(this, Step.NO);
  }
}
