package io.steadytail.sim.cluster;

import static java.util.Objects.requireNonNull;

import io.steadytail.client.Coordinator;
import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.feed.FeedCursor;
import io.steadytail.client.feed.FeedEvent;
import io.steadytail.client.feed.FeedOptions;
import io.steadytail.client.feed.FeedReader;
import io.steadytail.client.feed.FeedStep;
import io.steadytail.core.Version;
import io.steadytail.engine.Entry;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.feed.FeedMessage.Reason;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapFollower;
import io.steadytail.protocol.net.Network;
import io.steadytail.sim.history.History;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Violation;
import io.steadytail.testkit.SimLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A consumer of the feed that keeps a copy of the keys, which outlasts its crashes.
 *
 * <p>Each event goes in the history as a read. So does the copy whenever a partition has caught up,
 * which is how a missed change shows.
 */
public final class SimConsumer implements FeedReader.Sink {
  private final String name;
  private final SimCluster cluster;
  private final History history;
  private final FeedOptions options;
  private final Map<String, FeedEvent.Put> copy = new TreeMap<>();
  private final Map<String, Version> newest = new HashMap<>();
  private final List<FeedEvent> events = new ArrayList<>();

  /** By partition, a time before its present pass began. */
  private final Map<Integer, Long> passNanos = new TreeMap<>();

  /** The same for the last pass that caught up. */
  private final Map<Integer, Long> caughtUpNanos = new HashMap<>();

  private SimLoop loop;
  private @Nullable FeedReader reader;
  private @Nullable FeedCursor cursor;
  private byte @Nullable [] saved;
  private @Nullable Reason refusal;
  private int mostEvents = Integer.MAX_VALUE;
  private boolean ended;
  private long openedNanos;

  SimConsumer(String name, SimCluster cluster, FeedOptions options) {
    this.name = name;
    this.cluster = cluster;
    this.options = options;
    history = cluster.history();
    loop = cluster.world().newLoop();
    loop.kill();
  }

  /** Starts a process, from the cursor that was last saved. */
  public void start() {
    if (loop.isAlive()) {
      return;
    }
    loop = cluster.world().newLoop();
    ended = false;
    Network network = cluster.network().attach(loop, name);
    var maps = new MapFollower(loop, network, cluster.seeds());
    var reads = new Coordinator(loop, network, maps, CoordinatorSettings.defaults());
    maps.subscribe(map -> loop.execute(() -> read(map, network, maps, reads)));
  }

  public void crash() {
    loop.kill();
    reader = null;
    cluster.network().reset(name);
  }

  /** Saves its cursor, and acknowledges that. */
  public void save() {
    if (reader != null && cursor != null) {
      saved = cursor.toBytes();
      reader.holds.acknowledge(cursor);
    }
  }

  /** While it is stalled, it asks for nothing more. */
  public void stall(boolean stalls) {
    stallAt(stalls ? 0 : Integer.MAX_VALUE);
  }

  /** It stalls once it has been given so many events. */
  public void stallAt(int count) {
    mostEvents = count;
    Optional.ofNullable(reader).ifPresent(running -> loop.execute(running::resume));
  }

  public void forget() {
    requireNonNull(reader).holds.forget();
  }

  /** Runs until it has everything that was acknowledged by now. */
  public void catchUp() {
    long now = cluster.world().nowNanos();
    cluster.awaitNo(
        () -> hasCaughtUpTo(now) ? Optional.empty() : Optional.of(name + " does not catch up"));
  }

  public boolean hasCaughtUpTo(long nanos) {
    return cursor != null
        && cursor.partitions().stream().allMatch(p -> caughtUpNanos.getOrDefault(p, -1L) >= nanos);
  }

  public boolean hasEnded() {
    return ended;
  }

  /** Why its name was not registered, if so. */
  public @Nullable Reason refusal() {
    return refusal;
  }

  /** All so far. A scenario may clear it. */
  public List<FeedEvent> events() {
    return events;
  }

  /** The name of the value in its copy, or null. */
  public @Nullable String valueOf(String key) {
    FeedEvent.Put put = copy.get(key);
    return put == null ? null : Values.name(put.value().length);
  }

  @Override
  public boolean hasRoom() {
    return events.size() < mostEvents;
  }

  @Override
  public void take(FeedStep step) {
    step.events().forEach(this::apply);
    step.caughtUp().forEach(this::recordCopy);
    step.partitions().forEach(partition -> passNanos.put(partition, cluster.world().nowNanos()));
    cursor = requireNonNull(cursor).after(List.of(step));
  }

  private void recordCopy(int partition) {
    long lastNanos =
        caughtUpNanos.getOrDefault(partition, options.skipsExisting() ? Long.MAX_VALUE : -1L);
    for (String key : List.copyOf(history.keys())) {
      if (isIn(partition, key) && history.hasNewsSince(key, lastNanos)) {
        record("'s copy", key, partition);
      }
    }
    caughtUpNanos.put(partition, requireNonNull(passNanos.get(partition)));
  }

  /** A listing that outlasted a purge has not caught up, but has all from before the start. */
  @Override
  public void onEnd() {
    for (int partition : requireNonNull(cursor).partitions()) {
      if (caughtUpNanos.getOrDefault(partition, -1L) < openedNanos) {
        passNanos.put(partition, openedNanos);
        recordCopy(partition);
      }
    }
    ended = true;
  }

  @Override
  public String toString() {
    return name;
  }

  /** For a cluster at rest. This also covers the keys whose loss was accepted. */
  void checkAtRest() {
    stall(false);
    if (options.stopsWhenCaughtUp()) {
      crash();
    }
    start();
    catchUp();
    for (int partition : requireNonNull(cursor).partitions()) {
      Map<String, Version> held = new TreeMap<>();
      int member = cluster.map().placements().get(partition).members().getFirst();
      for (Entry entry :
          Convergence.entries(cluster.withId(member).storeOf(partition), partition)) {
        if (!entry.isTombstone() && lasts(entry.expiresAtMillis())) {
          held.put(Values.decode(entry.key()), entry.version());
        }
      }
      Map<String, Version> copied = new TreeMap<>();
      copy.values().stream()
          .filter(put -> put.partition() == partition && lasts(put.expiresAtMillis()))
          .forEach(put -> copied.put(Values.decode(put.key()), put.version()));
      held.keySet().removeIf(key -> !isIn(partition, key));
      if (!held.equals(copied)) {
        throw new Violation(name + " ends with " + copied + ", and the cluster with " + held);
      }
    }
  }

  /** A value that is about to expire may do so between the pass and the comparison. */
  private boolean lasts(long expiresAtMillis) {
    return Math.abs(expiresAtMillis - cluster.world().wallMillis()) > 2000;
  }

  private void read(ClusterMap map, Network network, MapFollower maps, Coordinator reads) {
    if (reader != null) {
      return;
    }
    FeedOptions resumed = options.from(saved == null ? null : FeedCursor.fromBytes(saved));
    FeedCursor from = FeedCursor.start(map, resumed);
    openedNanos = cluster.world().nowNanos();
    from.partitions().forEach(partition -> passNanos.put(partition, openedNanos));
    cursor = from;
    reader = new FeedReader(loop, network, maps, reads.background(), resumed, from, this);
    reader.holds.report(reason -> refusal = reason);
    reader.start();
  }

  private void apply(FeedEvent event) {
    events.add(event);
    switch (event) {
      case FeedEvent.Put put -> {
        String key = Values.decode(put.key());
        copy.put(key, put);
        Operation read = checkAndRecord(key, put.version(), put.partition());
        cluster.expiries.saw(read, requireNonNull(read.found()));
        cluster.coverage().count("feed: puts of a " + put.type().redisName());
      }
      case FeedEvent.Delete delete -> {
        String key = Values.decode(delete.key());
        copy.remove(key);
        checkAndRecord(key, delete.version(), delete.partition());
        cluster.coverage().count(delete.expired() ? "feed: expiries" : "feed: deletes");
      }
      case FeedEvent.Relist relist -> {
        history.note(name + " is told " + relist);
        copy.values().removeIf(put -> put.partition() == relist.partition());
        newest.keySet().removeIf(key -> isIn(relist.partition(), key));
        cluster.coverage().count("feed: listings for " + relist.cause());
      }
      case FeedEvent.Listed _ -> {}
    }
  }

  private Operation checkAndRecord(String key, Version version, int partition) {
    Version last = newest.put(key, version);
    if (!isIn(partition, key)) {
      throw new Violation(key, name + " did not ask for " + key);
    } else if (last != null && !version.isAtLeast(last)) {
      throw new Violation(key, name + " is given " + version + " after " + last);
    }
    Operation read = record("", key, partition);
    read.remark(version::toString);
    return read;
  }

  private Operation record(String part, String key, int partition) {
    FeedEvent.Put put = copy.get(key);
    Found found =
        put == null
            ? null
            : Found.at(0, put.value(), put.value().length, put.expiresAtMillis(), put.type());
    long startNanos = requireNonNull(passNanos.get(partition));
    Operation read = history.observe(name + part, key, startNanos, Values.nameOf(key, found, true));
    read.found(found == null ? Content.ABSENT : found.content(), 0);
    return read;
  }

  private boolean isIn(int partition, String key) {
    return key.startsWith(Values.decode(options.prefix()))
        && cluster.map().partitionOf(Values.encode(key)) == partition;
  }
}
