package io.steadytail.replica.catchup;

import io.steadytail.core.pace.Work;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Standing;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Lets a full replica that the others have left out give up what they have deleted or made smaller,
 * without ending their seal (R12). Otherwise it would wait for room that only catching up can make.
 */
final class Relief {
  private Relief() {}

  static void start(
      Partition partition, Supplier<Recovery> rules, BooleanSupplier wanted, Runnable done) {
    List<Integer> pair = partition.sources();
    if (partition.state.eras().missedPurge()) {
      // The pair's fence stands in for one of its own: no vote that it has cast counts any more.
      Predicate<Map<Integer, Standing>> suffice =
          answered ->
              rules.get().areTwoTrusted(answered)
                  && answered.values().stream()
                      .allMatch(peer -> peer.fence().out() == partition.shard.self());
      new Sift(partition, rules, pair, suffice, suffice, false, wanted, _ -> done.run()).start();
    } else {
      int source = pair.get(partition.id % pair.size());

      new Pull(partition, source, Work.REPAIR, null, false, wanted, _ -> done.run())
          .takeWhatMakesRoom();
    }
  }
}
