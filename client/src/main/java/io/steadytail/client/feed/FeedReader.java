package io.steadytail.client.feed;

import static java.util.Objects.requireNonNull;

import io.steadytail.client.Operations;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapSource;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads some partitions' changes, for as long as it takes and whatever fails. It is made and used
 * on one loop. Each partition has one pass at a time, which keeps its events in order.
 */
public final class FeedReader {
  private static final int ROUNDS_AT_ONCE = 16;
  private static final int WALKS_PER_ROUND = 16;
  private static final int IDLE_INTERVALS = 4;
  private static final int INTERVALS_PER_CALL = 20;
  private static final int MOST_CALLS_PER_READ = 30;
  private static final int STALL_MISSES = 5;
  private static final long SKIPPING_NANOS = 10_000_000_000L;

  /** Hears from a reader, on its loop. */
  public interface Sink {
    /** Whether more may be read. After a no, the reader waits for {@link #resume}. */
    boolean hasRoom();

    /** Whether to pass over this partition for now. */
    default boolean holdsUp(int partition) {
      return false;
    }

    void take(FeedStep step);

    /** Every partition has caught up, and the options said to stop there. */
    void onEnd();
  }

  /**
   * Partitions that keep failing go apart, so that the others don't wait for them. Over a long
   * link, so do those that keep up, since a backlog's rounds are long there. One request asks for
   * values in all its partitions or in none.
   */
  private record Kind(
      ShardLinks.Shard source,
      boolean failing,
      boolean keepingUp,
      boolean keysFirst,
      boolean byKey) {
    static Kind of(Track track, Pass pass) {
      ShardLinks.Shard source = track.shardOf(pass.source);
      return new Kind(
          source,
          track.misses() > 1,
          source.isFar() && track.keepsUp(),
          pass.manner == Pass.Manner.KEYS_FIRST,
          pass.manner == Pass.Manner.BY_KEY);
    }
  }

  public final HoldSender holds;

  private final Loop loop;
  private final MapSource maps;
  private final Operations reads;
  private final FeedOptions options;
  private final Sink sink;
  private final ShardLinks links;
  private final LargeReads largeReads;

  /** A value that nobody can read would keep a place of the others until each timeout. */
  private final LargeReads largeReadsOfFailing;

  private final long intervalNanos;
  private final Map<Kind, Group> groups = new LinkedHashMap<>();

  /** The partitions that have no source for now. */
  private final Group stalled = new Group(null);

  private final Queue<Group> due = new ArrayDeque<>();
  private final List<Track> all;
  private volatile int stalledPartitions;
  private int rounds;

  /** It falls while the link is too slow for that many. */
  private int mostRounds = ROUNDS_AT_ONCE;

  /** How many partitions may yet pass over the keys that they have. */
  private int toSkip;

  private Runnable onSkipped = () -> {};
  private int unfinished;
  private boolean closed;

  /**
   * @param maps must have a map already
   * @param reads for background work
   * @param from has the partitions to read
   */
  public FeedReader(
      Loop loop,
      Network network,
      MapSource maps,
      Operations reads,
      FeedOptions options,
      FeedCursor from,
      Sink sink) {
    this.loop = loop;
    this.maps = maps;
    this.reads = reads;
    this.options = options;
    this.sink = sink;
    intervalNanos = options.interval().toNanos();
    links = new ShardLinks(loop, network, INTERVALS_PER_CALL * intervalNanos);
    BooleanSupplier hasRoom = () -> !closed && sink.hasRoom();
    largeReads = new LargeReads(loop, reads, links.timeouts, hasRoom);
    largeReadsOfFailing = new LargeReads(loop, reads, links.timeouts, hasRoom);
    holds = new HoldSender(loop, links, maps, options, from);
    all =
        from.partitions().stream()
            .map(each -> new Track(each, from.of(each), options.stopsWhenCaughtUp()))
            .toList();
    stalled.tracks.addAll(all);
    unfinished = all.size();
    maps.subscribe(links::keepOnlyThoseIn);
  }

  public void start() {
    start(() -> {});
  }

  /** No write that begins after {@code begun} has run is skipped as one that existed already. */
  public void start(Runnable begun) {
    onSkipped = begun;
    toSkip = options.skipsExisting() && options.cursor() == null ? all.size() : 0;
    if (toSkip == 0) {
      stopSkipping();
    } else {
      loop.schedule(SKIPPING_NANOS, this::stopSkipping);
    }
    if (unfinished == 0) {
      sink.onEnd();
    }
    stalled.wake(0);
    countStalled();
  }

  /** How many partitions have lately failed again and again. Any thread may ask. */
  public int stalledPartitions() {
    return stalledPartitions;
  }

  /** The partitions with no pass under way, so that their next events are yet to be read. */
  public IntStream betweenPasses() {
    return all.stream().filter(track -> !track.isInRound).mapToInt(track -> track.partition);
  }

  /** Call it when the sink has room again. */
  public void resume() {
    largeReads.resume();
    largeReadsOfFailing.resume();
    while (!closed && rounds < mostRounds && !due.isEmpty() && sink.hasRoom()) {
      due.remove().begin();
    }
  }

  public void close() {
    closed = true;
    holds.stop();
    links.close();
  }

  /** A partition that has not found the end of its logs by now is listed instead. */
  private void stopSkipping() {
    toSkip = 0;
    onSkipped.run();
    onSkipped = () -> {};
  }

  private void noteSkip(Pass pass) {
    if (!pass.skipsExisting || pass.stage() == Pass.Stage.FAILED) {
      return;
    } else if (toSkip == 0) {
      pass.fail(Member.NONE);
    } else if (--toSkip == 0) {
      stopSkipping();
    }
  }

  private void giveEarly(Pass pass) {
    var step = new FeedStep();
    pass.giveEarly(step.events);
    if (!closed && !step.events.isEmpty()) {
      sink.take(step);
    }
  }

  private void countStalled() {
    stalledPartitions = (int) all.stream().filter(track -> track.misses() >= STALL_MISSES).count();
    if (!closed) {
      loop.schedule(INTERVALS_PER_CALL * intervalNanos, this::countStalled);
    }
  }

  /** The partitions that have one shard for their source, and go through its log together. */
  private final class Group {
    private final @Nullable Kind kind;
    private final Stride stride;

    /** Those that are not in a round. */
    private List<Track> tracks = new ArrayList<>();

    /** Whether it has a round under way, or is sure to begin one. */
    private boolean awake;

    private long pauseNanos;
    private long beganNanos;

    /**
     * How many partitions may be listed at once. All at once share their reads of the disk, but
     * each then takes longer, and a listing that a purge overtakes is repeated.
     */
    private int width = Integer.MAX_VALUE;

    Group(@Nullable Kind kind) {
      this.kind = kind;
      stride = new Stride(kind != null && (kind.keepingUp || kind.keysFirst));
    }

    void wake(long afterNanos) {
      if (!awake && !tracks.isEmpty()) {
        awake = true;
        loop.schedule(
            afterNanos,
            () -> {
              due.add(this);
              resume();
            });
      }
    }

    void begin() {
      ClusterMap map = requireNonNull(maps.current());
      Map<Track, Pass> passes = new LinkedHashMap<>();
      List<Track> waiting = tracks;
      tracks = new ArrayList<>();
      int listings = (int) waiting.stream().filter(Track::isBeingListed).count();
      boolean walks = kind != null && kind.byKey;
      for (Track track : waiting) {
        if (sink.holdsUp(track.partition)) {
          stalled.add(track, intervalNanos);
          continue;
        } else if (walks
            ? passes.size() >= WALKS_PER_ROUND
            : track.awaitsListing() && listings >= width) {
          track.putOff();
          tracks.add(track);
          continue;
        }
        Pass pass = track.begin(map, links, toSkip > 0);
        if (pass == null) {
          maps.suspectStale();
          stalled.add(track, intervalNanos);
        } else if (Kind.of(track, pass).equals(kind)) {
          passes.put(track, pass);
          listings += track.awaitsListing() ? 1 : 0;
        } else {
          groups.computeIfAbsent(Kind.of(track, pass), Group::new).add(track, 0);
        }
      }
      if (kind == null || passes.isEmpty()) {
        rest(intervalNanos);
        return;
      }
      for (Track track : passes.keySet()) {
        track.isInRound = true;
        if (track.awaitsListing()) {
          track.listedAmong = listings;
        }
      }
      rounds++;
      beganNanos = loop.nowNanos();
      stride.begin(passes.values(), kind.source.isFar());
      // A key that only the partner listed may have a large value, and the link may be slow.
      int misses = passes.keySet().stream().mapToInt(Track::misses).max().orElse(0);
      long readNanos =
          Math.min(1 + misses, MOST_CALLS_PER_READ) * intervalNanos * INTERVALS_PER_CALL;
      new Round(
              loop,
              reads,
              kind.failing ? largeReadsOfFailing : largeReads,
              options.prefix(),
              passes,
              stride,
              readNanos,
              FeedReader.this::giveEarly,
              () -> end(passes))
          .start();
    }

    private void add(Track track, long afterNanos) {
      tracks.add(track);
      wake(afterNanos);
    }

    private void end(Map<Track, Pass> passes) {
      rounds--;
      if (closed) {
        return;
      }
      boolean slow = loop.nowNanos() - beganNanos >= INTERVALS_PER_CALL * intervalNanos;
      mostRounds = Math.clamp(mostRounds + (slow ? -2 : 1), 1, ROUNDS_AT_ONCE);
      stride.end(passes.values(), slow);
      var step = new FeedStep();
      List<Track> hungry = new ArrayList<>();
      passes.forEach(
          (track, pass) -> {
            track.isInRound = false;
            noteSkip(pass);
            track.end(pass, step);
            if (track.wasListedTooSlowly()) {
              width = Math.clamp(track.listedAmong / 4, 1, width);
            }
            if (pass.stage() == Pass.Stage.FAILED || !pass.unread().isEmpty()) {
              maps.suspectStale();
              stalled.add(track, intervalNanos);
            } else if (!pass.catchesUp()) {
              hungry.add(track);
            } else if (options.stopsWhenCaughtUp()) {
              unfinished--;
            } else {
              tracks.add(track);
            }
          });
      // A reply's room goes to those that are asked about first.
      tracks.addAll(0, hungry);
      if (!step.progress.isEmpty() || !step.events.isEmpty()) {
        sink.take(step);
      }
      if (unfinished == 0) {
        sink.onEnd();
      }
      long longer = step.events.isEmpty() ? 2 * pauseNanos : 0;
      pauseNanos = Math.clamp(longer, intervalNanos, IDLE_INTERVALS * intervalNanos);
      rest(hungry.isEmpty() ? pauseNanos : 0);
      resume();
    }

    private void rest(long nanos) {
      awake = false;
      wake(nanos);
    }
  }
}
