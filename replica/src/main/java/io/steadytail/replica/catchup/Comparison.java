package io.steadytail.replica.catchup;

import static java.util.Objects.requireNonNull;

import io.steadytail.core.pace.Work;
import io.steadytail.engine.Digest;
import io.steadytail.engine.KeyOrder;
import io.steadytail.engine.Position;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Standing;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compares every version with a peer's by {@link Digest}s, a range of keys at a time, and takes
 * what is lacking. Between copies that are nearly equal, that sends almost nothing.
 */
final class Comparison {
  /** Well under {@link Source#PAGES_COMPARED}, since the peer may have more keys in the range. */
  private static final int PAGES_PER_RANGE = 4;

  /** The peer's head and standing as it compared the first range. */
  private record Start(Position head, Standing shown) {}

  private final Partition partition;
  private final int source;
  private final Work work;
  private final BooleanSupplier wanted;
  private @Nullable Start start;

  /** Whether every range was compared by one process, with a good disk and under one fence. */
  private boolean isOfOneCopy = true;

  Comparison(Partition partition, int source, Work work, BooleanSupplier wanted) {
    this.partition = partition;
    this.source = source;
    this.work = work;
    this.wanted = wanted;
  }

  /** Whether listing all of a copy like this one would take more than a page. */
  static boolean isWorthwhile(Partition partition) {
    ShardContext shard = partition.shard;
    return shard.store().size(partition.id).values() > shard.settings().pageEntries();
  }

  static boolean lacksCursor(Partition partition, int source) {
    return partition.state.cursorInto(source).position().sequence() == 0;
  }

  /** Finds whatever a bug may have hidden behind the cursor, which it leaves alone. */
  void rescan(Runnable done) {
    compareFrom(
        0,
        Pull::rescan,
        compared -> {
          if (compared || !wanted.getAsBoolean()) {
            done.run();
          } else {
            newPull(_ -> done.run()).rescan(null);
          }
        });
  }

  /**
   * Tries to spare the next pull the listing of the peer's whole history. The cursor moves to where
   * that history ended at the first range. An entry from before then was either there when its own
   * range was compared, or has been replaced by one that the pull will list.
   */
  void skipHistory(Runnable done) {
    compareFrom(
        0,
        Pull::takeRange,
        compared -> {
          if (compared && isOfOneCopy && start != null && wanted.getAsBoolean()) {
            partition.state.advanceCursor(source, start.head, start.shown);
          }
          done.run();
        });
  }

  /** It fails if the peer declines a range, as it does one that differs by more than a page. */
  private void compareFrom(long place, BiConsumer<Pull, Digest> take, Consumer<Boolean> done) {
    ShardContext shard = partition.shard;
    int count = PAGES_PER_RANGE * shard.settings().pageEntries();
    long salt = shard.loop().random().nextLong();
    Digest held = shard.store().replication().digests.ofRange(partition.id, place, count, salt);
    long next = requireNonNull(held.range()).to();
    Pull[] pull = new Pull[1];
    pull[0] =
        newPull(
            shown -> {
              if (shown != null) {
                note(pull[0].listedTo(), shown);
              }
              if (shown == null || next == KeyOrder.END) {
                done.accept(shown != null);
              } else {
                shard.pacer().submitBrief(work, () -> compareFrom(next, take, done));
              }
            });
    take.accept(pull[0], held);
  }

  private void note(Position head, Standing shown) {
    if (start == null) {
      start = new Start(head, shown);
    }
    isOfOneCopy &=
        partition.isGood(shown)
            && shown.presence().life() == start.shown.presence().life()
            && shown.fence().equals(start.shown.fence());
  }

  private Pull newPull(Consumer<@Nullable Standing> done) {
    return new Pull(partition, source, work, null, false, wanted, done);
  }
}
