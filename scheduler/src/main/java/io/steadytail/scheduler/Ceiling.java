package io.steadytail.scheduler;

/**
 * How much background work the foreground's latency allows. It grows only while it is what holds
 * the work back, and shrinks when unused, so a new burst starts gently and finds its own pace.
 */
final class Ceiling {
  /** For some seconds after a backoff, the edge is known to be near. */
  private static final double WARY_SHARE_OF_GROWTH = 0.3;

  private static final int WARY_WINDOWS = 20;
  private static final double BACKOFF = 0.7;
  private static final double UNUSED_DECAY = 0.98;
  private static final double IN_USE = 0.7;
  private static final double IN_USE_BY_BURSTS = 0.2;

  /** Where a resource starts and rests, as a share of {@link Floors#fullFloor}. */
  private static final double RESTING = 0.4;

  private static final double LEAST = 0.04;
  private static final double MOST_CPU_NANOS_PER_SHARD = 0.5e9;

  /** In units of the full floor, which for CPU depends on the number of shards. */
  private final Rates scale = new Rates(RESTING);

  private final double usualGrowth;
  private int waryWindows;

  Ceiling(double growthPerWindow) {
    usualGrowth = growthPerWindow;
  }

  double get(Resource resource, int shards) {
    return scale.get(resource) * Floors.fullFloor(resource, shards);
  }

  /** Lowers what is in use a little. */
  void ease(Rates spent, double factor, int shards) {
    for (Resource resource : Resource.ALL) {
      double now = scale.get(resource);
      if (spent.get(resource) >= IN_USE / 2 * get(resource, shards) || now > RESTING) {
        scale.set(resource, Math.max(LEAST, factor * now));
      }
    }
  }

  void adjust(Rates spent, boolean suffering, int shards) {
    adjust(spent, suffering, IN_USE, shards);
  }

  /** For work that waits for other things between its bursts, and so can never use all of it. */
  void allowBursts(Rates spent, int shards) {
    adjust(spent, false, IN_USE_BY_BURSTS, shards);
  }

  private void adjust(Rates spent, boolean suffering, double inUse, int shards) {
    waryWindows = suffering ? WARY_WINDOWS : Math.max(0, waryWindows - 1);
    double growth = waryWindows > 0 ? 1 + WARY_SHARE_OF_GROWTH * (usualGrowth - 1) : usualGrowth;
    for (Resource resource : Resource.ALL) {
      double unit = Floors.fullFloor(resource, shards);
      double now = scale.get(resource);
      double used = spent.get(resource) / unit;
      if (suffering) {
        // Cutting an allowance that was not being used would change nothing.
        now = Math.max(LEAST, BACKOFF * Math.min(now, Math.max(used, RESTING)));
      } else if (used >= inUse * now || now < RESTING) {
        now = Math.max(now * growth, Math.min(used, now + RESTING));
      } else if (used < inUse * now / 2) {
        now = Math.max(RESTING, now * UNUSED_DECAY);
      }
      double most = resource == Resource.CPU_NANOS ? shards * MOST_CPU_NANOS_PER_SHARD : 1e12;
      scale.set(resource, Math.min(now, most / unit));
    }
  }
}
