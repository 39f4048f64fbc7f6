package io.steadytail.redis.pipeline;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.steadytail.client.Operations.Failure;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Answers;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Command.Atomically.Mode;
import io.steadytail.protocol.change.Transactions;
import io.steadytail.protocol.change.Watch;
import io.steadytail.redis.resp.Resp;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Commands on several keys of one slot, as one request. A {@link Call} sends it. */
@SuppressWarnings("ByteBufferBackingArray") // Each wraps a whole key.
public final class Joint {
  // What stops a script that runs as a change of one key, and would not stop a transaction.
  public static final String ONLY_ONE_KEY =
      "ERR a script may touch only one key, and must be given it in KEYS";
  public static final String SEVERAL_KEYS =
      "atomic commands on several keys until its upgrade is finished";
  public static final String PUBLISHING = "publishing from scripts until its upgrade is finished";

  /** What each command's answer takes beside its reply or value, at most. */
  private static final int ANSWER_BYTES = 48;

  private static final Resp TOO_LONG =
      Resp.error("ERR not applied: a transaction returns at most 4 MiB, and a script 2 MiB");

  /**
   * @param keys none for a command such as {@code PING}
   */
  public record Part(List<byte[]> keys, Atom atom) {
    /** Null if the call can't be one. */
    public static @Nullable Part of(Call call) {
      if (call.joint != null) {
        return call.joint.parts.getFirst();
      }
      Atom atom = call.asAtom();
      return atom == null ? null : new Part(List.of(call.keys[0]), atom);
    }
  }

  final List<Part> parts;
  final boolean writes;

  private final Map<ByteBuffer, Watch> watches;
  private final boolean isTransaction;
  private final List<Integer> places = new ArrayList<>();

  /** Whether its call has set aside room for the longest answers. A read can run again instead. */
  private boolean hasRoom;

  private Joint(
      List<Part> parts, Map<ByteBuffer, Watch> watches, boolean writes, boolean isTransaction) {
    this.parts = parts;
    this.watches = watches;
    this.writes = writes;
    this.isTransaction = isTransaction;
    hasRoom = !writes;
  }

  public static Joint of(Part only, boolean writes) {
    return new Joint(List.of(only), Map.of(), writes, false);
  }

  /** Some part or watch must have a key. */
  public static Joint transaction(
      List<Part> parts, Map<ByteBuffer, Watch> watches, boolean writes) {
    return new Joint(parts, watches, writes, true);
  }

  /** Whether nothing was applied, since a script that was given one key needs more. */
  static boolean isNeededAfter(List<Answer> answers) {
    return answers.stream()
        .anyMatch(
            answer ->
                (answer.status() == Answer.Status.STOPPED
                        || answer.status() == Answer.Status.FAILED)
                    && answer.reply() != null
                    && Stream.of(ONLY_ONE_KEY, SEVERAL_KEYS, PUBLISHING)
                        .anyMatch(new String(answer.reply(), ISO_8859_1)::contains));
  }

  byte[][] keys() {
    return Stream.concat(
            parts.stream().flatMap(part -> part.keys.stream()).map(ByteBuffer::wrap),
            watches.keySet().stream())
        .distinct()
        .map(ByteBuffer::array)
        .toArray(byte[][]::new);
  }

  /**
   * Ends or postpones the call.
   *
   * @param overLimit runs instead if nothing was applied for its size, or the cluster's version. It
   *     is given the error
   */
  void send(Call call, Pipeline pipeline, Consumer<Resp> overLimit) {
    var outcome =
        call.new Step<List<Answer>>() {
          @Override
          public void succeeded(List<Answer> answers) {
            if (Transactions.needsRoom(answers) && !hasRoom) {
              hasRoom = true;
              pipeline.settle(call, 0);
              pipeline.postpone(call, Answers.MAX_BYTES);
            } else if (Transactions.needsRoom(answers) || Transactions.isOverLimit(answers)) {
              overLimit.accept(replyTo(answers));
            } else {
              end(call, pipeline, replyTo(answers));
            }
          }

          @Override
          public void failed(Failure failure, String reason) {
            if (reason.contains(Transactions.NOT_UPGRADED)) {
              overLimit.accept(Failures.of(failure, reason));
            } else {
              pipeline.finish(call, Failures.of(failure, reason));
            }
          }
        };
    pipeline.operations().change(call.keys[0], request(), pipeline.deadlineNanos(), outcome);
  }

  private void end(Call call, Pipeline pipeline, Resp reply) {
    int bytes = reply.maxBytes();
    boolean fits = writes || pipeline.hold(call, bytes);
    pipeline.settle(call, writes ? bytes : 0);
    if (fits) {
      pipeline.publishAndFinish(call, reply);
    } else {
      pipeline.postpone(call, bytes);
    }
  }

  private List<Command> request() {
    List<Command> commands = new ArrayList<>();
    int room = Command.Script.SHORT_REPLY_BYTES + ANSWER_BYTES * (parts.size() + watches.size());
    commands.add(
        new Command.Atomically(
            writes ? Mode.AS_IN_REDIS : Mode.READ, hasRoom ? Answers.MAX_BYTES : room));
    watches.forEach(
        (key, watch) -> {
          commands.add(new Command.On(List.of(key.array())));
          commands.add(new Command.IfUnchanged(watch, 0));
        });
    places.clear();
    for (Part part : parts) {
      if (!part.keys.isEmpty()) {
        commands.add(new Command.On(part.keys));
      }
      places.add(commands.size());
      commands.add((hasRoom ? part.atom.withRoom() : part.atom).command());
    }
    return commands;
  }

  private Resp replyTo(List<Answer> answers) {
    Answer first = answers.getFirst();
    byte[] reason = first.reply();
    return switch (first.status()) {
      case SKIPPED -> {
        List<Resp> replies = new ArrayList<>(parts.size());
        for (int i = 0; i < parts.size(); i++) {
          replies.add(parts.get(i).atom.reply(answers.get(places.get(i))));
        }
        yield isTransaction ? new Resp.Array(replies) : replies.getFirst();
      }
      case ABORTED -> Resp.NO_LIST;
      case TOO_MUCH_WORK -> Resp.error("ERR " + Answer.TOO_MUCH_WORK);
      case FAILED ->
          reason == null || isTransaction
              ? Failures.ofVoidingScript(first)
              : Resp.error(new String(reason, ISO_8859_1));
      default -> reason == null ? TOO_LONG : Failures.ofVoidingScript(first);
    };
  }
}
