package io.steadytail.engine.clean;

import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.index.Tally;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.log.LogWriter;
import io.steadytail.engine.log.Segments;
import io.steadytail.engine.log.Space;

/**
 * Refuses a share of clients' values while they make garbage faster than cleaning frees it.
 *
 * <p>The size of the debt alone refuses nothing. A mass delete leaves a large one, which cleaning
 * pays off while writes go on. What counts is the <i>lead</i>: how far the log has grown, beyond
 * what new data needs, since the debt became large.
 */
public final class CleaningDebt {
  private static final double SLACK_OVER_LIVE = 0.2;

  /** The log grows by whole segments, and a round of cleaning frees nothing while it plans. */
  private static final double FREE_LEAD = 0.5;

  /** From here on only what is {@link #AFFORDABLE} passes. */
  private static final double FULL_LEAD = FREE_LEAD + 1;

  /**
   * What a burst took beyond {@link #FULL_LEAD} must be freed, or each would ratchet the log up.
   */
  private static final double MOST_LEAD = FULL_LEAD + 0.5;

  /** Lets a small store take a burst. */
  private static final int LEAST_SLACK_SEGMENTS = 8;

  /**
   * Writes within this share of what cleaning frees pass, so refusals end with a flood. Any two of
   * three replicas admit a write, so all may get half as much again.
   */
  private static final double AFFORDABLE = 0.6;

  private static final int SMOOTHING_TICKS = 8;

  private final Device device;
  private final EngineSettings settings;
  private final Tally live;
  private final Segments segments;
  private final Cleaner cleaner;
  private final LogWriter log;
  private final Space space;
  private long lastLogBytes;
  private long lastLiveBytes;
  private long lastLoggedBytes;
  private long lastIngestedBytes;

  private long admittedInTick;
  private double freedPerTick;

  /** In units of the slack. What is beyond {@link #FREE_LEAD} is the share that is refused. */
  private double lead;

  /** Whether the node has shed hedges and other background work for a tick, as it must first. */
  private boolean announced;

  public CleaningDebt(
      Device device,
      EngineSettings settings,
      Tally live,
      Segments segments,
      Cleaner cleaner,
      LogWriter log,
      Space space) {
    this.space = space;
    this.log = log;
    this.device = device;
    this.settings = settings;
    this.live = live;
    this.segments = segments;
    this.cleaner = cleaner;
  }

  /** Call it once the folder is recovered, whose size is no growth. */
  public void start() {
    lastLogBytes = segments.sizeBytes();
    lastLiveBytes = live.liveBytes();
  }

  public boolean refusesValue() {
    if (!announced) {
      return false;
    }
    // Writes are admitted in bursts before any of them arrives.
    long expected = admittedInTick * live.liveBytes() / Math.max(1, live.values());
    boolean refused =
        Math.max(writtenInTick(), expected) >= AFFORDABLE * freedPerTick
            && device.loop.random().nextDouble() < lead - FREE_LEAD;
    admittedInTick += refused ? 0 : 1;
    return refused;
  }

  public void tick() {
    long freed = writtenInTick() - (segments.sizeBytes() - lastLogBytes);
    freedPerTick += (freed - freedPerTick) / SMOOTHING_TICKS;
    admittedInTick = 0;
    lastLoggedBytes = log.loggedBytes();
    lastIngestedBytes = device.counters.ingestedBytes;
    double slack =
        Math.max(
            SLACK_OVER_LIVE * live.liveBytes(),
            (double) LEAST_SLACK_SEGMENTS * settings.maxSegmentBytes());
    double needed = settings.spaceRatio() * Math.max(0, live.liveBytes() - lastLiveBytes);
    double grown = segments.sizeBytes() - lastLogBytes - needed;
    lastLogBytes = segments.sizeBytes();
    lastLiveBytes = live.liveBytes();
    boolean wasBehind = lead > FREE_LEAD;
    if (!cleaner.isCleaning() || device.isCompactionHeld() || space.isFull()) {
      lead = 0; // Refusing would free nothing, or every value is refused anyway.
    } else if (lead > 0 || cleaner.excessBytes() > slack) {
      lead = Math.clamp(lead + grown / slack, 0, MOST_LEAD);
    }
    if (lead > FREE_LEAD) {
      device.reportFull();
    }
    cleaner.setPressing(lead > 0);
    announced = wasBehind && lead > FREE_LEAD;
  }

  /** Small values cost the log more than their bytes, and large ones go past it. */
  private long writtenInTick() {
    return Math.max(
        log.loggedBytes() - lastLoggedBytes, device.counters.ingestedBytes - lastIngestedBytes);
  }
}
