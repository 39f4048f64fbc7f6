package io.steadytail.client.feed;

import io.steadytail.core.Limits;
import io.steadytail.protocol.feed.FeedMessage.Hold;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Which changes a consumer wants, and from where. Start from {@link #all}.
 *
 * @param interval how often a busy shard is asked. An idle one is asked a quarter as often
 */
public record FeedOptions(
    byte[] prefix,
    @Nullable FeedCursor cursor,
    boolean skipsExisting,
    boolean stopsWhenCaughtUp,
    int share,
    int shares,
    @Nullable String name,
    Duration keep,
    Duration interval) {
  public FeedOptions {
    if (prefix.length > Limits.MAX_KEY_BYTES) {
      throw new IllegalArgumentException("a prefix has at most " + Limits.MAX_KEY_BYTES + " bytes");
    } else if (share < 0 || share >= shares) {
      throw new IllegalArgumentException("a share is numbered from 0, and below their count");
    } else if (keep.compareTo(Hold.MAX_KEEP) > 0 || keep.toMillis() < 1) {
      throw new IllegalArgumentException(
          "deletes can be kept for between 1 ms and " + Hold.MAX_KEEP.toDays() + " days");
    } else if (interval.compareTo(Duration.ofSeconds(5)) > 0 || interval.toMillis() < 1) {
      throw new IllegalArgumentException("the interval must be between 1 ms and 5 s");
    } else if (name != null) {
      Hold.checkName(name);
    }
  }

  /** Every key there is, and then every change, for a consumer without a name. */
  public static FeedOptions all() {
    return new FeedOptions(
        new byte[0], null, false, false, 0, 1, null, Duration.ofDays(1), Duration.ofMillis(100));
  }

  public FeedOptions withPrefix(byte[] start) {
    return new FeedOptions(
        start.clone(),
        cursor,
        skipsExisting,
        stopsWhenCaughtUp,
        share,
        shares,
        name,
        keep,
        interval);
  }

  /** Resumes. Partitions that the cursor does not cover start afresh. */
  public FeedOptions from(@Nullable FeedCursor saved) {
    return new FeedOptions(
        prefix, saved, skipsExisting, stopsWhenCaughtUp, share, shares, name, keep, interval);
  }

  /**
   * Without a cursor, writes from before the feed is open may be left out. A partition that can't
   * be read within 10 s is listed all the same.
   *
   * <p>Save the cursor of the first batch, which has no events. A consumer that starts again
   * without a cursor skips again, and is not told what it has missed.
   */
  public FeedOptions skippingExisting() {
    return new FeedOptions(
        prefix, cursor, true, stopsWhenCaughtUp, share, shares, name, keep, interval);
  }

  /** Ends once it has given every write that was acknowledged before it was opened. */
  public FeedOptions untilCaughtUp() {
    return new FeedOptions(
        prefix, cursor, skipsExisting, true, share, shares, name, keep, interval);
  }

  /** Only the partitions whose number leaves {@code index} when divided by {@code count}. */
  public FeedOptions withShare(int index, int count) {
    return new FeedOptions(
        prefix, cursor, skipsExisting, stopsWhenCaughtUp, index, count, name, keep, interval);
  }

  /** Has the nodes keep deletes until this consumer acknowledges them, or lags by {@code most}. */
  public FeedOptions named(String consumer, Duration most) {
    return new FeedOptions(
        prefix, cursor, skipsExisting, stopsWhenCaughtUp, share, shares, consumer, most, interval);
  }

  public FeedOptions withInterval(Duration pause) {
    return new FeedOptions(
        prefix, cursor, skipsExisting, stopsWhenCaughtUp, share, shares, name, keep, pause);
  }
}
