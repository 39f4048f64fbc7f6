package io.steadytail.redis.command;

import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command.Script;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Sequence;
import io.steadytail.protocol.collection.Work;
import io.steadytail.protocol.quorum.Time;
import io.steadytail.redis.pipeline.Atom;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.Failures;
import io.steadytail.redis.resp.Resp;
import io.steadytail.redis.script.Invocation;
import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Answers the commands of one run of a script, on a copy of its key.
 *
 * <p>As in Redis, a command's own error is the script's to handle. But a command that Redis would
 * have run, and we can't, stops the script: its author never planned for it to end halfway.
 */
public final class ScriptRun {

  private static final String NOT_ALLOWED = "ERR This command is not allowed from script";

  private final CommandTable table;
  private final byte[] key;
  private final Invocation invocation;
  private final long nowMillis;
  private final Script script;
  private final Sequence sequence;
  private final RandomGenerator random;
  private @Nullable String objection;
  private @Nullable String refusal;

  /** {@code nowMillis} is zero if the time is not known. */
  public ScriptRun(
      CommandTable table,
      byte[] key,
      Invocation invocation,
      Content found,
      long nowMillis,
      Script script) {
    this.table = table;
    this.key = key;
    this.invocation = invocation;
    this.nowMillis = nowMillis;
    this.script = script;
    sequence = new Sequence(found, nowMillis, _ -> false, Sequence.Scripts.NONE, Work.unlimited());
    random = new SplittableRandom(invocation.seed());
  }

  /** Null if the script must stop, with an {@link #objection} or a {@link #refusal}. */
  public @Nullable Resp call(byte[][] words) {
    try {
      Resp reply = dispatch(new Arguments(words));
      return refusal == null ? reply : null;
    } catch (Rejected rejected) {
      objection = rejected.isAsInRedis() ? objection : rejected.getMessage();
      return objection == null ? rejected.reply() : null;
    } catch (RuntimeException | AssertionError bug) {
      // Thrown on into Lua's frames, it would end the process.
      objection = "ERR a command met an internal error, " + bug.getClass().getName();
      return null;
    }
  }

  /** Empty if there is no such command. */
  public Optional<Boolean> allows(byte[] name) {
    return Optional.ofNullable(table.find(new Arguments(new byte[][] {name}).keyword(0)))
        .map(this::allows);
  }

  private boolean allows(Command command) {
    return !command.writes() || invocation.mode() == Invocation.Mode.WRITE;
  }

  /** A positive number, which is the same in each run of this call. */
  public int nextSeed() {
    return random.nextInt(1, Integer.MAX_VALUE);
  }

  /** The error of a script that can't run here. */
  public @Nullable String objection() {
    return objection;
  }

  /** Why it can't run just now. */
  public @Nullable String refusal() {
    return refusal;
  }

  public boolean hasChanged() {
    return sequence.hasChanged();
  }

  public Content result() {
    return sequence.result();
  }

  private Resp dispatch(Arguments words) {
    String name = words.keyword(0);
    Command command = table.find(name);
    if (name.equals("wait") || name.equals("waitaof")) {
      throw Rejected.unlikeRedis(NOT_ALLOWED);
    } else if (command == null) {
      throw new Rejected("ERR Unknown command called from script");
    } else if (!command.accepts(words.count())) {
      throw new Rejected("ERR Wrong number of args calling command from script");
    }
    CommandTable.Sessionless handler = table.findSessionless(name);
    if (handler != null) {
      return run(command, handler.plan(random, words));
    }
    return switch (name) {
      case "ping" -> ConnectionCommands.ping(words);
      case "echo" -> Resp.of(words.bytes(1));
      case "select" -> ConnectionCommands.select(words);
      case "time" ->
          nowMillis == 0
              ? refuse(Time.DISPUTED)
              : Resp.array(
                  Resp.of(Long.toString(nowMillis / 1000)),
                  Resp.of(Long.toString(nowMillis % 1000 * 1000)));
      default -> throw Rejected.unlikeRedis(NOT_ALLOWED);
    };
  }

  private Resp refuse(String reason) {
    refusal = reason;
    return Resp.error(Failures.refused(reason));
  }

  private Resp run(Command command, Call call) {
    Atom atom = call.asAtom();
    if (!allows(command)) {
      throw new Rejected("ERR Write commands are not allowed from read-only scripts.");
    } else if (atom == null || invocation.keys() == 0 || !Arrays.equals(key, call.firstKey())) {
      throw Rejected.unlikeRedis(
          "ERR a script may touch only one key, and must be given it in KEYS");
    }
    String reason = script.refusalOf(atom.command(), nowMillis);
    if (reason != null) {
      return refuse(reason);
    }
    Answer answer = sequence.run(Commands.asOf(script.passedMillis(), atom.command()));
    Resp reply = atom.reply(answer);
    if (answer.status() == Answer.Status.TOO_LARGE && reply instanceof Resp.Problem(String limit)) {
      throw Rejected.unlikeRedis(limit);
    }
    return reply.equals(ReadCommands.CLOCKS_DISAGREE) ? refuse(Time.DISPUTED) : reply;
  }
}
