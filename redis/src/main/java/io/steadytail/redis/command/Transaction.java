package io.steadytail.redis.command;

import static io.steadytail.protocol.net.Rights.READ;

import io.steadytail.client.pubsub.Messenger;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command.IfUnchanged;
import io.steadytail.protocol.change.Command.Look;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Transactions;
import io.steadytail.protocol.change.Watch;
import io.steadytail.protocol.map.Slots;
import io.steadytail.redis.pipeline.Atom;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.ChangeCall;
import io.steadytail.redis.pipeline.Failures;
import io.steadytail.redis.pipeline.Joint;
import io.steadytail.redis.pipeline.JointCall;
import io.steadytail.redis.pipeline.PublishCall;
import io.steadytail.redis.pipeline.ReadCall;
import io.steadytail.redis.pipeline.ReadingScriptCall;
import io.steadytail.redis.resp.Resp;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The commands between {@code MULTI} and {@code EXEC}. They become one request, so their keys must
 * share a slot. Once any is rejected, none is applied. As in Redis, one with a bad argument is not
 * rejected, but fails by itself.
 */
final class Transaction {
  static final Resp DISCARDED =
      Resp.error("EXECABORT Transaction discarded because of previous errors.");

  private static final String WATCH_FAILED =
      Failures.refused("this connection's last WATCH failed");

  private static final Resp QUEUED = new Resp.Status("QUEUED");

  /** On one key, each may return the largest value, so this bounds the reply at 32 MiB. */
  private static final int MAX_VALUES_SHOWN = 8;

  private static final int MAX_BYTES = 2 << 20;

  /** The longest key for each command, and a little more. */
  private static final int MAX_KEY_BYTES = 3 << 19;

  private final List<Joint.Part> parts = new ArrayList<>();
  private final SequencedSet<ByteBuffer> keys = new LinkedHashSet<>();
  private final boolean takesSeveral;
  private final @Nullable Watching watching;
  private boolean writes;
  private boolean publishes;

  /** Whether some command needs a request on several keys, even if it names only one. */
  private boolean isJoint;

  /** The place of a read that needs the time, if any. */
  private int timedAtom = -1;

  private int weight;
  private int valuesShown;
  private long commandBytes;
  private long keyBytes;
  private int heldBytes;
  private @Nullable Resp abortedBy;

  Transaction(@Nullable Watching watching, boolean takesSeveral) {
    this.watching = watching;
    this.takesSeveral = takesSeveral;
    if (watching != null) {
      keys.addAll(watching.keys());
      weight = keys.size();
      abortedBy = watching.isOverstretched() ? DISCARDED : null;
    }
  }

  static void register(Registry table) {
    table.add(new Command("watch", -2, Command.Keys.ALL, READ, Session::watch));
    table.local("unwatch", 1, (session, _) -> session.unwatch());
    table.local("multi", 1, (session, _) -> session.beginTransaction());
    table.add(new Command("exec", 1, Command.Keys.NONE, READ, (session, _) -> session.exec()));
    table.local("discard", 1, (session, _) -> session.discard());
  }

  private Rejected unfit() {
    return Rejected.unlikeRedis(
        takesSeveral
            ? "ERR a transaction's commands must each name keys, and all of one slot"
            : "ERR a transaction's commands must each name one key, and all the same");
  }

  Resp queue(Command command, Session session, Arguments words) {
    if (PubSubCommands.publishes(command.name())) {
      return queueMessage(PubSubCommands.draftOf(words));
    } else if (command.keys() == Command.Keys.NONE) {
      // Planning any other command with no key may already change the session.
      Resp reply =
          switch (command.name()) {
            case "ping" -> ConnectionCommands.ping(words);
            case "unwatch" -> Resp.OK;
            default -> throw unfit();
          };
      commandBytes += reply.maxBytes();
      var part = new Joint.Part(List.of(), new Atom(new Look(false), _ -> reply));
      return queue(part, Call.answered(reply).heldBytes());
    }
    try {
      return queue(session.plan(command, words));
    } catch (Rejected rejected) {
      if (!rejected.isAsInRedis() || command.keys() == Command.Keys.OF_SCRIPT) {
        throw rejected;
      }
      byte[][] its = {words.key(Math.min(command.keys().first, words.count() - 1))};
      return queue(new ReadCall(its, false, _ -> rejected.reply()));
    }
  }

  /** The message stays here, and is sent if the transaction gets as far as its reply. */
  private Resp queueMessage(Resp draft) {
    if (!takesSeveral) {
      throw Rejected.unlikeRedis("ERR " + Messenger.NOT_UPGRADED);
    }
    writes = true;
    isJoint = true;
    publishes = true;
    commandBytes += draft.maxBytes();
    var part = new Joint.Part(List.of(), new Atom(new Look(false), _ -> draft));
    return queue(part, new PublishCall(draft).heldBytes());
  }

  /** Takes a call that has not started, and never will. */
  private Resp queue(Call call) {
    Joint.Part part = Joint.Part.of(call);
    if (part == null || !suits(part.keys().getFirst())) {
      if (watching != null && !watching.hasBegun()) {
        throw Rejected.unlikeRedis(WATCH_FAILED);
      }
      throw takesSeveral && call.firstKey() != null
          ? Rejected.unlikeRedis(KeysCommands.CROSSSLOT)
          : unfit();
    }
    if (part.atom().isTooLarge()) {
      throw Rejected.unlikeRedis(Atom.TOO_LARGE);
    }
    writes |= call.writes();
    isJoint |= call.isJoint();
    if (call instanceof ReadCall read && read.needsTime()) {
      timedAtom = parts.size();
    }
    return queue(part, call.heldBytes());
  }

  private boolean suits(byte[] key) {
    byte[] first = keys.isEmpty() ? key : keys.getFirst().array();
    return takesSeveral ? Slots.of(key) == Slots.of(first) : Arrays.equals(key, first);
  }

  private Resp queue(Joint.Part part, int itsBytes) {
    Atom atom = part.atom();
    if (abortedBy == null) {
      for (byte[] key : part.keys()) {
        keys.add(ByteBuffer.wrap(key));
        keyBytes += Integer.BYTES + key.length;
      }
      weight += atom.command().weight();
      valuesShown += atom.showsValue() ? 1 : 0;
      commandBytes += atom.command().bytes();
      heldBytes += itsBytes;
      if (weight > Commands.MAX_WEIGHT
          || (valuesShown > MAX_VALUES_SHOWN && !takesSeveral)
          || commandBytes > MAX_BYTES) {
        throw Rejected.unlikeRedis(
            "ERR a transaction takes at most 2 MiB and 1,024 commands"
                + (takesSeveral
                    ? ", and one that returns members counts as 16"
                    : ", of which 8 return a value and count as 16 if it is a collection's")
                + "; an APPEND counts as 32");
      } else if (keys.size() > Transactions.MAX_KEYS || keyBytes > MAX_KEY_BYTES) {
        throw Rejected.unlikeRedis(Transactions.TOO_LARGE);
      }
      parts.add(new Joint.Part(part.keys(), atom.inTransaction()));
    }
    return QUEUED;
  }

  int size() {
    return parts.size();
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
    parts.clear();
    heldBytes = 0;
  }

  Call exec(Host host) {
    if (abortedBy != null) {
      return Call.answered(abortedBy);
    }
    if (writes && timedAtom >= 0) {
      // Its own refusal would come after the writes, and say "not applied".
      Joint.Part timed = parts.get(timedAtom);
      var look = new Atom(Commands.TIMED_LOOK, timed.atom().format());
      parts.set(timedAtom, new Joint.Part(timed.keys(), look));
    }
    if (watching != null && !watching.hasBegun()) {
      // A pool may have passed the connection to someone who has no watch, and looks for no nil.
      return Call.answered(Resp.error(WATCH_FAILED));
    }
    Map<ByteBuffer, Watch> watches = watching == null ? Map.of() : watching.watches();
    if (watches == null) {
      return Call.answered(Resp.NO_LIST);
    }
    List<Atom> atoms = new ArrayList<>(parts.stream().map(Joint.Part::atom).toList());
    if (keys.isEmpty()) {
      var nothing = new Answer(Answer.Status.SKIPPED, Content.ABSENT, Content.ABSENT, 0);
      var replies = new Resp.Array(atoms.stream().map(atom -> atom.reply(nothing)).toList());
      return publishes ? new PublishCall(replies) : Call.answered(replies);
    }
    Joint joint = Joint.transaction(parts, watches, writes);
    if (isJoint || keys.size() > 1 || valuesShown > MAX_VALUES_SHOWN) {
      return new JointCall(joint);
    }
    Call call = onOneKey(host, keys.getFirst().array(), atoms, watches.get(keys.getFirst()));
    return takesSeveral ? call.orWider(() -> joint) : call;
  }

  private Call onOneKey(Host host, byte[] key, List<Atom> atoms, @Nullable Watch watch) {
    if (!writes && atoms.stream().anyMatch(Atom::isScript)) {
      return ReadingScriptCall.transaction(
          key, atoms, watch, host.part().whole().interpreter, host.loop());
    }
    return watch == null
        ? ChangeCall.of(key, atoms, Resp.Array::new)
        : execIfUnchanged(key, atoms, watch);
  }

  private static Call execIfUnchanged(byte[] watched, List<Atom> atoms, Watch watch) {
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
