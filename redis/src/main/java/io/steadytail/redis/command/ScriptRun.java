package io.steadytail.redis.command;

import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command.Script;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Keyspace;
import io.steadytail.protocol.change.Transactions;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.quorum.Time;
import io.steadytail.redis.pipeline.Atom;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.Failures;
import io.steadytail.redis.pipeline.Joint;
import io.steadytail.redis.pipeline.JointCall;
import io.steadytail.redis.resp.Resp;
import io.steadytail.redis.script.Invocation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Answers the commands of one run of a script, on copies of its keys.
 *
 * <p>As in Redis, a command's own error is the script's to handle. But a command that Redis would
 * have run, and we can't, stops the script: its author never planned for it to end halfway.
 */
public final class ScriptRun {

  /** On keys that are only taken to be absent, a script might never end. */
  private static final int MOST_CALLS_ON_TRIAL = 2048;

  private static final String OTHER_SLOT =
      "ERR a script may touch only keys of the slot of those in KEYS";
  private static final String WRONG_COUNT = "ERR Wrong number of args calling command from script";
  private static final String READ_ONLY =
      "ERR Write commands are not allowed from read-only scripts.";
  private static final String NOT_ALLOWED = "ERR This command is not allowed from script";

  private final CommandTable table;
  private final Keyspace keys;
  private final boolean hasOneKey;
  private final Invocation invocation;
  private final long nowMillis;
  private final Script script;
  private final int earlierChanges;
  private final List<Resp.Unsent.Message> messages = new ArrayList<>();
  private long messageBytes;
  private int callsOnTrial;
  private final RandomGenerator random;
  private @Nullable String objection;
  private @Nullable String refusal;

  /** With {@code hasOneKey}, it is stopped if it touches any other. */
  public ScriptRun(
      CommandTable table, Keyspace keys, boolean hasOneKey, Invocation invocation, Script script) {
    this.table = table;
    this.keys = keys;
    this.hasOneKey = hasOneKey;
    this.invocation = invocation;
    this.script = script;
    nowMillis = keys.nowMillis();
    earlierChanges = keys.changes();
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
    } catch (Transactions.TooLarge limit) {
      objection = Transactions.TOO_LARGE;
      return null;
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
    return keys.changes() > earlierChanges;
  }

  private Resp dispatch(Arguments words) {
    String name = words.keyword(0);
    Command command = table.find(name);
    if (PubSubCommands.publishes(name)) {
      return publish(words);
    }
    if (name.equals("wait") || name.equals("waitaof")) {
      throw Rejected.unlikeRedis(NOT_ALLOWED);
    } else if (command == null) {
      throw new Rejected("ERR Unknown command called from script");
    } else if (!command.accepts(words.count())) {
      throw new Rejected(WRONG_COUNT);
    }
    Registry.Sessionless handler = table.findSessionless(name);
    if (handler != null) {
      return run(command, plan(handler, words));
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

  /** Its count is not known until it is sent. An older server would not send it, nor widen. */
  private Resp publish(Arguments words) {
    if (words.count() != 3) {
      throw new Rejected(WRONG_COUNT);
    } else if (invocation.mode() != Invocation.Mode.WRITE) {
      throw new Rejected(READ_ONLY);
    } else if (hasOneKey && invocation.keys() > 0) {
      throw Unsupported.refusal(Joint.PUBLISHING, words);
    }
    messages.add(PubSubCommands.messageOf(words));
    messageBytes += messages.getLast().bytes();
    if (messageBytes > Script.MAX_REPLY_BYTES) {
      throw Rejected.unlikeRedis("ERR a script's messages are over the limit of 2 MiB");
    }
    return Resp.of(0);
  }

  /** What it has published. */
  public List<Resp.Unsent.Message> messages() {
    return messages;
  }

  private boolean mayTouch(Joint.Part part) {
    byte[] own = keys.named().getFirst();
    return hasOneKey
        ? part.keys().stream().allMatch(key -> Arrays.equals(key, own))
        : Slots.of(part.keys().getFirst()) == Slots.of(own);
  }

  private Resp refuse(String reason) {
    refusal = reason;
    return Resp.error(Failures.refused(reason));
  }

  private Call plan(Registry.Sessionless handler, Arguments words) {
    Call call;
    try {
      call = handler.plan(random, words);
    } catch (Rejected rejected) {
      if (!KeysCommands.isAcrossSlots(rejected)) {
        throw rejected;
      }
      throw hasOneKey
          ? Unsupported.refusal(Unsupported.SEVERAL_KEYS, words)
          : Rejected.unlikeRedis(OTHER_SLOT);
    }
    if (hasOneKey && call instanceof JointCall) {
      throw Unsupported.refusal(Unsupported.SEVERAL_KEYS, words);
    }
    return hasOneKey ? call.jointlyIfPossible(null) : call;
  }

  private Resp run(Command command, Call call) {
    Joint.Part part = Joint.Part.of(call);
    if (!allows(command) || (call.writes() && invocation.mode() != Invocation.Mode.WRITE)) {
      throw new Rejected(READ_ONLY);
    } else if (part == null || invocation.keys() == 0 || !mayTouch(part)) {
      throw Rejected.unlikeRedis(
          hasOneKey && invocation.keys() > 0 ? Joint.ONLY_ONE_KEY : OTHER_SLOT);
    } else if (!keys.missing().isEmpty() && ++callsOnTrial > MOST_CALLS_ON_TRIAL) {
      throw Rejected.unlikeRedis("ERR the script runs again, with the keys that it has touched");
    }
    Atom atom = part.atom();
    String reason = script.refusalOf(atom.command(), nowMillis);
    if (reason != null) {
      return refuse(reason);
    }
    Answer answer = keys.runOn(part.keys(), Commands.asOf(script.passedMillis(), atom.command()));
    Resp reply = atom.reply(answer);
    if (answer.status() == Answer.Status.TOO_LARGE && reply instanceof Resp.Problem(String limit)) {
      throw Rejected.unlikeRedis(limit);
    }
    return reply.equals(ReadCommands.CLOCKS_DISAGREE) ? refuse(Time.DISPUTED) : reply;
  }
}
