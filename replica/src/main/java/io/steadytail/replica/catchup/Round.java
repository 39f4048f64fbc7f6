package io.steadytail.replica.catchup;

import io.steadytail.core.pace.Work;
import io.steadytail.engine.Position;
import io.steadytail.replica.partition.MissingKeys;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.SourceLoad;
import io.steadytail.replica.peer.Standing;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One step of a catch-up or a copy: a pull from each source, one at a time, so that no value is
 * fetched twice.
 */
final class Round {
  private final Partition partition;
  private final SourceLoad load;
  private final IntPredicate mayLoseWith;
  private final Map<Integer, Standing> pulled = new TreeMap<>();
  private final Map<Integer, Pull> pulls = new TreeMap<>();
  private int turn;

  /** A source that fails at once is never busy, so after a failure each is tried in turn. */
  private boolean sourceFailed;

  /**
   * What to pull.
   *
   * @param listOnly as for a {@link Pull}
   * @param rank a pull counts if it ends at a fence of at least this rank
   */
  record Order(List<Integer> sources, Work work, @Nullable MissingKeys listOnly, long rank) {}

  /** Hears how a pull ended, even if it is no longer wanted. */
  interface Listener {
    void ended(int source, boolean counts);
  }

  Round(Partition partition, IntPredicate mayLoseWith) {
    this.partition = partition;
    this.load = partition.shard.sourceLoad();
    this.mayLoseWith = mayLoseWith;
    // The first source sends nearly all the values, so partitions start with different ones.
    this.turn = partition.shard.loop().random().nextInt(6);
  }

  /** The last answers of the sources that it has finished with. */
  Map<Integer, Standing> pulled() {
    return pulled;
  }

  /** How far each of those sources had got. */
  List<Position> heads() {
    return pulled.keySet().stream().map(pulls::get).map(Pull::listedTo).toList();
  }

  List<Integer> remaining(List<Integer> sources) {
    return sources.stream().filter(node -> !pulled.containsKey(node)).toList();
  }

  void clear() {
    pulled.clear();
    pulls.clear();
  }

  /** Some source must remain. */
  void pullNext(Order order, BooleanSupplier wanted, Listener listener) {
    List<Integer> left = remaining(order.sources());
    int source = choose(left);
    load.began(source);
    Pull pull =
        new Pull(
            partition,
            source,
            order.work(),
            order.listOnly(),
            mayLoseWith.test(source),
            wanted,
            last -> {
              load.ended(source);
              boolean counts = last != null && last.fence().rank() >= order.rank();
              if (wanted.getAsBoolean()) {
                sourceFailed = last == null;
                if (last != null && counts) {
                  pulled.put(source, last);
                } else {
                  turn++;
                }
              }
              listener.ended(source, counts);
            });
    pulls.put(source, pull);
    List<Integer> lenders = left.stream().filter(node -> node != source).toList();
    if (order.listOnly() == null
        && Comparison.lacksCursor(partition, source)
        && Comparison.isWorthwhile(partition)) {
      new Comparison(partition, source, order.work(), wanted)
          .skipHistory(() -> pull.startBorrowingFrom(lenders));
    } else {
      pull.startBorrowingFrom(lenders);
    }
  }

  private int choose(List<Integer> left) {
    if (sourceFailed) {
      return left.get(turn % left.size());
    }
    return load.leastBusy(left, turn);
  }
}
