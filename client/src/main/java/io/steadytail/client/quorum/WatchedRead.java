package io.steadytail.client.quorum;

import io.steadytail.client.Count;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.Operations.Watched;
import io.steadytail.client.tally.ReadTally;
import io.steadytail.protocol.change.Watch;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.quorum.Reply.Held;
import io.steadytail.protocol.quorum.Time;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A quorum read that also says which version it found, in which era, and when. */
public final class WatchedRead implements Read.Listener, Outcome<@Nullable Found> {
  private final Outcome<Watched> outcome;
  private final boolean acceptsAProxy;
  private @Nullable Watch watch;
  private long nowMillis;

  private WatchedRead(Outcome<Watched> outcome, boolean acceptsAProxy) {
    this.acceptsAProxy = acceptsAProxy;
    this.outcome = outcome;
  }

  public static void start(
      Context context,
      byte[] key,
      boolean withValue,
      boolean background,
      long deadlineNanos,
      Outcome<Watched> outcome) {
    Outcome<Watched> whole =
        withValue ? new Download(context, key, background, deadlineNanos, outcome) : outcome;
    new WatchedRead(whole, false).start(context, key, withValue, background, deadlineNanos);
  }

  /** For a watch that only other reads are compared with. It is served whenever they are. */
  static void startEvenByProxy(
      Context context,
      byte[] key,
      boolean withValue,
      boolean background,
      long deadlineNanos,
      Outcome<Watched> outcome) {
    new WatchedRead(outcome, true).start(context, key, withValue, background, deadlineNanos);
  }

  private void start(
      Context context, byte[] key, boolean withValue, boolean background, long deadlineNanos) {
    context.counters.add(Count.READS);
    new Read(context, key, Slots.of(key), withValue, 1, background, deadlineNanos, this)
        .startHeardBy(this);
  }

  @Override
  public boolean acceptsAProxy() {
    return acceptsAProxy;
  }

  @Override
  public void hear(Held reply, ReadTally tally, Time time) {
    if (tally.need() == ReadTally.Need.NOTHING) {
      Held answer = tally.answer();
      boolean byProxy = tally.votes().quorum() == 0;
      watch =
          new Watch(
              answer.version(),
              answer.valueBytes() >= 0,
              byProxy ? answer.stamp().era() : tally.votes().lowestEra(),
              byProxy ? List.of(answer.stamp().loss()) : tally.votes().losses());
      nowMillis = time.knownMillis();
    }
  }

  @Override
  public boolean rejectsTheTimes() {
    return false;
  }

  @Override
  public void succeeded(@Nullable Found found) {
    outcome.succeeded(new Watched(Objects.requireNonNull(watch), found, nowMillis));
  }

  @Override
  public void failed(Failure failure, String reason) {
    outcome.failed(failure, reason);
  }
}
