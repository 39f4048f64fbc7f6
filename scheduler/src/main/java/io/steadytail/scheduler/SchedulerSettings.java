package io.steadytail.scheduler;

/**
 * How background work is paced. All but the defaults exist to be measured against them.
 *
 * @param fixedBytesPerSecond for {@link Policy#FIXED}: the cap on reads, on writes and on transfers
 */
public record SchedulerSettings(Policy policy, long fixedBytesPerSecond) {
  /** What decides the ceiling on background work. */
  public enum Policy {
    /** Foreground latency, and what has been learned of the disk's limits. */
    ADAPTIVE,
    /** Foreground latency alone. */
    FEEDBACK,
    FIXED,
    UNTHROTTLED
  }

  public SchedulerSettings {
    if (policy == Policy.FIXED && fixedBytesPerSecond <= 0) {
      throw new IllegalArgumentException("a fixed throttle needs a rate above zero");
    }
  }

  public static SchedulerSettings defaults() {
    return new SchedulerSettings(Policy.ADAPTIVE, 0);
  }

  public static SchedulerSettings feedback() {
    return new SchedulerSettings(Policy.FEEDBACK, 0);
  }

  public static SchedulerSettings fixed(long bytesPerSecond) {
    return new SchedulerSettings(Policy.FIXED, bytesPerSecond);
  }

  public static SchedulerSettings unthrottled() {
    return new SchedulerSettings(Policy.UNTHROTTLED, 0);
  }

  boolean followsLatency() {
    return policy == Policy.ADAPTIVE || policy == Policy.FEEDBACK;
  }
}
