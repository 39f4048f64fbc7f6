package io.steadytail.replica.peer;

import io.steadytail.replica.peer.PeerMessage.AskSums;
import io.steadytail.replica.peer.PeerMessage.Sums;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Asks one peer whether its copies of many partitions seem the same as ours, in one call that
 * leaves with the next ping. Writers could craft equal sums, so nothing may rest on the answer.
 */
public final class SumChecks {
  private record Check(int partition, LongSupplier ownSum, Consumer<Boolean> done) {}

  private final Peer peer;
  private final long timeoutNanos;

  /** At most one for each partition. */
  private final List<Check> waiting = new ArrayList<>();

  SumChecks(Peer peer, long timeoutNanos) {
    this.peer = peer;
    this.timeoutNanos = timeoutNanos;
  }

  /** {@code done} runs later, once, and hears whether the sums were equal. */
  public void add(int partition, LongSupplier ownSum, Consumer<Boolean> done) {
    waiting.add(new Check(partition, ownSum, done));
  }

  /** Writes are in flight, so the peer may match what we held before the call, or after it. */
  void send() {
    if (waiting.isEmpty()) {
      return;
    }
    List<Check> checks = List.copyOf(waiting);
    waiting.clear();
    long[] before = checks.stream().mapToLong(check -> check.ownSum.getAsLong()).toArray();
    peer.call(
        call -> new AskSums(call, checks.stream().map(Check::partition).toList()),
        timeoutNanos,
        answer -> {
          List<Long> theirs = answer instanceof Sums given ? given.sums() : List.of();
          for (int i = 0; i < checks.size(); i++) {
            Check check = checks.get(i);
            long sum = i < theirs.size() ? theirs.get(i) : Sums.NONE;
            check.done.accept(
                sum != Sums.NONE && (sum == before[i] || sum == check.ownSum.getAsLong()));
          }
        });
  }
}
