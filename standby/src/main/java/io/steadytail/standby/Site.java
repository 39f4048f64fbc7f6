package io.steadytail.standby;

import static java.util.Objects.requireNonNull;

import io.steadytail.client.Coordinator;
import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.ForbiddenException;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.Operations.ScanPage;
import io.steadytail.client.Operations.Watched;
import io.steadytail.client.RefusedException;
import io.steadytail.client.feed.FeedCursor;
import io.steadytail.client.feed.FeedEvent;
import io.steadytail.client.feed.FeedOptions;
import io.steadytail.client.feed.FeedReader;
import io.steadytail.client.feed.FeedStep;
import io.steadytail.client.quorum.ScanCursor;
import io.steadytail.core.ClusterVersion;
import io.steadytail.core.Loop;
import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapSource;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.net.Network;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One of the two clusters, as a loop reaches it. Its calls go on through failures. */
public final class Site {
  private static final int INTERVALS_PER_ATTEMPT = 20;
  private static final int MOST_PATIENCE = 15;

  /** A try at an operation. */
  interface Attempt<T extends @Nullable Object> {
    void make(long deadlineNanos, Outcome<T> outcome);
  }

  public final Gates gates;

  final Loop loop;
  final Network network;
  final MapSource maps;
  final Duration interval;

  /** It writes as an application does. */
  final Coordinator client;

  private @Nullable String trouble;
  private boolean closed;

  /**
   * @param maps must have a map already
   * @param interval sets the pace of polls, retries and timeouts, as the feed's does
   */
  public Site(Loop loop, Network network, MapSource maps, Duration interval) {
    this.loop = loop;
    this.network = network;
    this.maps = maps;
    this.interval = interval;
    gates = new Gates(loop, network, maps, interval);
    client = coordinatorOn(network).background();
  }

  /** A mirror needs it. A cluster that a loss has closed can be opened without. */
  void requireFeed() {
    if (map().clusterVersion() < ClusterVersion.FEED) {
      throw new RefusedException(
          "a standby needs cluster version %d on both sides, and %s is at %d: upgrade every node, and run 'steadytail upgrade finish'"
              .formatted(ClusterVersion.FEED, id(), map().clusterVersion()));
    }
  }

  public UUID id() {
    return map().clusterId();
  }

  /** Why an operation last had to be tried again, if one has since the last call. */
  public @Nullable String takeTrouble() {
    String last = trouble;
    trouble = null;
    return last;
  }

  /** What the last mirror into this cluster has saved. */
  public CompletableFuture<Checkpoint> checkpoint() {
    return watch(Checkpoint.keyIn(id()))
        .thenApply(read -> Checkpoint.of(read.found() == null ? null : read.found().value()));
  }

  ClusterMap map() {
    return requireNonNull(maps.current());
  }

  int partitions() {
    return map().placements().size();
  }

  int partitionOfSlot(int slot) {
    return slot * partitions() / Slots.COUNT;
  }

  int firstSlotOf(int partition) {
    return Math.ceilDiv(partition * Slots.COUNT, partitions());
  }

  /** A coordinator whose writes that gate admits. Paced, they could not keep up with a source. */
  Coordinator holderOf(WriteGate gate) {
    return coordinatorOn(new MirrorNetwork(network, gate.term()));
  }

  CompletableFuture<Watched> watch(byte[] key) {
    return insist((deadline, outcome) -> client.watch(key, true, deadline, outcome));
  }

  /**
   * Scans the partitions from {@code first} to {@code last}, while {@code wantsMore} says so of
   * each page. Returns whether it reached their end.
   */
  CompletableFuture<Boolean> scan(
      Coordinator through,
      int first,
      int last,
      boolean toDelete,
      Predicate<List<byte[]>> wantsMore) {
    var ended = new CompletableFuture<Boolean>();
    new Object() {
      void from(long cursor) {
        Site.this.<ScanPage>insist(
            (deadline, outcome) -> through.scanWithinPartition(cursor, toDelete, deadline, outcome),
            page -> {
              long next = page.nextCursor();
              if (!wantsMore.test(page.keys())) {
                ended.complete(false);
              } else if (next == 0 || ScanCursor.partitionOf(next) > last) {
                ended.complete(true);
              } else {
                from(next);
              }
            });
      }
    }.from(ScanCursor.startOf(first));
    return ended;
  }

  /** Reads the feed of some partitions, until it has all that was acknowledged by now. */
  CompletableFuture<Boolean> readFeed(
      @Nullable FeedCursor after, IntPredicate partitions, Consumer<FeedEvent> consumer) {
    var ended = new CompletableFuture<Boolean>();
    var sink =
        new FeedReader.Sink() {
          @Override
          public boolean hasRoom() {
            return true;
          }

          @Override
          public void take(FeedStep step) {
            try {
              step.events().forEach(consumer);
            } catch (RuntimeException failure) {
              ended.completeExceptionally(failure);
            }
          }

          @Override
          public void onEnd() {
            ended.complete(true);
          }
        };
    FeedOptions options = FeedOptions.all().from(after).untilCaughtUp().withInterval(interval);
    FeedCursor from = FeedCursor.start(map(), options).only(partitions);
    var reader = new FeedReader(loop, network, maps, client, options, from, sink);
    reader.start();
    return ended.whenComplete((done, failure) -> reader.close());
  }

  CompletableFuture<Boolean> pause(Duration time) {
    var over = new CompletableFuture<Boolean>();
    loop.schedule(time.toNanos(), () -> over.complete(true));
    return over;
  }

  <T> CompletableFuture<T> tryOnce(Attempt<T> attempt) {
    var result = new CompletableFuture<T>();
    attempt.make(
        loop.nowNanos() + interval.toNanos() * INTERVALS_PER_ATTEMPT,
        new Outcome<>() {
          @Override
          public void succeeded(T value) {
            result.complete(value);
          }

          @Override
          public void failed(Failure failure, String reason) {
            result.completeExceptionally(new RefusedException(reason));
          }
        });
    return result;
  }

  <T> CompletableFuture<T> insist(Attempt<T> attempt) {
    var result = new CompletableFuture<T>();
    insist(
        attempt,
        1,
        result::complete,
        why ->
            result.completeExceptionally(new ForbiddenException("cluster " + id() + ": " + why)));
    return result;
  }

  <T> void insist(Attempt<T> attempt, Consumer<T> done) {
    insist(attempt, 1, done, null);
  }

  /** Nothing is tried again from now on. */
  void close() {
    closed = true;
  }

  /** Each attempt gets longer, as a large value on a slow link needs. */
  private <T> void insist(
      Attempt<T> attempt, int patience, Consumer<T> done, @Nullable Consumer<String> forbidden) {
    if (closed) {
      return;
    }
    attempt.make(
        loop.nowNanos() + interval.toNanos() * patience * INTERVALS_PER_ATTEMPT,
        new Outcome<>() {
          @Override
          public void succeeded(T result) {
            done.accept(result);
          }

          @Override
          public void failed(Failure failure, String reason) {
            if (failure == Failure.FORBIDDEN && forbidden != null) {
              forbidden.accept(reason);
              return;
            }
            trouble = reason;
            loop.schedule(
                interval.toNanos(),
                () -> insist(attempt, Math.min(patience + 1, MOST_PATIENCE), done, forbidden));
          }
        });
  }

  private Coordinator coordinatorOn(Network links) {
    return new Coordinator(loop, links, maps, CoordinatorSettings.defaults());
  }
}
