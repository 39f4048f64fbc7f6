package io.steadytail.redis.pipeline;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.collection.Work;
import io.steadytail.redis.resp.Resp;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads keys. Nobody knows how large a value is before it comes, so a read that finds no room drops
 * what it has and runs again when it is first in line. Later writes to its keys wait until then.
 */
public final class ReadCall extends KeyByKey {
  private static final int MAX_REPLY_BYTES = 32 << 20;

  final boolean withValues;
  private final Function<@Nullable Found[], Resp> format;
  private final @Nullable Found[] found;

  /** Whether the reply may depend on the key's expiry as well as on its value. */
  boolean showsExpiry;

  /** The same command in a transaction, unless that only looks at a string. */
  private @Nullable Atom atom;

  /** Whether the reply is worked out from the only key's value, and so may have any size. */
  boolean works;

  /** How many commands that takes. */
  int commands = 1;

  /** The commands that a replica may run, to spare sending a large collection. */
  List<Command> query = List.of();

  private boolean needsTime;
  private int valueBytes;
  private long crowdedOutBytes;
  private @Nullable Resp error;

  /** The format sees one result for each key, null where it is absent. */
  public ReadCall(byte[][] keys, boolean withValues, Function<@Nullable Found[], Resp> format) {
    super(keys, false);
    this.withValues = withValues;
    this.format = format;
    this.found = new Found[keys.length];
  }

  /** A read of a collection. */
  public static ReadCall working(byte[] key, Atom atom, Function<@Nullable Found, Resp> work) {
    var read = new ReadCall(new byte[][] {key}, true, found -> work.apply(found[0]));
    read.atom = atom;
    read.works = true;
    read.query = List.of(atom.command());
    read.heldBytes += atom.heldBytes();
    return read;
  }

  /** Its reply can be a refusal while the time is not known. */
  public ReadCall needingTime() {
    needsTime = true;
    return this;
  }

  public boolean needsTime() {
    return needsTime;
  }

  @Override
  int bytesToCome(Pipeline pipeline) {
    return withValues ? pipeline.likelyBytesOf(keys.length) : 0;
  }

  @Override
  void issue(Pipeline pipeline, int index, long deadlineNanos) {
    var outcome =
        new Step<@Nullable Found>() {
          @Override
          public void succeeded(@Nullable Found result) {
            keyEnded(pipeline, result == null || keep(pipeline, index, result));
          }

          @Override
          public void failed(Failure failure, String reason) {
            fail(failure, reason);
            keyEnded(pipeline, false);
          }
        };
    if (query.isEmpty()) {
      pipeline.operations().read(keys[index], withValues, deadlineNanos, outcome);
    } else {
      pipeline.operations().query(keys[index], query, deadlineNanos, outcome);
    }
  }

  @Override
  void fail(Failure failure, String reason) {
    error = Failures.of(failure, reason);
  }

  /** The reply if its only key held this. */
  Resp replyTo(@Nullable Found only) {
    return format.apply(new @Nullable Found[] {only});
  }

  @Override
  public @Nullable Atom asAtom() {
    if (atom != null) {
      return atom;
    }
    // An atom must not keep this call, whose copy of the key nobody counts any more.
    Function<@Nullable Found[], Resp> reply = format;
    int times = keys.length;
    boolean fits = times == 1 || !withValues; // An atom has room for one value.
    return fits && Arrays.stream(keys).allMatch(key -> Arrays.equals(key, keys[0]))
        ? new Atom(
            new Command.Look(withValues),
            answer -> {
              @Nullable Found[] results = new Found[times];
              Arrays.fill(results, foundBy(answer));
              return reply.apply(results);
            })
        : null;
  }

  private static @Nullable Found foundBy(Answer answer) {
    Content held = answer.before();
    return held.exists()
        ? Found.at(
            answer.nowMillis(),
            held.value(),
            held.valueBytes(),
            held.expiresAtMillis(),
            held.type())
        : null;
  }

  private boolean keep(Pipeline pipeline, int index, Found result) {
    int bytes = withValues ? result.valueBytes() : 0;
    if (valueBytes + bytes > MAX_REPLY_BYTES) {
      error = Resp.error("ERR reply is over the limit of 32 MiB; ask for fewer keys at once");
      return false;
    } else if (withValues && !pipeline.hold(this, bytes)) {
      crowdedOutBytes += Math.max(1, bytes);
      return false;
    }
    valueBytes += bytes;
    found[index] = result;
    return true;
  }

  @Override
  void conclude(Pipeline pipeline) {
    if (error == null && crowdedOutBytes == 0) {
      if (works && found[0] != null) {
        pipeline.workOutLater(this);
      } else {
        succeed(pipeline, format.apply(found));
      }
    } else {
      drop(pipeline);
    }
  }

  boolean mayTakeLong() {
    return Work.mayTakeLong(commands, heldBytes);
  }

  /**
   * Trades the value for its reply, or is postponed if that finds no room. Returns the bytes of
   * both, as a measure of the work.
   */
  long workOut(Pipeline pipeline) {
    Resp worked = format.apply(found);
    int replyBytes = worked.maxBytes();
    long cost = (long) valueBytes + replyBytes;
    int neededBytes = Math.max(valueBytes, replyBytes);
    reservedBytes += valueBytes;
    valueBytes = 0;
    if (pipeline.hold(this, replyBytes)) {
      pipeline.settle(this, 0);
      succeed(pipeline, worked);
      found[0] = null;
    } else {
      crowdedOutBytes = neededBytes;
      drop(pipeline);
    }
    return cost;
  }

  private void succeed(Pipeline pipeline, Resp answer) {
    for (Found each : found) {
      pipeline.traffic().count(each == null ? Traffic.Event.MISSES : Traffic.Event.HITS);
    }
    pipeline.finish(this, answer);
  }

  /** Gives up its values, and runs again later unless it has failed. */
  void drop(Pipeline pipeline) {
    // Keys that it did not get to need room too. Doubling keeps the attempts few.
    long seen = valueBytes + crowdedOutBytes;
    long wanted = keys.length == 1 ? seen : Math.min(2 * seen, MAX_REPLY_BYTES);
    pipeline.settle(this, -valueBytes);
    Arrays.fill(found, null);
    valueBytes = 0;
    crowdedOutBytes = 0;
    if (error == null) {
      pipeline.postpone(this, Math.toIntExact(wanted));
    } else {
      pipeline.finish(this, error);
    }
  }
}
