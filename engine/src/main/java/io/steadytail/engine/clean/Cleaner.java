package io.steadytail.engine.clean;

import io.steadytail.core.pace.Work;
import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.log.ColdWriter;
import io.steadytail.engine.log.LogWriter;
import io.steadytail.engine.log.Segment;
import io.steadytail.engine.log.SegmentSupply;
import io.steadytail.engine.log.Segments;
import io.steadytail.engine.log.Settled;
import io.steadytail.engine.log.Space;
import io.steadytail.engine.log.StoredValue;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Frees log space in rounds: picks segments by garbage and age, finds their live values, and moves
 * those to cold segments. A damaged value stays where it is until a peer's copy replaces it.
 */
public final class Cleaner {
  /** Above this share of live bytes, cleaning a segment isn't worth its writes. */
  private static final double MAX_UTILISATION = 0.85;

  /** A round frees at least this share of the log, which pays for its walk over the index. */
  private static final double ROUND_SHARE = 0.04;

  /** A small value's key and header are not live, but moving it just for them would be waste. */
  private static final int ALLOWANCE_PER_VALUE = 48;

  /** Bounds the time that picking takes, where most candidates must be passed over. */
  private static final int MOST_CANDIDATES = 2 * Survey.MAX_SEGMENTS;

  private static final int REST_TICKS = 10;

  private final Device device;
  private final EngineSettings settings;
  private final Index index;
  private final Segments segments;
  private final SegmentSupply supply;
  private final LogWriter log;
  private final Space space;
  private final Mover cold;
  private final Consumer<StoredValue> onDamage;
  private boolean cleaning;
  private long ticks;

  public Cleaner(
      Device device,
      EngineSettings settings,
      Index index,
      Segments segments,
      SegmentSupply supply,
      LogWriter log,
      Space space,
      Consumer<StoredValue> onDamage) {
    this.device = device;
    this.settings = settings;
    this.index = index;
    this.segments = segments;
    this.supply = supply;
    this.log = log;
    this.space = space;
    this.onDamage = onDamage;
    cold =
        new Mover(
            device,
            index,
            new ColdWriter(device, segments, supply, space, settings.sliceBytes()),
            log,
            settings.sliceBytes());
  }

  /** How far the settled segments are over the size at which cleaning rests. */
  public long excessBytes() {
    Settled settled = segments.settled();
    double excess =
        settled.usableBytes()
            - settings.spaceRatio() * settled.liveBytes()
            - (double) ALLOWANCE_PER_VALUE * settled.liveValues();
    return Math.max(0, (long) excess);
  }

  public boolean isCleaning() {
    return cleaning;
  }

  void setPressing(boolean pressing) {
    cold.pressing = pressing;
  }

  public void tick() {
    ticks++;
    if (!cleaning) {
      cold.tidy();
    }
  }

  /** Recycles empty segments, and starts a round if one is due. */
  public void poll() {
    supply.retireEmpty(log);
    if (cleaning) {
      return;
    }
    List<Segment> victims = pick();
    if (!victims.isEmpty()) {
      cleaning = true;
      clean(
          victims,
          new Survey(index, victims, device.paced(Work.COMPACTION), settings.sliceBytes()));
    }
  }

  private List<Segment> pick() {
    long excess = excessBytes();
    boolean due = excess > 0 || space.isNearlyFull();
    long movableBytes = supply.movableBytes();
    Iterator<Segment> candidates =
        new Candidates(segments, due ? MAX_UTILISATION : 0, space.isFull());
    double share = ROUND_SHARE * segments.sizeBytes();
    // On a busy loop the walk takes seconds, so a large debt is paid in few rounds.
    double owed = Math.max(Math.min((double) excess, share), excess / 2.0);
    double wantedBytes = due ? share + owed : Double.MAX_VALUE;
    var victims = new ArrayList<Segment>();
    int values = 0;
    int mostValues = Survey.mostValues(index);
    for (int seen = 0; seen < MOST_CANDIDATES && candidates.hasNext(); ) {
      Segment segment = candidates.next();
      seen += segment.isSuspect() ? 0 : 1; // Or many damaged ones would hide all others.
      if (!(segment.isSuspect() || segment.utilisation() <= MAX_UTILISATION)
          || segment.liveBytes() > movableBytes
          || segment.restsUntilTick > ticks) {
        continue;
      }
      // In several turns, no victim would be freed before all had been moved.
      if (wantedBytes <= 0
          || victims.size() == Survey.MAX_SEGMENTS
          || (values > 0 && values + segment.liveValues() >= mostValues)) {
        break;
      }
      victims.add(segment);
      wantedBytes -= (double) (segment.usableBytes() - segment.liveBytes());
      values += segment.liveValues();
    }
    return victims;
  }

  private void clean(List<Segment> victims, Survey survey) {
    survey.next(window -> clean(victims, survey, window));
  }

  private void clean(List<Segment> victims, Survey survey, @Nullable Window window) {
    if (window == null) {
      cold.drain(true, () -> log.whenDurable(() -> finish(victims)));
      return;
    }
    // Each victim is freed as soon as it can be, since the next may need its file.
    boolean endsSegment = survey.endsTurn();
    Runnable next =
        () -> {
          if (endsSegment) {
            log.whenDurable(() -> supply.retireEmpty(log));
          }
          device.soon(() -> clean(victims, survey));
        };
    window.takeCached(cold::addCached);
    window.takeInPlace(
        device.paced(Work.COMPACTION),
        cold::addFrom,
        () -> readTheRest(window, () -> cold.drain(endsSegment, next)));
  }

  /** These are large, or damaged. */
  private void readTheRest(Window window, Runnable done) {
    window.read(
        device.paced(Work.COMPACTION),
        (value, stored) -> {
          if (stored == null) {
            onDamage.accept(value);
          } else {
            cold.add(value, stored);
          }
        },
        _ -> done.run());
  }

  private void finish(List<Segment> victims) {
    victims.forEach(segment -> segment.restsUntilTick = ticks + REST_TICKS);
    cleaning = false;
    poll();
  }
}
