package io.steadytail.client;

import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.Operations.ScanPage;
import io.steadytail.client.Operations.Timed;
import io.steadytail.client.Operations.Watched;
import io.steadytail.client.latency.Kind;
import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Transactions;
import io.steadytail.transport.NettyLoop;
import io.steadytail.transport.StackRoom;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Operations that any thread may call. Outcomes are heard on the client's threads.
 *
 * @param blocks whether the calling thread waits for the outcome
 */
record HandOff(Keeper keeper, boolean background, boolean blocks) implements Operations {
  private static final byte[] NO_KEY = {};

  /** Enough to queue a call and wake its loop. */
  private static final int STACK_KIB = 2;

  Lanes lanes() {
    return keeper.lanes();
  }

  @Override
  public void read(
      byte[] key, boolean withValue, long deadlineNanos, Outcome<@Nullable Found> outcome) {
    this.<@Nullable Found>submit(
        Sizes.checkKey(key),
        1,
        0,
        Kind.READ,
        deadlineNanos,
        outcome,
        (on, heard) -> on.read(key, withValue, deadlineNanos, heard));
  }

  @Override
  public void query(
      byte[] key, List<Command> commands, long deadlineNanos, Outcome<@Nullable Found> outcome) {
    this.<@Nullable Found>submit(
        Sizes.checkKey(key),
        1,
        (int) Commands.bytes(commands),
        Kind.READ,
        deadlineNanos,
        outcome,
        (on, heard) -> on.query(key, commands, deadlineNanos, heard));
  }

  @Override
  public void watch(byte[] key, boolean withValue, long deadlineNanos, Outcome<Watched> outcome) {
    submit(
        Sizes.checkKey(key),
        1,
        0,
        Kind.READ,
        deadlineNanos,
        outcome,
        (on, heard) -> on.watch(key, withValue, deadlineNanos, heard));
  }

  void readAll(List<byte[]> keys, long deadlineNanos, Outcome<List<byte @Nullable []>> outcome) {
    List<byte[]> checked = keys.stream().map(Sizes::checkKey).toList();
    this.<List<byte @Nullable []>>submit(
        null,
        checked.size(),
        0,
        Kind.READ_MANY,
        deadlineNanos,
        outcome,
        (on, heard) -> new MultiRead(on, checked, deadlineNanos, heard).start());
  }

  @Override
  public void readWithTime(byte[] key, long deadlineNanos, Outcome<Timed> outcome) {
    submit(
        Sizes.checkKey(key),
        1,
        0,
        Kind.READ,
        deadlineNanos,
        outcome,
        (on, heard) -> on.readWithTime(key, deadlineNanos, heard));
  }

  @Override
  public void put(
      byte[] key, byte[] value, Expiry expiry, long deadlineNanos, Outcome<Boolean> outcome) {
    byte[] ownKey = Sizes.detach(Sizes.checkKey(key), value);
    byte[] ownValue = Sizes.detach(Sizes.checkValue(value), value);
    submit(
        ownKey,
        1,
        value.length,
        Kind.WRITE,
        deadlineNanos,
        outcome,
        (on, heard) -> on.put(ownKey, ownValue, expiry, deadlineNanos, heard));
  }

  @Override
  public void copy(
      byte[] key,
      byte[] value,
      ValueType type,
      Expiry expiry,
      long deadlineNanos,
      Outcome<Boolean> outcome) {
    submit(
        Sizes.checkKey(key),
        1,
        Math.min(value.length, Limits.MAX_VALUE_BYTES),
        Kind.WRITE,
        deadlineNanos,
        outcome,
        (on, heard) -> on.copy(key, value, type, expiry, deadlineNanos, heard));
  }

  @Override
  public void delete(byte[] key, long deadlineNanos, Outcome<Boolean> outcome) {
    submit(
        Sizes.checkKey(key),
        1,
        0,
        Kind.WRITE,
        deadlineNanos,
        outcome,
        (on, heard) -> on.delete(key, deadlineNanos, heard));
  }

  @Override
  public void change(
      byte[] key, List<Command> commands, long deadlineNanos, Outcome<List<Answer>> outcome) {
    List<Command> own = Sizes.checkCommands(List.copyOf(commands));
    Sizes.checkTransaction(key, own);
    submit(
        Sizes.checkKey(key),
        1,
        (int) Commands.bytes(own),
        Transactions.onlyReads(own) ? Kind.READ_MANY : Kind.CONDITIONAL,
        deadlineNanos,
        outcome,
        (on, heard) -> on.change(key, own, deadlineNanos, heard));
  }

  @Override
  public void scan(
      long cursor, int count, boolean toDelete, long deadlineNanos, Outcome<ScanPage> outcome) {
    submit(
        null,
        1,
        0,
        Kind.BULK,
        deadlineNanos,
        outcome,
        (on, heard) -> on.scan(cursor, count, toDelete, deadlineNanos, heard));
  }

  /** The key is null for a call on many. */
  private <T extends @Nullable Object> void submit(
      byte @Nullable [] key,
      int operations,
      int valueBytes,
      Kind kind,
      long deadlineNanos,
      Outcome<T> outcome,
      BiConsumer<Coordinator, Outcome<T>> start) {
    StackRoom.require(STACK_KIB);
    Lanes lanes = lanes();
    Lane lane = key == null ? lanes.next(deadlineNanos) : lanes.of(key);
    // A blocking call's outcome only wakes its thread, so it can be heard at any point.
    Executor teller = blocks ? Runnable::run : telling -> tellLater(lane.loop(), telling);
    boolean writes = kind == Kind.WRITE || kind == Kind.CONDITIONAL;
    OpenCall<T> call = keeper.newCall(lanes, writes, blocks, deadlineNanos, teller, outcome);
    long madeNanos = System.nanoTime();
    call.timeIn(lane.latencies(), background ? Kind.BULK : kind, madeNanos);
    call.submit(
        lane.intake(),
        new Intake.Call(
            key == null ? NO_KEY : key,
            operations,
            valueBytes,
            blocks,
            madeNanos,
            deadlineNanos,
            call,
            () -> start.accept(lane.coordinator(background), call)));
  }

  /**
   * Runs an application's callback at a point where the loop can do without it. A call that is
   * refused at once is still on its caller's thread.
   */
  private static void tellLater(NettyLoop loop, Runnable telling) {
    if (loop.inLoop()) {
      loop.callBack(telling);
    } else {
      telling.run();
    }
  }
}
