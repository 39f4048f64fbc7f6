package io.steadytail.client;

import io.steadytail.client.feed.FeedCursor;
import io.steadytail.client.feed.FeedEvent;
import io.steadytail.client.feed.FeedOptions;
import io.steadytail.client.feed.FeedReader;
import io.steadytail.client.feed.FeedStep;
import io.steadytail.core.ClusterVersion;
import io.steadytail.protocol.feed.FeedMessage.Hold;
import io.steadytail.protocol.feed.FeedMessage.Reason;
import io.steadytail.protocol.map.ClusterMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A consumer of the change feed. It gives each key's latest state at least once, in order for that
 * key, and may skip states that were overwritten. It rides out any failure of the nodes, and reads
 * only a bounded amount ahead. One thread uses it.
 *
 * <p>It has threads and connections of its own, as many as {@link ClientSettings#loops} says.
 */
public final class ChangeFeed implements AutoCloseable {
  private static final long MOST_BYTES_AHEAD = 32 << 20;

  /**
   * Some events, and where to resume once they have all been dealt with.
   *
   * @param events may be empty, and the cursor still have moved
   */
  public record Batch(List<FeedEvent> events, FeedCursor cursor) {}

  private final Lanes lanes;
  private final Duration patience;
  private final Map<Lane, FeedReader> readers = new ConcurrentHashMap<>();

  /** An empty one says that a reader has ended. */
  private final BlockingQueue<Optional<FeedStep>> steps = new LinkedBlockingQueue<>();

  private final AtomicLong bytesAhead = new AtomicLong();
  private FeedCursor cursor;
  private int readersLeft;
  private boolean owesFirstCursor;
  private boolean closed;

  private ChangeFeed(ClientSettings settings, FeedOptions options) {
    lanes = Lanes.connect(settings);
    patience = settings.connectTimeout();
    readersLeft = lanes.all().size();
    owesFirstCursor = options.skipsExisting() && options.cursor() == null;
    try {
      ClusterMap map = lanes.map();
      if (map.clusterVersion() < ClusterVersion.FEED) {
        throw new RefusedException(
            "the change feed needs cluster version %d, and this cluster is at %d: upgrade every node, and run 'steadytail upgrade finish'"
                .formatted(ClusterVersion.FEED, map.clusterVersion()));
      }
      cursor = FeedCursor.start(map, options);
    } catch (RuntimeException failure) {
      lanes.close();
      throw failure;
    }
    for (int i = 0; i < readersLeft; i++) {
      addReader(i, options);
    }
  }

  /**
   * Connects, and starts to read.
   *
   * @throws RefusedException if no seed answers, the cluster has not been upgraded, or a name can't
   *     be registered
   * @throws ForbiddenException if the consumer has a name, and its user may not write
   */
  public static ChangeFeed open(ClientSettings settings, FeedOptions options) {
    var feed = new ChangeFeed(settings, options);
    try {
      // A partition that is unavailable must not keep the others from being read.
      var unused = feed.report();
      feed.start();
    } catch (RuntimeException failure) {
      feed.close();
      throw failure;
    }
    return feed;
  }

  /** Ends a named consumer's hold on deletes. Stop the consumer first. */
  public static void forget(ClientSettings settings, String name) {
    try (var feed = new ChangeFeed(settings, FeedOptions.all().named(name, Hold.MAX_KEEP))) {
      feed.tellReaders(reader -> reader.holds.forget());
      feed.flush();
    }
  }

  /**
   * Returns what has arrived, as soon as there is anything, or else after the wait. If existing
   * keys were {@link FeedOptions#skippingExisting skipped}, the first batch has only a cursor to
   * save.
   */
  public Batch poll(Duration wait) {
    checkRunning();
    if (owesFirstCursor) {
      owesFirstCursor = false;
      return new Batch(
          List.of(), cursor.upToEventsOf(steps.stream().flatMap(Optional::stream).toList()));
    }
    List<Optional<FeedStep>> arrived = new ArrayList<>();
    Optional.ofNullable(await(steps, wait.toNanos())).ifPresent(arrived::add);
    steps.drainTo(arrived);
    List<FeedStep> taken = arrived.stream().flatMap(Optional::stream).toList();
    readersLeft -= arrived.size() - taken.size();
    if (bytesAhead.getAndAdd(-taken.stream().mapToLong(FeedStep::bytes).sum())
        >= MOST_BYTES_AHEAD) {
      tellReaders(FeedReader::resume);
    }
    if (!taken.isEmpty()) {
      cursor = cursor.after(taken);
    }
    return new Batch(taken.stream().flatMap(step -> step.events().stream()).toList(), cursor);
  }

  /** Whether it was to stop {@link FeedOptions#untilCaughtUp once caught up}, and has given all. */
  public boolean hasEnded() {
    return readersLeft == 0;
  }

  /**
   * Says that the consumer has saved a cursor, and won't resume from an earlier one. If it has a
   * name, the nodes hear of that within seconds, and stop keeping the deletes before it.
   */
  public void acknowledge(FeedCursor saved) {
    checkRunning();
    cursor.checkSameFeed(saved);
    tellReaders(reader -> reader.holds.acknowledge(saved));
  }

  /**
   * Waits until the nodes have saved the last acknowledgement.
   *
   * @throws RefusedException if that takes longer than {@link ClientSettings#connectTimeout}
   */
  public void flush() {
    checkRunning();
    if (!report()) {
      throw new RefusedException("some partitions have too few nodes to answer").traceHere();
    }
  }

  /** How many partitions it is waiting for, because too few of their nodes can answer. */
  public int stalledPartitions() {
    return readers.values().stream().mapToInt(FeedReader::stalledPartitions).sum();
  }

  /** The partition that a key's events are in. It never changes. */
  public int partitionOf(byte[] key) {
    return lanes.map().partitionOf(key);
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      tellReaders(FeedReader::close);
      lanes.close();
    }
  }

  private void addReader(int index, FeedOptions options) {
    Lane lane = lanes.all().get(index);
    int count = lanes.all().size();
    FeedCursor own = cursor.only(partition -> partition / options.shares() % count == index);
    Operations reads = lane.coordinator(true);
    Runnable add =
        () ->
            readers.put(
                lane,
                new FeedReader(
                    lane.loop(), lane.network(), lane.maps(), reads, options, own, new Ahead()));
    lane.loop().execute(add);
  }

  private void start() {
    BlockingQueue<FeedReader> begun = new LinkedBlockingQueue<>();
    tellReaders(reader -> reader.start(() -> begun.add(reader)));
    for (int left = lanes.all().size(); left > 0; checkRunning()) {
      left -= await(begun, patience.toNanos()) == null ? 0 : 1;
    }
  }

  private void tellReaders(Consumer<FeedReader> order) {
    for (Lane lane : lanes.all()) {
      lane.loop().execute(() -> order.accept(Objects.requireNonNull(readers.get(lane))));
    }
  }

  /** Returns whether every partition saved the report in time. */
  private boolean report() {
    BlockingQueue<Optional<Reason>> outcomes = new LinkedBlockingQueue<>();
    tellReaders(reader -> reader.holds.report(why -> outcomes.add(Optional.ofNullable(why))));
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    for (int left = lanes.all().size(); left > 0; left--) {
      var outcome = Optional.ofNullable(await(outcomes, deadlineNanos - System.nanoTime()));
      if (outcome.isEmpty()) {
        return false;
      } else if (outcome.get().isPresent()) {
        throw refusal(outcome.get().get()).traceHere();
      }
    }
    return true;
  }

  private static SteadytailException refusal(Reason reason) {
    return reason == Reason.FORBIDDEN
        ? new ForbiddenException("a consumer with a name needs the right to write")
        : new RefusedException(
            "there are " + Hold.MAX_CONSUMERS + " named consumers already: forget one");
  }

  private void checkRunning() {
    if (closed || lanes.isAbandoned()) {
      String why = closed ? "the feed is closed" : "the feed has failed: " + lanes.fault();
      throw new RefusedException(why).traceHere();
    }
  }

  private static <T> @Nullable T await(BlockingQueue<T> queue, long nanos) {
    try {
      return queue.poll(nanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException ignored) {
      Thread.currentThread().interrupt();
      throw new RefusedException("interrupted").traceHere();
    }
  }

  /** Keeps what the readers have read until it is polled. */
  private final class Ahead implements FeedReader.Sink {
    @Override
    public boolean hasRoom() {
      return bytesAhead.get() < MOST_BYTES_AHEAD;
    }

    @Override
    public void take(FeedStep step) {
      bytesAhead.addAndGet(step.bytes());
      steps.add(Optional.of(step));
    }

    @Override
    public void onEnd() {
      steps.add(Optional.empty());
    }
  }
}
