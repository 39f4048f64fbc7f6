package io.steadytail.client.quorum;

import io.steadytail.client.Count;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.Operations.Timed;
import io.steadytail.client.tally.ReadTally;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.quorum.Reply.Held;
import io.steadytail.protocol.quorum.Time;
import org.jspecify.annotations.Nullable;

/** A read of a value that also says what time it is, by the replicas' clocks. */
public final class TimedRead implements Read.Listener, Outcome<@Nullable Found> {
  private final Outcome<Timed> outcome;
  private long nowMillis;

  private TimedRead(Outcome<Timed> outcome) {
    this.outcome = outcome;
  }

  public static void start(
      Context context, byte[] key, boolean background, long deadlineNanos, Outcome<Timed> outcome) {
    context.counters.add(Count.READS);
    var timed = new TimedRead(outcome);
    new Read(context, key, Slots.of(key), true, 1, background, deadlineNanos, timed)
        .startHeardBy(timed);
  }

  @Override
  public void hear(Held reply, ReadTally tally, Time time) {
    nowMillis = time.knownMillis();
  }

  @Override
  public boolean rejectsTheTimes() {
    return false;
  }

  @Override
  public boolean acceptsAProxy() {
    return true;
  }

  @Override
  public void succeeded(@Nullable Found found) {
    outcome.succeeded(new Timed(found, nowMillis));
  }

  @Override
  public void failed(Failure failure, String reason) {
    outcome.failed(failure, reason);
  }
}
