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
  /** What a user is told of {@link Status#TOO_LARGE}, unless the reply names the limit. */
  public static final String TOO_LARGE = "a conditional write takes values of at most 1 MiB";

  /** What a user is told of {@link Status#TOO_MUCH_WORK}. */
  public static final String TOO_MUCH_WORK =
      "the commands together are over the limit on work, so none was applied; send fewer at once";

  /** What a user is told of {@link Status#FAILED}. */
  public static final String FAILED =
      "a command met an internal error, which is logged; nothing was applied";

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
    /**
     * The value is, or would be, too large for a conditional write, or a command on a collection
     * passes the limit that its reply names.
     */
    TOO_LARGE,
    /** The key holds another type than the command works on. */
    WRONG_TYPE,
    /**
     * A {@link Command.Guard} has kept it from running, or has undone it. If it has a reply, it is
     * a {@link #refusal}.
     */
    ABORTED,
    /** Nothing of its request was applied, since that would hold up a replica for too long. */
    TOO_MUCH_WORK,
    /**
     * Nothing of its request was applied, since one of the commands met a bug. Or a script of its
     * transaction was stopped, or a command passed a limit, and the reply says why.
     */
    FAILED,
    /** A script changed nothing, since it passed a limit or did what only Redis can. */
    STOPPED
  }

  /** For a script that could not run just now. Its reply is the reason. */
  public static Answer refusal(String reason, Content found, long nowMillis) {
    return new Answer(Status.ABORTED, found, found, nowMillis, reason.getBytes(UTF_8));
  }

  Answer withoutValues() {
    return new Answer(status, before.withValue(null), after.withValue(null), nowMillis, reply);
  }

  /** It still shows what it did, which a later answer takes back. */
  Answer undone() {
    return new Answer(Status.ABORTED, before, after, nowMillis);
  }

  /** Whether the command ended in an error. A condition that is not met is none. */
  public boolean hasFailed(Command command) {
    return switch (status) {
      case DONE -> false;
      case ABORTED -> reply != null;
      case SKIPPED ->
          (command instanceof Command.Typed || command instanceof Command.Across)
              && reply != null
              && ResultWire.isProblem(reply);
      default -> true;
    };
  }

  public boolean isDone() {
    return status == Status.DONE;
  }

  /** The reply of a {@link Command.Typed} that was not aborted. */
  public Result result() {
    return ResultWire.decode(Objects.requireNonNull(reply, "only typed commands have results"));
  }
}
