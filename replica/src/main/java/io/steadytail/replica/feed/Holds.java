package io.steadytail.replica.feed;

import io.steadytail.core.pace.Cost;
import io.steadytail.protocol.feed.FeedMessage;
import io.steadytail.protocol.feed.FeedMessage.Reached;
import io.steadytail.protocol.feed.FeedMessage.Reason;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Consumers;
import io.steadytail.replica.peer.Consumers.Hold;
import io.steadytail.replica.peer.Watermarks;
import io.steadytail.replica.serve.Desk.Partitions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Notes how far the named consumers have got in a shard's partitions. */
public final class Holds {
  private static final int PARTITIONS_PER_SLICE = 16;

  /** Saving holds up a partition's writes, so mere time is saved only when it has moved so far. */
  private static final long MOST_UNSAVED_MILLIS = 600_000;

  private static final int SAVES_PER_KEEP = 8;

  private final ShardContext shard;

  /** By partition and name, the time last reported. It may be ahead of the saved one. */
  private final Map<Integer, Map<String, Long>> reported = new HashMap<>();

  Holds(ShardContext shard) {
    this.shard = shard;
  }

  /** Raises each consumer's lag, in milliseconds, to what it has in this partition. */
  public void addLags(Partition partition, Map<String, Long> lags) {
    for (Hold hold : partition.state.watermarks().consumers().holds()) {
      long nowMillis = shard.loop().wallMillis();
      if (hold.lastsAt(nowMillis)) {
        long heard = reported.getOrDefault(partition.id, Map.of()).getOrDefault(hold.name(), 0L);
        long lag = Math.max(0, nowMillis - Math.max(heard, hold.asOfMillis()));
        lags.merge(hold.name(), lag, Math::max);
      }
    }
  }

  void take(Partitions held, FeedMessage.Hold request, Consumer<FeedMessage> done) {
    takeFrom(0, held, request, new ArrayList<>(), done);
  }

  private void takeFrom(
      int first,
      Partitions held,
      FeedMessage.Hold request,
      List<Integer> taken,
      Consumer<FeedMessage> done) {
    if (first == request.partitions().size()) {
      shard.store().whenDurable(() -> done.accept(new FeedMessage.Held(request.id(), taken)));
      return;
    }
    int end = Math.min(first + PARTITIONS_PER_SLICE, request.partitions().size());
    Runnable slice =
        () -> {
          for (Reached reached : request.partitions().subList(first, end)) {
            Partition partition = held.partitionAt(reached.partition());
            if (partition == null || !partition.votes() || partition.time.leastMillis() == 0) {
              continue;
            } else if (request.keepMillis() == 0) {
              forget(partition, request.name());
            } else if (!note(partition, request, reached)) {
              done.accept(new FeedMessage.Refused(request.id(), Reason.TOO_MANY_CONSUMERS));
              return;
            }
            taken.add(partition.id);
          }
          takeFrom(end, held, request, taken, done);
        };
    Slices.submit(shard, Cost.CPU_ONLY, slice);
  }

  private static void forget(Partition partition, String name) {
    Hold saved = partition.state.watermarks().consumers().named(name);
    if (saved != null && saved.lastsAt(0)) {
      partition.inherit(
          Watermarks.of(Consumers.of(saved.forgottenAt(partition.time.leastMillis()))));
    }
  }

  /** Returns false if the partition has no room for another consumer. */
  private boolean note(Partition partition, FeedMessage.Hold request, Reached reached) {
    Consumers known = partition.state.watermarks().consumers();
    long nowMillis = partition.time.leastMillis();
    Hold saved = known.named(request.name());
    Hold lasting = saved != null && saved.lastsAt(nowMillis) ? saved : null;
    long asOfMillis = Math.min(reached.asOfMillis(), nowMillis);
    if (reached.era() == Reached.NOTHING) {
      // Its lag counts from its first word, or else one that is stuck would hold for ever.
      asOfMillis =
          lasting != null && lasting.era() == Reached.NOTHING ? lasting.asOfMillis() : nowMillis;
    }
    if (lasting == null && asOfMillis + request.keepMillis() <= nowMillis) {
      return true; // It is already too far behind to hold anything back.
    } else if (lasting == null
        && known.lastingAt(nowMillis).count() >= FeedMessage.Hold.MAX_CONSUMERS) {
      return false;
    }
    // The saved hold must also cover the later reports that are not saved.
    long slackMillis = Math.min(MOST_UNSAVED_MILLIS, request.keepMillis() / SAVES_PER_KEEP);
    long keepMillis =
        Math.max(request.keepMillis() + slackMillis, known.endedMillis() + 1 - asOfMillis);
    if (lasting == null
        || lasting.era() != reached.era()
        || Math.abs(asOfMillis + keepMillis - lasting.endMillis()) > slackMillis) {
      int serial = saved == null ? 0 : saved.serial() + 1;
      var hold = new Hold(request.name(), serial, reached.era(), asOfMillis, keepMillis);
      long endedMillis = known.endingAt(partition.time.agreedMillis()).endedMillis();
      partition.inherit(Watermarks.of(new Consumers(List.of(hold), endedMillis)));
    }
    Map<String, Long> times = reported.computeIfAbsent(partition.id, _ -> new HashMap<>());
    times.keySet().removeIf(name -> known.named(name) == null);
    times.put(request.name(), asOfMillis);
    return true;
  }
}
