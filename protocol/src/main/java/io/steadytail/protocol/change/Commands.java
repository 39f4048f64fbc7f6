package io.steadytail.protocol.change;

import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Command.Expire;
import io.steadytail.protocol.change.Command.Put;
import io.steadytail.protocol.collection.KeysVerb;
import io.steadytail.protocol.collection.PagesMissing;
import io.steadytail.protocol.collection.Paging;
import io.steadytail.protocol.collection.Work;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What commands do to a key. It is a pure function: the proposer runs it for the result and the
 * answers, and a coordinator to learn whether what it has read would change at all.
 */
public final class Commands {
  /** Of the commands in one request. Most weigh one. */
  public static final int MAX_WEIGHT = 1024;

  /** Of the operands in one request. */
  public static final int MAX_BYTES = Limits.MAX_VALUE_BYTES;

  /** Of the values and replies that a request's answers keep in memory while it runs. */
  private static final int MAX_HELD_BYTES = 8 * Limits.MAX_VALUE_BYTES;

  /** The prices of {@link Work} are those of an idle core. */
  private static final int BUSY_CORE_SLOWDOWN = 3;

  private static final Logger LOG = LoggerFactory.getLogger(Commands.class);

  /**
   * The outcome of a list of commands.
   *
   * @param result the very same object as the base, unless some command is done
   * @param changed in its place, for a request on several keys
   * @param missing the keys that such a request needs and was not given. If any, nothing else
   *     counts
   */
  public record Applied(
      List<Answer> answers,
      Content result,
      Map<ByteBuffer, Content> changed,
      Set<ByteBuffer> missing) {
    public Applied(List<Answer> answers, Content result) {
      this(answers, result, Map.of(), Set.of());
    }

    /** Nothing is applied, and each command has the same answer. */
    static Applied voided(List<Command> commands, Answer answer) {
      return new Applied(Collections.nCopies(commands.size(), answer), answer.before());
    }

    public boolean changes() {
      return answers.stream().anyMatch(Answer::isDone);
    }
  }

  /**
   * A look whose whole request is refused unless the time is known. It is an expiry whose
   * conditions never hold, so that every release runs it.
   */
  public static final Command TIMED_LOOK =
      new Expire(Life.after(1), Expire.IF_ENDLESS | Expire.IF_EXPIRING, false);

  private Commands() {}

  public static boolean readValue(List<Command> commands) {
    return commands.stream().anyMatch(Command::readsValue);
  }

  /** The pages of a collection that they are sure or likely to need. */
  public static BitSet pagesOf(List<Command> commands, int pageCount, int length) {
    boolean mayBePacked =
        length <= Limits.MAX_CHANGED_VALUE_BYTES && pageCount <= Paging.MOST_PAGES_READ;
    var numbers = new BitSet();
    for (Command command : commands) {
      if (command instanceof Command.Typed typed) {
        typed.verb().addPagesOf(typed.words(), pageCount, numbers);
      } else if (mayBePacked
          && (command instanceof Command.Script
              || (command instanceof Command.Look && command.readsValue()))) {
        numbers.set(0, pageCount);
      }
    }
    return numbers;
  }

  /** Whether only an {@link Interpreter} can work them out. */
  public static boolean haveScript(List<Command> commands) {
    for (Command command : commands) {
      if (command instanceof Command.Script) {
        return true;
      }
    }
    return false;
  }

  public static boolean onlyLook(List<Command> commands) {
    return commands.stream().allMatch(Command::onlyLooks);
  }

  /** Whether it is a write, which settles its key even if it changes nothing (C16). */
  public static boolean isWrite(Command command) {
    return !command.onlyLooks()
        && !(command instanceof Command.Guard)
        && !command.equals(TIMED_LOOK);
  }

  /** Whether they leave the key as it is, or delete it, so that there is no value to store. */
  public static boolean onlyDelete(List<Command> commands) {
    return commands.stream()
        .allMatch(
            each ->
                each.onlyLooks()
                    || each instanceof Command.Guard
                    || each instanceof Command.Delete
                    || (each instanceof Command.Across across && across.verb() == KeysVerb.DEL));
  }

  /** Whether some life is given as a duration, so that they can't run without the time. */
  public static boolean countFromNow(List<Command> commands) {
    return commands.stream()
        .map(Command::life)
        .anyMatch(life -> life.kind() == Life.Kind.AFTER && !life.isOver());
  }

  /**
   * The command, given a time that has surely come. A life that had ended by then ends at once, so
   * that the commands after it find no key.
   */
  public static Command asOf(long passedMillis, Command command) {
    boolean ended = command.life().endsBy(passedMillis);
    return switch (command) {
      case Put put when ended ->
          new Put(put.value(), Life.at(0), put.when(), put.expected(), put.returnsOld());
      case Expire expire when ended ->
          new Expire(Life.at(0), expire.conditions(), expire.returnsOld());
      case Command.Restore restore when ended ->
          new Command.Restore(restore.type(), restore.value(), Life.at(0));
      case Command.Script script ->
          new Command.Script(
              script.call(), script.replyBytes(), script.inTransaction(), passedMillis);
      default -> command;
    };
  }

  public static int weight(List<Command> commands) {
    return commands.stream().mapToInt(Command::weight).sum();
  }

  /** Whether one request can hold them. */
  public static boolean fit(List<Command> commands) {
    // Those that name keys weigh nothing, and each is followed by one that does.
    return weight(commands) <= MAX_WEIGHT
        && commands.size() <= 2 * MAX_WEIGHT + 1
        && bytes(commands) <= MAX_BYTES;
  }

  public static long bytes(List<Command> commands) {
    long bytes = 0;
    for (Command command : commands) {
      bytes += command.bytes();
    }
    return bytes;
  }

  /** How long a replica may be busy with them, as far as their words show. */
  public static long likelyNanos(List<Command> commands) {
    long words = 0;
    for (Command command : commands) {
      words += command instanceof Command.Typed typed ? typed.words().size() : 0;
    }
    long nanos = Work.Step.WORD.nanosFor(words) + Work.Step.EDIT.nanosFor(words);
    return BUSY_CORE_SLOWDOWN * Math.min(nanos, Work.MAX_NANOS);
  }

  /** Whether they belong in {@code Loop.compute}, on a value of this size. */
  public static boolean mayTakeLong(List<Command> commands, long valueBytes) {
    int typed = 0;
    for (Command command : commands) {
      typed += command instanceof Command.Typed || command instanceof Command.Across ? 1 : 0;
    }
    return typed > 0 && Work.mayTakeLong(typed, valueBytes + bytes(commands));
  }

  /** The same for a key whose rows may be in pages, of which they may need only a few. */
  public static boolean mayTakeLong(List<Command> commands, Content base) {
    boolean touchFew =
        base.pages() != null
            && commands.stream()
                .noneMatch(each -> each instanceof Command.Typed typed && typed.verb().isHeavy());
    return mayTakeLong(commands, touchFew ? 0 : base.valueBytes());
  }

  /** The answers of commands that only look, on what a read with them as its query has found. */
  public static List<Answer> lookAt(List<Command> query, Content found) {
    return found.type() == ValueType.REPLY
        ? Answers.decode(Objects.requireNonNull(found.value()))
        : apply(query, found, 0).answers();
  }

  /** Whether a read may take them to a replica. */
  public static boolean areQuery(List<Command> commands) {
    return fit(commands)
        && commands.stream()
            .allMatch(
                each ->
                    each instanceof Command.AllOrNothing
                        || (each instanceof Command.Typed && each.onlyLooks()));
  }

  /** Runs commands as a {@link Sequence}. None may be a script. */
  public static Applied apply(
      List<Command> commands, Content base, long nowMillis, Predicate<Watch> unchanged) {
    return apply(
        commands,
        new Sequence(base, nowMillis, unchanged, Sequence.Scripts.NONE, Work.ofARequest()));
  }

  /**
   * Runs a request's commands on a new sequence. Every request passes through here, on loops that
   * others need. So one that takes too much work or memory, or meets a bug, stops and is voided.
   */
  public static Applied apply(List<Command> commands, Sequence sequence) {
    var chains = new Chains(sequence);
    Set<byte[]> held = Collections.newSetFromMap(new IdentityHashMap<>(2));
    long heldBytes = 0;
    boolean hasLentValue = false;
    try {
      for (Command command : commands) {
        // Whoever has asked for the value may follow the later commands on it, as one array.
        if (hasLentValue && sequence.outgrowsAnArray()) {
          return Applied.voided(commands, sequence.voiding(Answer.Status.TOO_LARGE));
        }
        hasLentValue |= command instanceof Command.Look && command.readsValue();
        Answer answer = chains.run(command);
        heldBytes += bytesAdded(held, answer.after().value()) + bytesAdded(held, answer.reply());
        if (heldBytes > MAX_HELD_BYTES) {
          return Applied.voided(commands, sequence.voiding(Answer.Status.TOO_LARGE));
        }
      }
      return new Applied(chains.answers, sequence.result());
    } catch (Work.Exhausted e) {
      return Applied.voided(commands, sequence.voiding(Answer.Status.TOO_MUCH_WORK));
    } catch (PagesMissing missing) {
      throw missing;
    } catch (RuntimeException | AssertionError bug) {
      report(bug);
      return Applied.voided(commands, sequence.voiding(Answer.Status.FAILED));
    }
  }

  /** Runs them on a base whose version is not known, so that every watch aborts. */
  public static Applied apply(List<Command> commands, Content base, long nowMillis) {
    return apply(commands, base, nowMillis, watch -> false);
  }

  /** Commands touch only their own copy of a key, so the node is sound and can go on. */
  static void report(Throwable bug) {
    LOG.error("A command met a bug, and its request was not applied", bug);
  }

  private static int bytesAdded(Set<byte[]> held, byte @Nullable [] array) {
    return array != null && held.add(array) ? array.length : 0;
  }
}
