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
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A quorum read that also says which version it found, in which era, and when. */
public final class WatchedRead implements Read.Listener, Outcome<@Nullable Found> {
  private final Outcome<Watched> outcome;
  private @Nullable Watch watch;
  private long nowMillis;

  private WatchedRead(Outcome<Watched> outcome) {
    this.outcome = outcome;
  }

  public static void start(
      Context context,
      byte[] key,
      boolean withValue,
      boolean background,
      long deadlineNanos,
      Outcome<Watched> outcome) {
    context.counters.add(Count.READS);
    var watched = new WatchedRead(outcome);
    new Read(context, key, Slots.of(key), withValue, 1, background, deadlineNanos, watched)
        .startHeardBy(watched);
  }

  @Override
  public void hear(Held reply, ReadTally tally, Time time) {
    if (tally.need() == ReadTally.Need.NOTHING) {
      Held answer = tally.answer();
      watch =
          new Watch(
              answer.version(),
              answer.valueBytes() >= 0,
              tally.votes().lowestEra(),
              tally.votes().losses());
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
