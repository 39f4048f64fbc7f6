package io.steadytail.redis.pipeline;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Answers;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.redis.resp.Resp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A conditional write: one command, or a transaction's. It takes along the conditional writes of
 * its key that arrive before it starts, so that a pipeline of increments costs one round. If that
 * request fails as a whole, each runs by itself, since any of them may be the cause (C14).
 */
public final class ChangeCall extends Call {
  private static final int MAX_RIDING_BYTES = 64 << 10;

  /** The objects of its lists, and those of each atom. */
  private static final int LIST_BYTES = 256;

  private static final int ATOM_BYTES = 192;

  private static final Resp WRITES_TOO_LONG =
      Resp.error(
          "ERR not applied: a transaction's writes, and its reads of a collection of over 1 MiB,"
              + " together return at most 4 MiB");

  private final Function<List<Resp>, Resp> join;
  private final int values;
  private final boolean hasScript;
  private final List<ChangeCall> riders = new ArrayList<>();

  private List<Atom> atoms;

  /** Whether it has room for the longest replies of its scripts. */
  private boolean hasRoom;

  /** Whether its values are worked out by a {@link Replay}. */
  private boolean replays;

  private int commandWeight;
  private long commandBytes;

  private ChangeCall(byte[] key, List<Atom> atoms, Function<List<Resp>, Resp> join) {
    super(new byte[][] {key}, true);
    this.atoms = atoms;
    this.join = join;
    values = valuesShownBy(atoms);
    List<Command> commands = commandsOf(atoms);
    hasScript = Commands.haveScript(commands);
    commandWeight = Commands.weight(commands);
    commandBytes = Commands.bytes(commands);
    heldBytes += bytesOf(atoms);
  }

  public static Call of(byte[] key, Atom atom) {
    return new ChangeCall(key, List.of(atom), List::getFirst);
  }

  /**
   * Runs atoms at one instant. If none can change the key, that is a read, with a read's rights.
   */
  public static Call of(byte[] key, List<Atom> atoms, Function<List<Resp>, Resp> join) {
    List<Command> commands = commandsOf(atoms);
    if (!Commands.onlyLook(commands)) {
      return new ChangeCall(key, atoms, join);
    }
    var read =
        new ReadCall(
            new byte[][] {key},
            Commands.readValue(commands),
            found -> join.apply(replies(atoms, look(commands, found[0]))));
    read.heldBytes += bytesOf(atoms);
    read.commands = atoms.size();
    read.showsExpiry = true;
    read.works = read.withValues;
    read.query = Commands.areQuery(commands) ? commands : List.of();
    return read;
  }

  private static List<Answer> look(List<Command> commands, @Nullable Found found) {
    if (found == null) {
      return Commands.apply(commands, Content.ABSENT, 0).answers();
    } else if (found.type() == ValueType.REPLY) {
      return Commands.lookAt(commands, found.content());
    }
    long nowMillis = found.ttlMillis() < 0 ? 0 : found.expiresAtMillis() - found.ttlMillis();
    return Commands.apply(commands, found.content(), nowMillis).answers();
  }

  @Override
  public Atom asAtom() {
    return atoms.getFirst();
  }

  /** A value can't be dropped and read again once its key has changed, so the largest must fit. */
  @Override
  public int asideBytes() {
    return values * Limits.MAX_CHANGED_VALUE_BYTES;
  }

  @Override
  boolean awaitsLongReply() {
    return hasScript;
  }

  @Override
  boolean takeAlong(Call next) {
    if (!(next instanceof ChangeCall rider)
        || !Arrays.equals(rider.keys[0], keys[0])
        || commandWeight + rider.commandWeight > Commands.MAX_WEIGHT
        || commandBytes + rider.commandBytes > MAX_RIDING_BYTES) {
      return false;
    }
    commandWeight += rider.commandWeight;
    commandBytes += rider.commandBytes;
    return riders.add(rider);
  }

  @Override
  void start(Pipeline pipeline) {
    if (!startsJointly(pipeline)) {
      send(pipeline, pipeline.deadlineNanos());
    }
  }

  private void send(Pipeline pipeline, long deadlineNanos) {
    var outcome =
        new Step<List<Answer>>() {
          @Override
          public void succeeded(List<Answer> answers) {
            if (hasScript && riders.isEmpty() && mayWiden(answers)) {
              widen(pipeline);
            } else if (!Answers.areVoided(answers)) {
              shareOut(pipeline, replays ? Replay.answers(atoms, answers) : answers);
            } else if (riders.isEmpty()) {
              onVoided(pipeline, answers);
            } else {
              sendAlone(pipeline, deadlineNanos);
            }
          }

          @Override
          public void failed(Failure failure, String reason) {
            boolean hasTime = deadlineNanos - pipeline.nowNanos() > 0;
            if (failure == Failure.REFUSED && hasTime && !riders.isEmpty()) {
              sendAlone(pipeline, deadlineNanos);
              return;
            }
            Resp error = Failures.of(failure, reason);
            if (failure == Failure.UNCERTAIN) {
              riders.forEach(rider -> rider.foregone = error);
            }
            pipeline.finish(ChangeCall.this, error);
          }
        };
    pipeline.operations().change(keys[0], request(), deadlineNanos, outcome);
  }

  private List<Command> request() {
    if (riders.isEmpty()) {
      return replays ? Replay.request(atoms) : commandsOf(atoms);
    }
    // A refused script voids them all, since it could not run again behind those that followed it.
    return Stream.concat(Stream.of(this), riders.stream())
        .flatMap(call -> call.atoms.stream())
        .map(atom -> atom.inTransaction().command())
        .toList();
  }

  private void sendAlone(Pipeline pipeline, long deadlineNanos) {
    riders.clear();
    send(pipeline, deadlineNanos);
  }

  /** Nothing was applied, for a reason of its own. */
  private void onVoided(Pipeline pipeline, List<Answer> answers) {
    byte[] reason = answers.getFirst().reply();
    boolean isTooLarge = answers.getFirst().status() == Answer.Status.TOO_LARGE;
    boolean hasFailed = answers.getFirst().status() == Answer.Status.FAILED;
    if (reason != null && (hasFailed || isUndoneByAScript(answers))) {
      pipeline.finish(this, Failures.ofVoidingScript(answers.getFirst()));
    } else if (!hasRoom && isUndoneByAScript(answers)) {
      runAgainWithRoom(pipeline);
    } else if (!replays && isTooLarge && Replay.mayHelp(atoms)) {
      replays = true;
      awaitRoom(pipeline, values * Limits.MAX_VALUE_BYTES + (hasScript ? Answers.MAX_BYTES : 0));
    } else if (atoms.size() > 1 && isUndoneByAScript(answers)) {
      pipeline.finish(this, Failures.ofVoidingScript(answers.getFirst()));
    } else if (isTooLarge
        && reason == null
        && (replays || values > 1)
        && !isUnchangeable(answers)) {
      pipeline.finish(this, WRITES_TOO_LONG);
    } else {
      shareOut(pipeline, answers);
    }
  }

  private void shareOut(Pipeline pipeline, List<Answer> answers) {
    if (isUnchangeable(answers) && answers.stream().noneMatch(Answer::isDone)) {
      endAsRead(pipeline, answers);
      return;
    }
    int from = atoms.size();
    for (ChangeCall rider : riders) {
      rider.foregone = rider.replyTo(pipeline, answers.subList(from, answers.size()));
      from += rider.atoms.size();
    }
    pipeline.finish(this, replyTo(pipeline, answers));
  }

  private static boolean isUnchangeable(List<Answer> answers) {
    Content found = answers.getFirst().before();
    return found.type() == ValueType.STRING && found.valueBytes() > Limits.MAX_CHANGED_VALUE_BYTES;
  }

  private boolean isUndoneByAScript(List<Answer> answers) {
    return hasScript && Answers.overflowACaller(request(), answers);
  }

  /** Nothing was applied, most likely for a script's long reply. */
  private void runAgainWithRoom(Pipeline pipeline) {
    hasRoom = true;
    atoms = atoms.stream().map(Atom::withRoom).toList();
    awaitRoom(pipeline, atoms.size() == 1 ? Command.Script.MAX_REPLY_BYTES : Answers.MAX_BYTES);
  }

  /** Gives back the room that it has, and starts again once it has so many bytes. */
  private void awaitRoom(Pipeline pipeline, int bytes) {
    pipeline.settle(this, 0);
    pipeline.postpone(this, bytes);
  }

  /**
   * The key's value is too large to change, and for the room that was kept. So each rider runs by
   * itself, and this call may run again, as a read does.
   */
  private void endAsRead(Pipeline pipeline, List<Answer> answers) {
    riders.clear();
    Resp answer = join.apply(replies(atoms, answers));
    boolean fits = (values == 0 && !hasScript) || pipeline.hold(this, answer.maxBytes());
    pipeline.settle(this, 0);
    if (fits) {
      pipeline.finish(this, answer);
    } else {
      pipeline.postpone(this, answer.maxBytes());
    }
  }

  private Resp replyTo(Pipeline pipeline, List<Answer> answers) {
    Resp answer = join.apply(replies(atoms, answers));
    pipeline.settle(this, values > 0 || hasScript ? answer.maxBytes() : 0);
    return answer;
  }

  private static List<Resp> replies(List<Atom> atoms, List<Answer> answers) {
    return IntStream.range(0, atoms.size())
        .mapToObj(i -> atoms.get(i).reply(answers.get(i)))
        .toList();
  }

  static int bytesOf(List<Atom> atoms) {
    return LIST_BYTES + atoms.stream().mapToInt(atom -> ATOM_BYTES + atom.heldBytes()).sum();
  }

  private static int valuesShownBy(List<Atom> atoms) {
    return (int) atoms.stream().filter(Atom::showsValue).count();
  }

  private static List<Command> commandsOf(List<Atom> atoms) {
    return atoms.stream().map(Atom::command).toList();
  }
}
