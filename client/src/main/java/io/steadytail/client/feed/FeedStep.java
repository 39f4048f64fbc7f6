package io.steadytail.client.feed;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/** Some events, and how far they take a {@link FeedCursor}. */
public final class FeedStep {
  /** About what an event, or a partition's progress, takes on the heap. */
  private static final int OBJECT_BYTES = 160;

  final List<FeedEvent> events = new ArrayList<>();
  final Map<Integer, Progress> progress = new HashMap<>();
  final List<Integer> caughtUp = new ArrayList<>();

  FeedStep() {}

  public List<FeedEvent> events() {
    return events;
  }

  /** Those that it moves on. */
  public Set<Integer> partitions() {
    return progress.keySet();
  }

  /** Those in which it gives the last of the writes that were acknowledged before it was read. */
  public List<Integer> caughtUp() {
    return caughtUp;
  }

  /** Its events and progress, as a step for each partition. */
  public Map<Integer, FeedStep> byPartition() {
    Map<Integer, FeedStep> parts = new HashMap<>();
    IntFunction<FeedStep> partOf = each -> parts.computeIfAbsent(each, absent -> new FeedStep());
    events.forEach(event -> partOf.apply(event.partition()).events.add(event));
    progress.forEach((each, reached) -> partOf.apply(each).progress.put(each, reached));
    caughtUp.forEach(each -> partOf.apply(each).caughtUp.add(each));
    return parts;
  }

  /** Its progress, and the listings that it begins. */
  public FeedStep withoutChanges() {
    return followedBy(new FeedStep());
  }

  /** The two as one, {@linkplain #withoutChanges without their changes}. */
  public FeedStep followedBy(FeedStep next) {
    var both = new FeedStep();
    for (FeedStep each : List.of(this, next)) {
      each.events.stream().filter(FeedEvent.Relist.class::isInstance).forEach(both.events::add);
      both.progress.putAll(each.progress);
    }
    return both;
  }

  /** What one of its partitions' last accepted loss is known by, or zero. */
  public long lossIn(int partition) {
    return progress.getOrDefault(partition, Progress.NONE).loss();
  }

  /** About how much of the heap it keeps. */
  public long bytes() {
    long bytes = (long) OBJECT_BYTES * (events.size() + progress.size());
    for (FeedEvent event : events) {
      if (event instanceof FeedEvent.Put put) {
        bytes += put.key().length + put.value().length;
      } else if (event instanceof FeedEvent.Delete delete) {
        bytes += delete.key().length;
      }
    }
    return bytes;
  }
}
