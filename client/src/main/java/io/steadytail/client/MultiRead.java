package io.steadytail.client;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Transactions;
import io.steadytail.protocol.collection.KeysVerb;
import io.steadytail.protocol.collection.Result;
import io.steadytail.protocol.map.Slots;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads many keys on one loop, a bounded number at a time. The first failure fails them all. */
final class MultiRead {
  /** Until the first answer, nothing tells how large the values are. */
  private static final int FIRST_AT_ONCE = 32;

  private static final int LEAST_AT_ONCE = 4;
  private static final int MOST_AT_ONCE = 256;

  /** More would only queue on the link, ahead of the client's other replies. */
  private static final long BYTES_AT_ONCE = 2 << 20;

  private final Operations operations;
  private final List<byte[]> keys;
  private final long deadlineNanos;
  private final Outcome<List<byte @Nullable []>> outcome;
  private final List<byte @Nullable []> values;

  private int started;
  private int finished;
  private long readBytes;
  private boolean failed;

  MultiRead(
      Operations operations,
      List<byte[]> keys,
      long deadlineNanos,
      Outcome<List<byte @Nullable []>> outcome) {
    this.operations = operations;
    this.keys = keys;
    this.deadlineNanos = deadlineNanos;
    this.outcome = outcome;
    values = new ArrayList<>(Collections.<byte @Nullable []>nCopies(keys.size(), null));
  }

  /** Keys of one slot are read at one moment, unless their values are too large for that. */
  void start() {
    if (keys.size() < 2
        || keys.size() > Transactions.MAX_KEYS
        || !operations.hasTransactions()
        || keys.stream().anyMatch(key -> Slots.of(key) != Slots.of(keys.getFirst()))) {
      readMore();
      return;
    }
    Transaction<Result> all = Transaction.command(KeysVerb.MGET, keys, List.of());
    var together =
        new Outcome<List<Answer>>() {
          @Override
          public void succeeded(List<Answer> answers) {
            if (answers.getLast().status() != Answer.Status.SKIPPED) {
              readMore();
              return;
            }
            List<Result> found = Results.items(all.outcomeOf(answers));
            for (int i = 0; i < found.size(); i++) {
              values.set(i, found.get(i) instanceof Result.Bytes(byte[] value) ? value : null);
            }
            outcome.succeeded(values);
          }

          @Override
          public void failed(Failure failure, String reason) {
            outcome.failed(failure, reason);
          }
        };
    operations.change(all.firstKey(), all.request(), deadlineNanos, together);
  }

  /** Starts as many reads as may run, or succeeds if none is left. */
  private void readMore() {
    if (finished == keys.size()) {
      outcome.succeeded(values);
    }
    while (!failed && started < keys.size() && started - finished < atOnce()) {
      int index = started++;
      operations.read(keys.get(index), true, deadlineNanos, new One(index));
    }
  }

  private int atOnce() {
    return finished == 0
        ? FIRST_AT_ONCE
        : Math.clamp(BYTES_AT_ONCE * finished / (readBytes + 1), LEAST_AT_ONCE, MOST_AT_ONCE);
  }

  private final class One implements Outcome<@Nullable Found> {
    private final int index;

    One(int index) {
      this.index = index;
    }

    @Override
    public void succeeded(@Nullable Found found) {
      values.set(index, found == null || found.type() != ValueType.STRING ? null : found.value());
      finished++;
      readBytes += found == null ? 0 : found.valueBytes();
      readMore();
    }

    @Override
    public void failed(Failure failure, String reason) {
      if (!failed) {
        failed = true;
        outcome.failed(failure, reason);
      }
    }
  }
}
