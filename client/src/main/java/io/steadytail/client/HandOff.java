package io.steadytail.client;

import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Operations that any thread may call. Outcomes are heard on the client's threads.
 *
 * @param blocks whether the calling thread waits for the outcome
 */
record HandOff(Lanes lanes, boolean background, boolean blocks) implements Operations {
  private static final byte[] NO_KEY = {};

  @Override
  public void read(
      byte[] key, boolean withValue, long deadlineNanos, Outcome<@Nullable Found> outcome) {
    Sizes.checkKey(key);
    Lane lane = lanes.of(key);
    var heard = heardOn(lane, outcome);
    submit(
        lane,
        key,
        1,
        0,
        deadlineNanos,
        heard,
        () -> lane.coordinator(background).read(key, withValue, deadlineNanos, heard));
  }

  void readAll(List<byte[]> keys, long deadlineNanos, Outcome<List<byte @Nullable []>> outcome) {
    List<byte[]> checked = keys.stream().map(Sizes::checkKey).toList();
    Lane lane = lanes.next(deadlineNanos);
    var heard = heardOn(lane, outcome);
    submit(
        lane,
        NO_KEY,
        checked.size(),
        0,
        deadlineNanos,
        heard,
        () -> new MultiRead(lane.coordinator(background), checked, deadlineNanos, heard).start());
  }

  @Override
  public void put(
      byte[] key, byte[] value, Expiry expiry, long deadlineNanos, Outcome<Boolean> outcome) {
    byte[] ownKey = Sizes.detach(Sizes.checkKey(key), value);
    byte[] ownValue = Sizes.detach(Sizes.checkValue(value), value);
    Lane lane = lanes.of(key);
    var heard = heardOn(lane, outcome);
    submit(
        lane,
        ownKey,
        1,
        value.length,
        deadlineNanos,
        heard,
        () -> lane.coordinator(background).put(ownKey, ownValue, expiry, deadlineNanos, heard));
  }

  @Override
  public void delete(byte[] key, long deadlineNanos, Outcome<Boolean> outcome) {
    Sizes.checkKey(key);
    Lane lane = lanes.of(key);
    var heard = heardOn(lane, outcome);
    submit(
        lane,
        key,
        1,
        0,
        deadlineNanos,
        heard,
        () -> lane.coordinator(background).delete(key, deadlineNanos, heard));
  }

  @Override
  public void change(
      byte[] key, List<Command> commands, long deadlineNanos, Outcome<List<Answer>> outcome) {
    List<Command> own = Sizes.checkCommands(List.copyOf(commands));
    Lane lane = lanes.of(Sizes.checkKey(key));
    var heard = heardOn(lane, outcome);
    submit(
        lane,
        key,
        1,
        (int) Commands.bytes(own),
        deadlineNanos,
        heard,
        () -> lane.coordinator(background).change(key, own, deadlineNanos, heard));
  }

  @Override
  public void scan(long cursor, int count, long deadlineNanos, Outcome<ScanPage> outcome) {
    Lane lane = lanes.next(deadlineNanos);
    var heard = heardOn(lane, outcome);
    submit(
        lane,
        NO_KEY,
        1,
        0,
        deadlineNanos,
        heard,
        () -> lane.coordinator(background).scan(cursor, count, deadlineNanos, heard));
  }

  /** A blocking call's outcome only wakes its thread, so it can be heard at any point. */
  private <T extends @Nullable Object> Outcome<T> heardOn(Lane lane, Outcome<T> outcome) {
    return blocks ? outcome : new Later<>(lane.loop(), outcome);
  }

  private void submit(
      Lane lane,
      byte[] key,
      int operations,
      int valueBytes,
      long deadlineNanos,
      Outcome<?> outcome,
      Runnable start) {
    lane.intake()
        .submit(
            new Intake.Call(
                key,
                operations,
                valueBytes,
                blocks,
                System.nanoTime(),
                deadlineNanos,
                outcome,
                start));
  }
}
