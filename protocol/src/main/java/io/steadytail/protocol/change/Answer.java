package io.steadytail.protocol.change;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.protocol.collection.Result;
import io.steadytail.protocol.collection.ResultWire;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one command found, and what it left.
 *
 * @param nowMillis the replicas' time when it ran, or zero if their clocks disagreed
 * @param reply what a command on a hash, set or sorted set replies, or a script. Others have none
 */
public record Answer(
    Status status, Content before, Content after, long nowMillis, byte @Nullable [] reply) {
  public Answer(Status status, Content before, Content after, long nowMillis) {
    this(status, before, after, nowMillis, null);
  }

  /** Only {@link #DONE} changes the key. */
  public enum Status {
    DONE,
    /** Its condition failed, or it only looks. */
    SKIPPED,
    NOT_AN_INTEGER,
    NOT_A_NUMBER,
    /** The sum is out of range. */
    OVERFLOW,
    /** The value is, or would be, too large for a conditional write. */
    TOO_LARGE,
    /** The key holds another type than the command works on. */
    WRONG_TYPE,
    /**
     * It did not run, since the key has changed: see {@link Command.IfUnchanged}. If it has a
     * reply, it is a {@link #refusal}.
     */
    ABORTED
  }

  /** For a script that could not run just now. Its reply is the reason. */
  public static Answer refusal(String reason, Content found, long nowMillis) {
    return new Answer(Status.ABORTED, found, found, nowMillis, reason.getBytes(UTF_8));
  }

  Answer withoutValues() {
    return new Answer(status, before.withValue(null), after.withValue(null), nowMillis, reply);
  }

  public boolean isDone() {
    return status == Status.DONE;
  }

  /** The reply of a {@link Command.Typed} that was not aborted. */
  public Result result() {
    return ResultWire.decode(Objects.requireNonNull(reply, "only typed commands have results"));
  }
}
