package io.steadytail.client.feed;

import static java.util.Objects.requireNonNull;

import io.steadytail.core.Loop;
import io.steadytail.protocol.feed.FeedMessage.Held;
import io.steadytail.protocol.feed.FeedMessage.Hold;
import io.steadytail.protocol.feed.FeedMessage.Reached;
import io.steadytail.protocol.feed.FeedMessage.Reason;
import io.steadytail.protocol.feed.FeedMessage.Refused;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapSource;
import io.steadytail.protocol.map.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps telling every voter how far a named consumer has got. It belongs to its reader's loop. */
public final class HoldSender {
  private static final int INTERVALS_BETWEEN_REPORTS = 20;

  private final Loop loop;
  private final ShardLinks links;
  private final MapSource maps;
  private final FeedOptions options;
  private final Set<Integer> partitions;

  /** One report at a time for each shard, so that an old one seldom overtakes a new one. */
  private final Set<ShardLinks.Shard> asked = new HashSet<>();

  private FeedCursor acknowledged;
  private long keepMillis;
  private @Nullable Wait wait;
  private Loop.@Nullable Timer timer;

  /** A caller that waits until two voters of each partition have saved a report. */
  private record Wait(
      Map<Integer, Set<ShardLinks.Shard>> unsaved, Consumer<@Nullable Reason> done) {}

  HoldSender(Loop loop, ShardLinks links, MapSource maps, FeedOptions options, FeedCursor from) {
    this.loop = loop;
    this.links = links;
    this.maps = maps;
    this.options = options;
    partitions = from.partitions();
    acknowledged = from;
    keepMillis = options.keep().toMillis();
  }

  /** The consumer will never resume from before this. The next report says so. */
  public void acknowledge(FeedCursor cursor) {
    acknowledged = acknowledged.with(cursor);
  }

  /** From now on, the reports say that the consumer is gone. */
  public void forget() {
    keepMillis = 0;
  }

  /** Undoes {@link #forget}. */
  public void keep() {
    keepMillis = options.keep().toMillis();
  }

  /**
   * Reports now, and from now on.
   *
   * @param done hears null once that is saved, or else why it never will be. It takes the place of
   *     an earlier one that is still waiting
   */
  public void report(Consumer<@Nullable Reason> done) {
    if (options.name() == null || partitions.isEmpty()) {
      done.accept(null);
      return;
    }
    Wait next = new Wait(new HashMap<>(), done);
    partitions.forEach(partition -> next.unsaved.put(partition, new HashSet<>()));
    wait = next;
    send();
  }

  void stop() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private void send() {
    stop();
    long intervals = wait == null ? INTERVALS_BETWEEN_REPORTS : 1;
    timer = loop.schedule(intervals * options.interval().toNanos(), this::send);
    ClusterMap map = requireNonNull(maps.current());
    Map<ShardLinks.Shard, List<Reached>> byShard = new LinkedHashMap<>();
    for (int partition : partitions) {
      Progress progress = acknowledged.of(partition);
      for (Member voter : ShardLinks.votersOf(map, partition)) {
        byShard
            .computeIfAbsent(links.to(voter.endpointOf(partition)), shard -> new ArrayList<>())
            .add(new Reached(partition, progress.era(), Math.max(0, progress.asOfMillis())));
      }
    }
    byShard.forEach(this::send);
  }

  @SuppressWarnings("ReferenceEquality") // A reply counts only for the wait that it was sent in.
  private void send(ShardLinks.Shard shard, List<Reached> reached) {
    if (!shard.isUsable() || !asked.add(shard)) {
      return;
    }
    Wait sentIn = wait;
    shard.call(
        id -> new Hold(id, requireNonNull(options.name()), keepMillis, reached),
        reply -> {
          asked.remove(shard);
          if (sentIn == null || sentIn != wait) {
            return;
          }
          if (reply instanceof Held held) {
            onSaved(sentIn, shard, held.partitions());
          } else if (reply instanceof Refused refused && isFinal(refused.reason())) {
            wait = null;
            sentIn.done.accept(refused.reason());
          }
        });
  }

  private void onSaved(Wait waiting, ShardLinks.Shard shard, List<Integer> saved) {
    for (int partition : saved) {
      Set<ShardLinks.Shard> savers = waiting.unsaved.get(partition);
      if (savers != null && savers.add(shard) && savers.size() == 2) {
        waiting.unsaved.remove(partition);
      }
    }
    if (waiting.unsaved.isEmpty()) {
      wait = null;
      waiting.done.accept(null);
    }
  }

  private static boolean isFinal(Reason reason) {
    return reason == Reason.FORBIDDEN || reason == Reason.TOO_MANY_CONSUMERS;
  }
}
