package io.steadytail.protocol.change;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.core.Limits;
import io.steadytail.protocol.change.Answer.Status;
import io.steadytail.protocol.change.Commands.Applied;
import io.steadytail.protocol.collection.PagesMissing;
import io.steadytail.protocol.collection.Result;
import io.steadytail.protocol.collection.Table;
import io.steadytail.protocol.collection.Work;
import io.steadytail.protocol.map.Slots;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a request that begins with {@link Command.Atomically} does to its keys. It is never shared
 * by several callers, so whatever must take back one command takes back them all.
 */
public final class Transactions {
  /** Those that it names, and those that its scripts touch. */
  public static final int MAX_KEYS = 1000;

  /**
   * Of its keys' names and values together, as it leaves them. Pages take at most twice as much, so
   * a peer can be sent all its keys in one batch (S13).
   */
  public static final int MAX_BYTES = Limits.MAX_VALUE_BYTES / 2;

  public static final String TOO_LARGE =
      "ERR a transaction takes at most 1,000 keys, with 2 MiB together and 1 MiB in each value";

  public static final String NOT_UPGRADED =
      "a transaction on several keys needs a cluster whose upgrade to 0.6 is finished";

  /** Of the values and replies that its answers keep in memory while it runs. */
  private static final int MAX_HELD_BYTES = 8 * Limits.MAX_VALUE_BYTES;

  private static final String READER_WRITES = "ERR a transaction that only reads may not write";
  private static final Command NOTHING = new Command.Look(false);

  /** Ends the whole request. */
  public static final class TooLarge extends RuntimeException {
    private static final long serialVersionUID = 1;

    TooLarge() {
      super(TOO_LARGE, null, false, false);
    }
  }

  private Transactions() {}

  public static boolean isOne(List<Command> commands) {
    return !commands.isEmpty() && commands.getFirst() instanceof Command.Atomically;
  }

  public static Command.Atomically termsOf(List<Command> commands) {
    return (Command.Atomically) commands.getFirst();
  }

  public static boolean onlyReads(List<Command> commands) {
    return isOne(commands) && termsOf(commands).mode() == Command.Atomically.Mode.READ;
  }

  /** Those that a request names, the first first. */
  public static SequencedSet<ByteBuffer> keysOf(byte[] first, List<Command> commands) {
    SequencedSet<ByteBuffer> keys = new LinkedHashSet<>();
    keys.add(ByteBuffer.wrap(first));
    for (Command command : commands) {
      if (command instanceof Command.On on) {
        on.keys().forEach(key -> keys.add(ByteBuffer.wrap(key)));
      }
    }
    return keys;
  }

  /** Whether a replica may take these commands for that key. */
  public static boolean areSound(byte[] first, List<Command> commands) {
    boolean isOne = isOne(commands);
    for (Command command : commands.subList(isOne ? 1 : 0, commands.size())) {
      boolean isSound =
          switch (command) {
            case Command.Atomically unused -> false;
            case Command.AllOrNothing unused -> !isOne;
            case Command.Across across ->
                isOne
                    && across.words().stream()
                        .allMatch(word -> word.length <= Limits.MAX_CHANGED_VALUE_BYTES);
            case Command.On on ->
                isOne && on.keys().stream().allMatch(key -> Slots.of(key) == Slots.of(first));
            default -> true;
          };
      if (!isSound) {
        return false;
      }
    }
    return !isOne || keysOf(first, commands).size() <= MAX_KEYS;
  }

  /** Whether each of its watches holds, by the key that it is on. */
  public static boolean watchesHold(
      byte[] first, List<Command> commands, BiPredicate<ByteBuffer, Watch> holds) {
    byte[] key = first;
    for (Command command : commands) {
      key = command instanceof Command.On on ? on.keys().getFirst() : key;
      if (command instanceof Command.IfUnchanged guard
          && !holds.test(ByteBuffer.wrap(key), guard.watch())) {
        return false;
      }
    }
    return true;
  }

  /** Whether some command is on several keys, or is a script. Those take values as arrays. */
  public static boolean needsWholeValues(List<Command> commands) {
    return commands.stream()
        .anyMatch(each -> each instanceof Command.Across || each instanceof Command.Script);
  }

  /** Those of its commands that run on one of its keys. */
  public static List<Command> commandsOn(byte[] key, byte[] first, List<Command> commands) {
    List<Command> own = new ArrayList<>();
    byte[] named = first;
    for (Command command : commands) {
      if (command instanceof Command.On on) {
        named = on.keys().getFirst();
      } else if (Arrays.equals(named, key) && !(command instanceof Command.OfSeveralKeys)) {
        own.add(command);
      }
    }
    return own;
  }

  /** Whether it needs none of its keys' values, and leaves none of them. */
  public static boolean onlyOverwrites(List<Command> commands) {
    return commands.size() == 3
        && commands.get(1) instanceof Command.On
        && commands.get(2) instanceof Command.Across across
        && across.verb().overwrites();
  }

  /** The outcome if a watch does not hold. */
  public static Applied aborted(List<Command> commands) {
    return voided(commands, Status.ABORTED, null);
  }

  public static Applied overLimit(List<Command> commands) {
    return voided(commands, Status.FAILED, TOO_LARGE.getBytes(UTF_8));
  }

  public static boolean isOverLimit(List<Answer> answers) {
    return answers.getFirst().status() == Status.FAILED
        && Arrays.equals(answers.getFirst().reply(), TOO_LARGE.getBytes(UTF_8));
  }

  /** Whether nothing was applied, since its answers need more room than its caller has. */
  public static boolean needsRoom(List<Answer> answers) {
    return answers.getFirst().status() == Status.TOO_LARGE && answers.getFirst().reply() == null;
  }

  /**
   * Runs a request whose watches hold. If it is voided, so is its first answer, which says why as
   * in {@link Answers#fitting}.
   */
  public static Applied apply(List<Command> commands, Keyspace keys, Sequence.Scripts scripts) {
    Applied applied;
    try {
      applied = attempt(commands, keys, scripts);
    } catch (TooLarge e) {
      applied = overLimit(commands);
    } catch (Work.Exhausted e) {
      applied = voided(commands, Status.TOO_MUCH_WORK, null);
    } catch (PagesMissing missing) {
      throw missing;
    } catch (RuntimeException | AssertionError bug) {
      Commands.report(bug);
      applied = voided(commands, Status.FAILED, null);
    }
    return keys.missing().isEmpty()
        ? applied
        : new Applied(aborted(commands).answers(), Content.ABSENT, Map.of(), keys.missing());
  }

  private static Applied attempt(List<Command> commands, Keyspace keys, Sequence.Scripts scripts) {
    Command.Atomically terms = termsOf(commands);
    List<Answer> answers = new ArrayList<>(commands.size());
    long heldBytes = 0;
    for (Command command : commands) {
      Answer answer =
          switch (command) {
            case Command.Atomically unused -> keys.run(NOTHING);
            case Command.Guard unused -> keys.run(NOTHING);
            case Command.Script script -> scripts.run(script, keys);
            default -> keys.run(command);
          };
      answer = Answers.returnsAValue(command) ? answer : answer.withoutValues();
      answers.add(answer);
      heldBytes += bytesOf(answer.reply()) + bytesOf(answer.before().value());
      if (heldBytes > MAX_HELD_BYTES) {
        return voided(commands, Status.TOO_LARGE, null);
      } else if (answer.hasFailed(command) && command instanceof Command.Script) {
        return afterScript(commands, answer);
      } else if (answer.hasFailed(command)
          && terms.mode() == Command.Atomically.Mode.ALL_OR_NOTHING) {
        return undone(commands, answers.size() - 1, answer);
      } else if (outgrowsItsKey(answer)) {
        return overLimit(commands);
      }
    }
    byte[] limit = Answers.halvingLimit(commands, answers);
    if (limit != null) {
      return voided(commands, Status.FAILED, limit);
    } else if (keys.changes() > 0 && onlyReads(commands)) {
      return voided(commands, Status.FAILED, READER_WRITES.getBytes(UTF_8));
    }
    Map<ByteBuffer, Content> changed = keys.changed();
    if (changed.values().stream().mapToLong(Content::valueBytes).sum() > MAX_BYTES) {
      return overLimit(commands);
    }
    return Answers.encode(commands, answers).length > terms.answerBytes()
        ? voided(commands, Status.TOO_LARGE, null)
        : new Applied(answers, Content.ABSENT, changed, Set.of());
  }

  /** A command that can go key by key then does. */
  private static boolean outgrowsItsKey(Answer answer) {
    return answer.status() == Status.TOO_LARGE
        && (answer.reply() == null || answer.result().equals(new Result.Problem(Table.TOO_LARGE)));
  }

  /** It was stopped or refused, or its reply found no room. */
  private static Applied afterScript(List<Command> commands, Answer answer) {
    byte[] reply = answer.reply();
    return answer.status() == Status.STOPPED && reply != null
        ? voided(commands, Status.FAILED, Answers.errorIn(reply))
        : voided(commands, Status.TOO_LARGE, reply);
  }

  private static Applied undone(List<Command> commands, int place, Answer failed) {
    Content found = failed.before().withValue(null);
    List<Answer> answers =
        new ArrayList<>(
            Collections.nCopies(commands.size(), new Answer(Status.ABORTED, found, found, 0)));
    answers.set(place, new Answer(failed.status(), found, found, 0, failed.reply()));
    return new Applied(answers, Content.ABSENT);
  }

  /** Only the first answer has the reason, which would otherwise travel for each command. */
  private static Applied voided(List<Command> commands, Status status, byte @Nullable [] reason) {
    var rest = new Answer(status, Content.ABSENT, Content.ABSENT, 0);
    List<Answer> answers = new ArrayList<>(Collections.nCopies(commands.size(), rest));
    answers.set(0, new Answer(status, Content.ABSENT, Content.ABSENT, 0, reason));
    return new Applied(answers, Content.ABSENT);
  }

  private static int bytesOf(byte @Nullable [] bytes) {
    return bytes == null ? 0 : bytes.length;
  }
}
