package io.steadytail.protocol.change;

import io.steadytail.core.ClusterVersion;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.collection.KeysVerb;
import io.steadytail.protocol.collection.Result;
import io.steadytail.protocol.collection.Table;
import io.steadytail.protocol.collection.Verb;
import io.steadytail.protocol.collection.Work;
import io.steadytail.protocol.quorum.Time;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One step of a conditional write. A {@link Sequence} gives each its meaning. */
public sealed interface Command {
  /** Whether its effect or its caller needs the bytes of the value that it finds. */
  boolean readsValue();

  /** The value that the key must have, if there is such a condition. */
  default byte @Nullable [] expected() {
    return null;
  }

  /** The size of its operands. */
  default int bytes() {
    return 0;
  }

  /** How much of a request's {@link Commands#MAX_WEIGHT} it takes. */
  default int weight() {
    return 1;
  }

  /** Whether it may take room, which a full node refuses. */
  default boolean mayGrow() {
    return true;
  }

  /** Whether it so seldom leaves the key as it is that a read first would be wasted. */
  default boolean usuallyChanges() {
    return false;
  }

  /** The cluster version from which it may be proposed. */
  default int since() {
    return ClusterVersion.FIRST;
  }

  /** Whether it can only read, so that a quorum read answers it. */
  default boolean onlyLooks() {
    return false;
  }

  /** The expiry that it gives the key. */
  default Life life() {
    return Life.KEEP;
  }

  /** When a value is set. */
  enum When {
    ALWAYS,
    ABSENT,
    PRESENT
  }

  /** Governs so many of the {@link #commands} after it, and changes nothing itself. */
  sealed interface Guard extends Command {
    int commands();

    /** The same, for another number of commands. */
    Command governing(int count);

    @Override
    default int since() {
      return ClusterVersion.TYPES;
    }

    @Override
    default boolean readsValue() {
      return false;
    }

    @Override
    default boolean mayGrow() {
      return false;
    }
  }

  /** Aborts its commands, unless the key is as it was watched. */
  record IfUnchanged(Watch watch, int commands) implements Guard {
    public IfUnchanged {
      if (commands < 0) {
        throw new IllegalArgumentException("a watch guards " + commands + " commands");
      }
    }

    @Override
    public Command governing(int count) {
      return new IfUnchanged(watch, count);
    }
  }

  /**
   * If one of its commands {@linkplain Answer#hasFailed fails}, that one leaves the key as this
   * found it, and the others are aborted. Within another, it only joins that one.
   */
  record AllOrNothing(int commands) implements Guard {
    public AllOrNothing {
      if (commands < 1) {
        throw new IllegalArgumentException("all or nothing of " + commands + " commands");
      }
    }

    @Override
    public Command governing(int count) {
      return count == 0 ? new Look(false) : new AllOrNothing(count);
    }
  }

  /** A part of a request on several keys of one slot, which a {@link Keyspace} runs. */
  sealed interface OfSeveralKeys extends Command {
    @Override
    default int since() {
      return ClusterVersion.RELEASE_0_6;
    }

    @Override
    default boolean readsValue() {
      return false;
    }

    @Override
    default boolean mayGrow() {
      return false;
    }

    @Override
    default boolean onlyLooks() {
      return true;
    }
  }

  /**
   * Begins such a request. Any watch in it guards the whole.
   *
   * @param answerBytes the room that its caller has. If the answers need more, nothing is applied
   */
  record Atomically(Mode mode, int answerBytes) implements OfSeveralKeys {
    /** They travel by their positions. */
    public enum Mode {
      /** It changes nothing, and needs no right to write. */
      READ,
      /** A command that fails is left out, and the others are applied. */
      AS_IN_REDIS,
      ALL_OR_NOTHING
    }

    public Atomically {
      if (answerBytes < 0 || answerBytes > Answers.MAX_BYTES) {
        throw new IllegalArgumentException("no message holds " + answerBytes + " bytes");
      }
    }

    @Override
    public int weight() {
      return 0;
    }
  }

  /**
   * Names the keys of the commands that follow. A script or an {@link Across} takes them all, and
   * any other command the first.
   */
  record On(List<byte[]> keys) implements OfSeveralKeys {
    public On {
      if (keys.isEmpty()) {
        throw new IllegalArgumentException("a command needs a key");
      }
    }

    @Override
    public int bytes() {
      return bytesOf(keys);
    }

    @Override
    public int weight() {
      return 0;
    }
  }

  /** A command on several keys. Its {@link Answer#result} is what Redis would reply. */
  record Across(KeysVerb verb, List<byte[]> words) implements OfSeveralKeys {
    @Override
    public boolean readsValue() {
      return verb.readsValues();
    }

    @Override
    public boolean mayGrow() {
      return verb.mayGrow();
    }

    @Override
    public boolean onlyLooks() {
      return !verb.writes();
    }

    @Override
    public int bytes() {
      return bytesOf(words);
    }
  }

  private static int bytesOf(List<byte[]> words) {
    long bytes = 0;
    for (byte[] word : words) {
      bytes += Integer.BYTES + word.length;
    }
    return (int) Math.min(bytes, Integer.MAX_VALUE);
  }

  /** Changes nothing. */
  record Look(boolean readsValue) implements Command {
    @Override
    public boolean onlyLooks() {
      return true;
    }

    @Override
    public boolean mayGrow() {
      return false;
    }
  }

  /**
   * Replaces the value.
   *
   * @param expected if not null, the value that the key must have
   * @param returnsOld whether the caller wants the value that it found
   */
  record Put(byte[] value, Life life, When when, byte @Nullable [] expected, boolean returnsOld)
      implements Command {
    // In the compact form, javac drops the parameter's @Nullable.
    public Put(byte[] value, Life life, When when, byte @Nullable [] expected, boolean returnsOld) {
      this.value = Objects.requireNonNull(value, "value");
      this.life = Objects.requireNonNull(life, "life");
      this.when = Objects.requireNonNull(when, "when");
      this.expected = expected;
      this.returnsOld = returnsOld;
    }

    @Override
    public boolean readsValue() {
      return returnsOld || expected != null;
    }

    @Override
    public int bytes() {
      return value.length + (expected == null ? 0 : expected.length);
    }
  }

  /** Removes the key, if it has the {@code expected} value or none is given. */
  record Delete(byte @Nullable [] expected, boolean returnsOld) implements Command {
    @Override
    public boolean readsValue() {
      return returnsOld || expected != null;
    }

    @Override
    public int bytes() {
      return expected == null ? 0 : expected.length;
    }

    @Override
    public boolean mayGrow() {
      return false;
    }
  }

  /**
   * Gives a key that exists another expiry.
   *
   * @param conditions the sum of those below that must hold. No expiry counts as the latest
   */
  record Expire(Life life, int conditions, boolean returnsOld) implements Command {
    public static final int IF_ENDLESS = 1;
    public static final int IF_EXPIRING = 2;
    public static final int IF_LATER = 4;
    public static final int IF_SOONER = 8;

    public Expire {
      Objects.requireNonNull(life, "life");
      if ((conditions & ~(IF_ENDLESS | IF_EXPIRING | IF_LATER | IF_SOONER)) != 0) {
        throw new IllegalArgumentException(conditions + " is no sum of an expiry's conditions");
      }
    }

    @Override
    public boolean readsValue() {
      return returnsOld;
    }
  }

  /**
   * Adds to a signed 64-bit integer in decimal digits. An absent key counts as zero, if it {@code
   * creates} one.
   */
  record Add(long amount, boolean creates) implements Command {
    public Add(long amount) {
      this(amount, true);
    }

    @Override
    public boolean usuallyChanges() {
      return creates;
    }

    @Override
    public boolean readsValue() {
      return true;
    }
  }

  /**
   * The same for a number with a fraction. One outside {@link Numbers#decimal}'s range overflows.
   */
  record AddDecimal(BigDecimal amount) implements Command {
    @Override
    public boolean usuallyChanges() {
      return true;
    }

    @Override
    public boolean readsValue() {
      return true;
    }

    @Override
    public int bytes() {
      return amount.precision();
    }
  }

  /** Adds bytes at the end. An absent key counts as empty. */
  record Append(byte[] suffix) implements Command {
    @Override
    public boolean usuallyChanges() {
      return true;
    }

    @Override
    public boolean readsValue() {
      return false;
    }

    @Override
    public int bytes() {
      return suffix.length;
    }

    /** Each one copies the whole value, on a replica's loop. */
    @Override
    public int weight() {
      return 32;
    }
  }

  /**
   * A command on a hash, a set or a sorted set. Its {@link Answer#result} is what Redis would
   * reply.
   *
   * @param words those that follow the key in Redis
   * @param seed of its random choices, if it makes any
   */
  record Typed(Verb verb, List<byte[]> words, long seed) implements Command {
    @Override
    public boolean readsValue() {
      return true;
    }

    @Override
    public int bytes() {
      return bytesOf(words);
    }

    @Override
    public int weight() {
      return verb.isHeavy() ? 16 : 1;
    }

    @Override
    public boolean mayGrow() {
      return verb.mayGrow();
    }

    @Override
    public boolean usuallyChanges() {
      return verb.usuallyChanges();
    }

    @Override
    public int since() {
      return ClusterVersion.TYPES;
    }

    @Override
    public boolean onlyLooks() {
      return !verb.writes();
    }

    /** The reply of one that only looks. */
    public Result lookAt(Content content) {
      if (content.type().isPaged() && content.type().packed() == verb.type()) {
        return new Result.Problem(Table.NOT_READ_WHOLE);
      }
      try {
        return content.type() == ValueType.REPLY
            ? resultOf(Commands.lookAt(List.of(this), content).getFirst())
            : verb.run(words, seed, content.tableOf(verb.type(), Work.unlimited()));
      } catch (RuntimeException | AssertionError bug) {
        Commands.report(bug);
        return new Result.Problem("ERR " + Answer.FAILED);
      }
    }

    private static Result resultOf(Answer answer) {
      if (answer.reply() != null) {
        return answer.result();
      }
      boolean isBug = answer.status() == Answer.Status.FAILED;
      return new Result.Problem("ERR " + (isBug ? Answer.FAILED : Answer.TOO_MUCH_WORK));
    }
  }

  /**
   * A program, which an {@link Interpreter} runs. Only what it leaves of the key is replicated.
   *
   * @param call the program and its arguments, in the interpreter's own form
   * @param replyBytes the room that its caller has. A longer reply makes it {@link
   *     Answer.Status#TOO_LARGE}, and then none of its request is applied
   * @param inTransaction whether none of its request is applied if it is {@linkplain Answer#refusal
   *     refused}
   * @param passedMillis a time that has surely come, by its request's read, or zero
   */
  record Script(byte[] call, int replyBytes, boolean inTransaction, long passedMillis)
      implements Command {
    /** Thousands of callers can each have this much room without setting it aside. */
    public static final int SHORT_REPLY_BYTES = 16 << 10;

    public static final int MAX_REPLY_BYTES = 2 << 20;

    private static final String JUST_COME =
        "the script sets an expiry time that has only just come, and not yet by every clock";

    /**
     * Why it may not run a command just now, if so. One that gives a life needs clocks that agree,
     * also on whether that life is over (R7).
     */
    public @Nullable String refusalOf(Command command, long nowMillis) {
      Life life = command.life();
      boolean timed = life.kind() == Life.Kind.AFTER || life.kind() == Life.Kind.AT;
      if (!timed || life.isOver()) {
        return null;
      } else if (nowMillis == 0 || passedMillis == 0) {
        return Time.DISPUTED;
      }
      boolean inDoubt = passedMillis < life.millis() && life.millis() <= nowMillis;
      return life.kind() == Life.Kind.AT && inDoubt ? JUST_COME : null;
    }

    @Override
    public boolean readsValue() {
      return true;
    }

    @Override
    public int bytes() {
      return call.length;
    }

    @Override
    public int weight() {
      return 4;
    }

    @Override
    public int since() {
      return ClusterVersion.TYPES;
    }
  }

  /** Replaces the key with a collection's stored bytes, as a backup has them. */
  record Restore(ValueType type, byte[] value, Life life) implements Command {
    public Restore {
      if (!Table.isValue(type, value)) {
        throw new IllegalArgumentException("these bytes are no " + type.redisName());
      }
    }

    @Override
    public boolean readsValue() {
      return false;
    }

    @Override
    public int bytes() {
      return value.length;
    }

    @Override
    public int since() {
      return ClusterVersion.TYPES;
    }
  }
}
