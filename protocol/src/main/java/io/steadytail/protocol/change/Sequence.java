package io.steadytail.protocol.change;

import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Answer.Status;
import io.steadytail.protocol.change.Command.Add;
import io.steadytail.protocol.change.Command.AddDecimal;
import io.steadytail.protocol.change.Command.Append;
import io.steadytail.protocol.change.Command.Delete;
import io.steadytail.protocol.change.Command.Expire;
import io.steadytail.protocol.change.Command.Look;
import io.steadytail.protocol.change.Command.Put;
import io.steadytail.protocol.collection.OverLimit;
import io.steadytail.protocol.collection.Result;
import io.steadytail.protocol.collection.ResultWire;
import io.steadytail.protocol.collection.Table;
import io.steadytail.protocol.collection.Work;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs commands on a key one by one, all at one instant. One that fails changes nothing. */
public final class Sequence {
  /** Gives a script its meaning. */
  public interface Scripts {
    Scripts NONE =
        (script, before, nowMillis) -> {
          throw new IllegalStateException("a script needs an interpreter");
        };

    /** For a collection that is {@linkplain Content#isOnlyInPages too large} to hand to one. */
    Scripts STOPPED =
        (script, before, nowMillis) ->
            new Answer(
                Status.STOPPED,
                before,
                before,
                nowMillis,
                ("-" + Table.NOT_READ_WHOLE + "\r\n").getBytes(StandardCharsets.US_ASCII));

    /** Unless the answer is done, it leaves {@code before}. */
    Answer run(Command.Script script, Content before, long nowMillis);

    /** In a request on several keys, which is void if the script fails. */
    default Answer run(Command.Script script, Keyspace keys) {
      byte[] key = keys.named().getFirst();
      Answer answer = run(script, keys.contentOf(key), keys.nowMillis());
      if (answer.isDone()) {
        keys.replace(key, answer.after());
      }
      return answer;
    }
  }

  private final Content base;
  private final long nowMillis;
  private final Predicate<Watch> unchanged;
  private final Scripts scripts;
  private final Work work;
  private Content content;
  private boolean changed;
  private int toAbort;

  /** While it is open, it stands for the content's value. */
  private @Nullable Table table;

  /**
   * @param base counts as live whatever its expiry, since only C8 says when a key has expired
   * @param unchanged whether the base is what a watch found
   */
  public Sequence(
      Content base, long nowMillis, Predicate<Watch> unchanged, Scripts scripts, Work work) {
    this.base = base;
    this.content = base;
    this.nowMillis = nowMillis;
    this.unchanged = unchanged;
    this.scripts = scripts;
    this.work = work;
  }

  public Answer run(Command command) {
    if (command instanceof Command.Script || (command instanceof Look && command.readsValue())) {
      content = result().packed();
    }
    var step = new Step(content, nowMillis);
    Answer answer;
    if (toAbort > 0) {
      // The commands of a guard that is aborted must not run unguarded.
      toAbort =
          Math.max(toAbort - 1, command instanceof Command.Guard guard ? guard.commands() : 0);
      answer = step.not(Status.ABORTED);
    } else if (command instanceof Command.IfUnchanged guard
        && (changed || !unchanged.test(guard.watch()))) {
      toAbort = guard.commands();
      answer = step.not(Status.ABORTED);
    } else if (command instanceof Command.Typed typed) {
      ValueType type = typed.verb().type();
      table = table == null ? content.tableOf(type, work) : table;
      answer = step.run(typed, content.suits(type) ? table : null);
    } else {
      answer =
          command instanceof Command.Script script
              ? scripts.run(script, content, nowMillis)
              : step.run(command);
      table = answer.isDone() && !(command instanceof Expire) ? null : table;
    }
    changed |= answer.isDone();
    content = answer.after();
    table = content.exists() ? table : null;
    // Hundreds of scripts in a row could each leave a value of their own.
    return command instanceof Command.Script ? answer.withoutValues() : answer;
  }

  public boolean hasChanged() {
    return changed;
  }

  /** Whether the key is now a collection that only its pages can hold. */
  boolean outgrowsAnArray() {
    return table == null
        ? content.pages() != null && content.isOnlyInPages()
        : !table.fitsAnArray();
  }

  /** The same as {@link #result}, but for a collection's bytes, which take long to work out. */
  Content outline() {
    return content;
  }

  /** The very same object as the base, unless some command is done. */
  public Content result() {
    return changed && table != null ? content.with(table) : content;
  }

  /** Returns what undoes all later commands, and then gives the content. It is for one use. */
  Supplier<Content> savepoint() {
    Content savedContent = content;
    boolean savedChanged = changed;
    Table savedTable = table == null ? null : table.copy();
    return () -> {
      changed = savedChanged;
      table = savedTable;
      content = savedContent;
      return content;
    };
  }

  void abortNext(int commands) {
    toAbort = Math.max(toAbort, commands);
  }

  /** What each command answers if none is applied after all. */
  Answer voiding(Status cause) {
    return new Step(base, nowMillis).not(cause);
  }

  private record Step(Content before, long now) {
    /** The table is null if the key holds another type. */
    Answer run(Command.Typed typed, @Nullable Table table) {
      if (before.type().isPaged() && before.type().packed() == typed.verb().type()) {
        return replying(Status.TOO_LARGE, before, new Result.Problem(Table.NOT_READ_WHOLE));
      }
      Result result;
      try {
        result = typed.verb().attempt(typed.words(), typed.seed(), table);
      } catch (OverLimit limit) {
        if (table != null) {
          table.rollBack();
        }
        return replying(Status.TOO_LARGE, before, limit.problem());
      }
      if (table == null) {
        return replying(Status.WRONG_TYPE, before, result);
      }
      if (!table.isChanged() || result instanceof Result.Problem) {
        table.rollBack();
        return replying(Status.SKIPPED, before, result);
      }
      table.commit();
      var after =
          new Content(
              null, Content.shown(table.valueBytes()), before.expiresAtMillis(), table.type());
      return replying(Status.DONE, table.size() == 0 ? Content.ABSENT : after, result);
    }

    private Answer replying(Status status, Content after, Result result) {
      return new Answer(status, before, after, now, ResultWire.encode(result));
    }

    Answer run(Command command) {
      boolean takesAString =
          command instanceof Append || (command.readsValue() && !command.onlyLooks());
      if (takesAString && !before.suits(ValueType.STRING)) {
        return not(Status.WRONG_TYPE);
      }
      return switch (command) {
        case Command.Typed unused -> throw new AssertionError("it runs on a table");
        case Command.OfSeveralKeys unused -> throw new AssertionError("a keyspace runs it");
        case Command.Script unused -> throw new AssertionError("an interpreter runs it");
        case Command.Restore(ValueType type, byte[] value, Life life) ->
            live(new Content(value, value.length, 0, type), life);
        case Look unused -> not(Status.SKIPPED);
        case Command.Guard unused -> not(Status.SKIPPED);
        case Put put ->
            allows(put) ? live(Content.of(put.value(), 0), put.life()) : not(Status.SKIPPED);
        case Delete delete ->
            before.exists() && has(delete.expected()) ? done(Content.ABSENT) : not(Status.SKIPPED);
        case Expire expire -> allows(expire) ? live(before, expire.life()) : not(Status.SKIPPED);
        case Add add -> add.creates() || before.exists() ? add(add.amount()) : not(Status.SKIPPED);
        case AddDecimal add -> add(add.amount());
        case Append append -> append(append.suffix());
      };
    }

    private boolean allows(Put put) {
      return has(put.expected())
          && switch (put.when()) {
            case ALWAYS -> true;
            case ABSENT -> !before.exists();
            case PRESENT -> before.exists();
          };
    }

    private boolean allows(Expire expire) {
      long at = expire.life().expiresAtMillis(before.expiresAtMillis(), now);
      // Less one, "never" is the greatest unsigned number.
      int order = Long.compareUnsigned(at - 1, before.expiresAtMillis() - 1);
      int met =
          (before.expires() ? Expire.IF_EXPIRING : Expire.IF_ENDLESS)
              | (order > 0 ? Expire.IF_LATER : 0)
              | (order < 0 ? Expire.IF_SOONER : 0);
      return before.exists() && (expire.conditions() & ~met) == 0;
    }

    private boolean has(byte @Nullable [] expected) {
      return expected == null || Arrays.equals(before.value(), expected);
    }

    private Answer add(long amount) {
      Long old = before.exists() ? Numbers.integer(value()) : Long.valueOf(0);
      if (old == null) {
        return not(Status.NOT_AN_INTEGER);
      }
      try {
        return rewrite(Numbers.bytes(Math.addExact(old, amount)));
      } catch (ArithmeticException e) {
        return not(Status.OVERFLOW);
      }
    }

    private Answer add(BigDecimal amount) {
      BigDecimal old = before.exists() ? Numbers.decimal(value()) : BigDecimal.ZERO;
      if (old == null) {
        return not(Numbers.isInfinite(value()) ? Status.OVERFLOW : Status.NOT_A_NUMBER);
      }
      // The sum would have as many digits as the exponent says.
      if (!Numbers.isInRange(amount)) {
        return not(Status.OVERFLOW);
      }
      BigDecimal sum = old.add(amount);
      return Numbers.isInRange(sum) ? rewrite(Numbers.bytes(sum)) : not(Status.OVERFLOW);
    }

    private Answer append(byte[] suffix) {
      if (!before.exists()) {
        return rewrite(suffix);
      }
      int bytes = before.valueBytes() + suffix.length;
      if (before.value() == null || bytes > Limits.MAX_CHANGED_VALUE_BYTES) {
        return done(new Content(null, bytes, before.expiresAtMillis()));
      }
      byte[] joined = Arrays.copyOf(before.value(), bytes);
      System.arraycopy(suffix, 0, joined, before.valueBytes(), suffix.length);
      return rewrite(joined);
    }

    private Answer live(Content content, Life life) {
      long at = life.expiresAtMillis(before.expiresAtMillis(), now);
      return done(life.isOver() ? Content.ABSENT : content.withExpiry(at));
    }

    private byte[] value() {
      return Objects.requireNonNull(before.value(), "a command that reads the value is given it");
    }

    private Answer rewrite(byte[] value) {
      return done(Content.of(value, before.expiresAtMillis()));
    }

    private Answer done(Content after) {
      return isTooLong(before) || isTooLong(after)
          ? not(Status.TOO_LARGE)
          : new Answer(Status.DONE, before, after, now);
    }

    /** A collection's table has limits of its own. */
    private static boolean isTooLong(Content content) {
      return content.type() == ValueType.STRING
          && content.valueBytes() > Limits.MAX_CHANGED_VALUE_BYTES;
    }

    private Answer not(Status status) {
      return new Answer(status, before, before, now);
    }
  }
}
