package io.steadytail.redis.command;

import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command.IfUnchanged;
import io.steadytail.protocol.change.Command.Look;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Watch;
import io.steadytail.redis.pipeline.Atom;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.ChangeCall;
import io.steadytail.redis.pipeline.Failures;
import io.steadytail.redis.pipeline.ReadCall;
import io.steadytail.redis.pipeline.ReadingScriptCall;
import io.steadytail.redis.resp.Resp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The commands between {@code MULTI} and {@code EXEC}. They become one conditional write, so they
 * must all name one key. Once any is rejected, none is applied. As in Redis, one with a bad
 * argument is not rejected, but fails by itself.
 */
final class Transaction {
  static final Resp DISCARDED =
      Resp.error("EXECABORT Transaction discarded because of previous errors.");

  private static final String WATCH_FAILED =
      Failures.refused("this connection's last WATCH failed");

  private static final Resp QUEUED = new Resp.Status("QUEUED");

  /** Each may return the largest value, so this bounds the reply at 32 MiB. */
  private static final int MAX_VALUES_SHOWN = 8;

  private static final int MAX_BYTES = 2 << 20;

  private final List<Atom> atoms = new ArrayList<>();
  private final @Nullable Watching watching;
  private byte @Nullable [] key;
  private boolean writes;

  /** The place of a read that needs the time, if any. */
  private int timedAtom = -1;

  private int weight;
  private int valuesShown;
  private long commandBytes;
  private int heldBytes;
  private @Nullable Resp abortedBy;

  Transaction(@Nullable Watching watching) {
    this.watching = watching;
    if (watching != null) {
      key = watching.key;
      weight = 1;
      abortedBy = watching.isOverstretched() ? DISCARDED : null;
    }
  }

  private static Rejected notOnOneKey() {
    return Rejected.unlikeRedis(
        "ERR a transaction's commands must each name one key, and all the same");
  }

  Resp queue(Command command, Session session, Arguments words) {
    if (command.keys() == Command.Keys.NONE) {
      // Planning any other command with no key may already change the session.
      Resp reply =
          switch (command.name()) {
            case "ping" -> ConnectionCommands.ping(words);
            case "unwatch" -> Resp.OK;
            default -> throw notOnOneKey();
          };
      commandBytes += reply.maxBytes();
      return queue(new Atom(new Look(false), _ -> reply), Call.answered(reply).heldBytes());
    }
    try {
      return queue(command.handler().plan(session, words));
    } catch (Rejected rejected) {
      if (!rejected.isAsInRedis() || command.keys() == Command.Keys.OF_SCRIPT) {
        throw rejected;
      }
      byte[][] its = {words.key(Math.min(command.keys().first, words.count() - 1))};
      return queue(new ReadCall(its, false, _ -> rejected.reply()));
    }
  }

  /** Takes a call that has not started, and never will. */
  private Resp queue(Call call) {
    Atom atom = call.asAtom();
    if (atom == null || (key != null && !Arrays.equals(key, call.firstKey()))) {
      throw watching == null || watching.hasBegun()
          ? notOnOneKey()
          : Rejected.unlikeRedis(WATCH_FAILED);
    }
    if (atom.isTooLarge()) {
      throw Rejected.unlikeRedis(Atom.TOO_LARGE);
    }
    key = call.firstKey();
    writes |= call.writes();
    if (call instanceof ReadCall read && read.needsTime()) {
      timedAtom = atoms.size();
    }
    return queue(atom, call.heldBytes());
  }

  private Resp queue(Atom atom, int itsBytes) {
    if (abortedBy == null) {
      weight += atom.command().weight();
      valuesShown += atom.showsValue() ? 1 : 0;
      commandBytes += atom.command().bytes();
      heldBytes += itsBytes;
      if (weight > Commands.MAX_WEIGHT
          || valuesShown > MAX_VALUES_SHOWN
          || commandBytes > MAX_BYTES) {
        throw Rejected.unlikeRedis(
            "ERR a transaction takes at most 2 MiB and 1,024 commands, of which 8 return a value"
                + " and count as 16 if it is a collection's; an APPEND counts as 32");
      }
      atoms.add(atom.inTransaction());
    }
    return QUEUED;
  }

  int size() {
    return atoms.size();
  }

  boolean writes() {
    return writes && abortedBy == null;
  }

  int heldBytes() {
    return heldBytes;
  }

  /** {@code EXEC} will give the first such reply. */
  void abort(Resp reply) {
    abortedBy = abortedBy == null ? reply : abortedBy;
    atoms.clear();
    heldBytes = 0;
  }

  Call exec(Host host) {
    if (abortedBy != null) {
      return Call.answered(abortedBy);
    }
    if (writes && timedAtom >= 0) {
      // Its own refusal would come after the writes, and say "not applied".
      atoms.set(timedAtom, new Atom(Commands.TIMED_LOOK, atoms.get(timedAtom).format()));
    }
    if (watching != null && !watching.hasBegun()) {
      // A pool may have passed the connection to someone who has no watch, and looks for no nil.
      return Call.answered(Resp.error(WATCH_FAILED));
    }
    Watch watch = watching == null ? null : watching.watch();
    if (watching != null && watch == null) {
      return Call.answered(Resp.NO_LIST);
    }
    if (key == null) {
      var nothing = new Answer(Answer.Status.SKIPPED, Content.ABSENT, Content.ABSENT, 0);
      return Call.answered(
          new Resp.Array(atoms.stream().map(atom -> atom.reply(nothing)).toList()));
    }
    if (!writes && atoms.stream().anyMatch(Atom::isScript)) {
      return ReadingScriptCall.transaction(
          key, atoms, watch, host.part().whole().interpreter, host.loop());
    }
    return watch == null ? ChangeCall.of(key, atoms, Resp.Array::new) : execIfUnchanged(key, watch);
  }

  private Call execIfUnchanged(byte[] watched, Watch watch) {
    atoms.addFirst(new Atom(new IfUnchanged(watch, atoms.size()), _ -> Resp.OK));
    return ChangeCall.of(
        watched,
        atoms,
        replies ->
            replies.getFirst().equals(Resp.NIL)
                ? Resp.NO_LIST
                : new Resp.Array(replies.subList(1, replies.size())));
  }
}
