package io.steadytail.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.client.ChangeFeed;
import io.steadytail.client.ClientSettings;
import io.steadytail.client.RefusedException;
import io.steadytail.client.feed.FeedCursor;
import io.steadytail.client.feed.FeedEvent;
import io.steadytail.client.feed.FeedOptions;
import io.steadytail.core.Version;
import io.steadytail.faults.history.Note;
import io.steadytail.faults.history.Op;
import io.steadytail.faults.history.Recorder;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A named consumer of the feed, which keeps a copy of the keys. Each turn resumes from a saved
 * cursor and catches up. Its events, and then the copy, are recorded as reads made during the turn.
 */
final class Follower {
  /** Each turn records this share of the copy, and the last turn all of it. */
  private static final int TURNS_PER_SWEEP = 100;

  /** Catching up brings every write, but an expiry comes only once a node has swept the key. */
  private static final long EXPIRY_LAG_MILLIS = 5_000;

  private record Held(int partition, Version version, long number, long expiresAtMillis) {
    boolean expiresWithin(long fromMillis, long toMillis) {
      return expiresAtMillis > fromMillis && expiresAtMillis <= toMillis;
    }
  }

  private final Recorder recorder;
  private final Workload workload;
  private final Calls calls;
  private final Ledgers ledgers;
  private final FeedOptions options;
  private final Map<String, Held> copy = new HashMap<>();
  private byte @Nullable [] cursor;
  private int turns;
  private long changes;
  private long setbacks;

  Follower(Recorder recorder, String prefix, Workload workload, Calls calls, Ledgers ledgers) {
    this.recorder = recorder;
    this.workload = workload;
    this.calls = calls;
    this.ledgers = ledgers;
    options =
        FeedOptions.all()
            .withPrefix(prefix.getBytes(UTF_8))
            .named("faults", Duration.ofMinutes(10));
  }

  /** Returns whether it caught up. */
  boolean takeTurn(ClientSettings settings, BooleanSupplier goOn, boolean last) {
    long start = recorder.now();
    long startMillis = System.currentTimeMillis();
    FeedCursor from = cursor == null ? null : FeedCursor.fromBytes(cursor);
    try (var feed = ChangeFeed.open(settings, options.from(from).untilCaughtUp())) {
      while (!feed.hasEnded()) {
        if (!goOn.getAsBoolean()) {
          return false;
        }
        ChangeFeed.Batch batch = feed.poll(Duration.ofMillis(200));
        batch.events().forEach(event -> apply(event, start));
        cursor = batch.cursor().toBytes();
      }
    } catch (RefusedException _) {
      return false;
    }
    List<String> keys = workload.allKeys();
    int step = last ? 1 : TURNS_PER_SWEEP;
    for (int i = turns++ % step; i < keys.size(); i += step) {
      Held held = copy.get(keys.get(i));
      // A consumer hides such a value by its expiry time. Later, its event must have come.
      long number =
          held == null || held.expiresWithin(startMillis - EXPIRY_LAG_MILLIS, startMillis)
              ? Op.ABSENT
              : held.number;
      read(keys.get(i), number, start, "feed-copy");
    }
    return true;
  }

  /** False if the cluster has never offered the feed. */
  boolean hasBegun() {
    return cursor != null;
  }

  String summary() {
    return "the feed gave %d changes in %d turns, and listed %d partitions again"
        .formatted(changes, turns, setbacks);
  }

  private void apply(FeedEvent event, long start) {
    switch (event) {
      case FeedEvent.Put put ->
          take(
              put.partition(), put.key(), put.version(), put.value(), put.expiresAtMillis(), start);
      case FeedEvent.Delete gone ->
          take(gone.partition(), gone.key(), gone.version(), null, 0, start);
      case FeedEvent.Relist relist -> {
        copy.values().removeIf(held -> held.partition == relist.partition());
        setbacks += relist.cause() == FeedEvent.Cause.START ? 0 : 1;
      }
      case FeedEvent.Listed _ -> {}
    }
  }

  private void take(
      int partition,
      byte[] name,
      Version version,
      byte @Nullable [] value,
      long expiresAtMillis,
      long start) {
    changes++;
    String key = new String(name, UTF_8);
    boolean plain = !calls.owns(key) && !ledgers.owns(key);
    var held =
        new Held(
            partition, version, plain ? Values.numberOf(key, value) : Op.ABSENT, expiresAtMillis);
    Held before = copy.put(key, held);
    if (before != null && !version.isAtLeast(before.version)) {
      recorder.note(
          Note.Kind.BROKEN, "the feed took %s from %s back to %s".formatted(key, before, held));
    }
    if (plain) {
      read(key, held.number, start, "feed");
    } else if (calls.owns(key)) {
      calls.recordSaved(key, value, start, "feed");
    }
  }

  private void read(String key, long number, long start, String via) {
    recorder.add(new Op(Op.Kind.GET, key, number, Op.Outcome.OK, start, recorder.now(), 0, via));
  }
}
