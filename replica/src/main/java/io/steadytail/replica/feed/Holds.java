package io.steadytail.replica.feed;

import io.steadytail.core.Loop;
import io.steadytail.core.pace.Cost;
import io.steadytail.protocol.feed.FeedMessage;
import io.steadytail.protocol.feed.FeedMessage.Reached;
import io.steadytail.protocol.feed.FeedMessage.Reason;
import io.steadytail.protocol.quorum.Time;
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
  private static final int REPAIRS_PER_SILENCE = 2;

  private final ShardContext shard;

  /** By partition and name, the time last reported. It may be ahead of the saved one. */
  private final Map<Integer, Map<String, Long>> reported = new HashMap<>();

  private final Map<String, Loop.Timer> silences = new HashMap<>();

  Holds(ShardContext shard) {
    this.shard = shard;
  }

  /** Raises each consumer's lag, in milliseconds, to what it has in this partition. */
  public void addLags(Partition partition, Map<String, Long> lags) {
    for (Hold hold : partition.state.watermarks().consumers().holds()) {
      long nowMillis = shard.loop().wallMillis();
      if (hold.lastsAt(nowMillis)) {
        long heard = reportedMillis(partition.id, hold.name());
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
      if (taken.stream().anyMatch(id -> reportedMillis(id, request.name()) > 0)) {
        saveOnceSilent(held, request.name());
      }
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
    if (asOfMillis + request.keepMillis() <= nowMillis) {
      return true; // It is too far behind to renew its hold, or a slow clock has dated its cursor.
    } else if (lasting == null
        && known.lastingAt(nowMillis).count() >= FeedMessage.Hold.MAX_CONSUMERS) {
      return false;
    }
    // The saved hold must also cover the later reports that are not saved.
    long slackMillis = Math.min(MOST_UNSAVED_MILLIS, request.keepMillis() / SAVES_PER_KEEP);
    // The feed's times are the earliest possible, and the hold must last even from the latest.
    Time shown = partition.time.shown();
    long doubtMillis =
        shown.settled()
            ? 0
            : Math.clamp(shown.millis() - nowMillis, 0, FeedMessage.Hold.MAX_KEEP.toMillis());
    long endMillis =
        Math.max(
            asOfMillis + request.keepMillis() + slackMillis + doubtMillis, known.endedMillis() + 1);
    if (lasting == null
        || lasting.era() != reached.era()
        || Math.abs(endMillis - lasting.endMillis()) > slackMillis) {
      int serial = saved == null ? 0 : saved.serial() + 1;
      long leastMillis =
          Math.min(
              known.horizonMillis() + 1, lasting == null ? Long.MAX_VALUE : lasting.asOfMillis());
      long datedMillis = Math.max(asOfMillis, Math.min(leastMillis, endMillis));
      var hold =
          new Hold(request.name(), serial, reached.era(), datedMillis, endMillis - datedMillis);
      long endedMillis = known.endingAt(partition.time.agreedMillis()).endedMillis();
      partition.inherit(Watermarks.of(new Consumers(List.of(hold), endedMillis)));
    }
    Map<String, Long> times = reported.computeIfAbsent(partition.id, _ -> new HashMap<>());
    times.keySet().removeIf(name -> known.named(name) == null);
    times.put(request.name(), asOfMillis);
    return true;
  }

  /** A restart would forget the last report, and a consumer that has stopped sends no other. */
  private void saveOnceSilent(Partitions held, String name) {
    long silenceNanos = REPAIRS_PER_SILENCE * shard.settings().repairInterval().toNanos();
    Runnable save =
        () -> {
          silences.remove(name);
          saveTimes(held, name, List.copyOf(reported.keySet()));
        };
    Loop.Timer earlier = silences.put(name, shard.loop().schedule(silenceNanos, save));
    if (earlier != null) {
      earlier.cancel();
    }
  }

  private void saveTimes(Partitions held, String name, List<Integer> partitions) {
    int end = Math.min(PARTITIONS_PER_SLICE, partitions.size());
    for (int id : partitions.subList(0, end)) {
      Partition partition = held.partitionAt(id);
      if (partition != null && partition.votes()) {
        Hold saved = partition.state.watermarks().consumers().named(name);
        long heard = reportedMillis(id, name);
        if (saved != null && saved.lastsAt(heard) && heard > saved.asOfMillis()) {
          partition.inherit(Watermarks.of(Consumers.of(saved.datedAt(heard))));
        }
      }
    }
    if (end < partitions.size()) {
      List<Integer> rest = partitions.subList(end, partitions.size());
      Slices.submit(shard, Cost.CPU_ONLY, () -> saveTimes(held, name, rest));
    }
  }

  private long reportedMillis(int partition, String name) {
    return reported.getOrDefault(partition, Map.of()).getOrDefault(name, 0L);
  }
}
