package io.steadytail.client.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Operations;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.Operations.Watched;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimNetwork;
import io.steadytail.testkit.SimWorld;
import java.lang.reflect.Proxy;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FarFeedTest {
  private static final Duration ROUND_TRIP = Duration.ofMillis(80);

  private final SimWorld world = new SimWorld(1);
  private final SimLoop loop = world.newLoop();
  private int answered;

  @Test
  void valuesThatPagesLeftOutAreReadManyAtATimeHoweverFarAway() {
    var timeouts = new Timeouts(loop, new SimNetwork(world).attach(loop, "consumer"));
    var reads = new LargeReads(loop, farStore(), timeouts, () -> true);
    var pass = new Pass(0, 1, 2, Progress.NONE, Pass.Manner.KEYS_FIRST, false);
    var counting =
        new Outcome<Watched>() {
          @Override
          public void succeeded(Watched read) {
            answered++;
          }

          @Override
          public void failed(Failure failure, String reason) {
            throw new AssertionError(reason);
          }
        };
    for (int i = 0; i < 200; i++) {
      reads.read(pass, new byte[] {(byte) i}, 10 * ROUND_TRIP.toNanos(), counting);
    }
    world.runFor(ROUND_TRIP.multipliedBy(15));
    assertThat(answered).isEqualTo(200);
  }

  @SuppressWarnings("unchecked")
  private Operations farStore() {
    return (Operations)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Operations.class},
            (store, method, watch) ->
                loop.schedule(
                    ROUND_TRIP.toNanos(),
                    () -> ((Outcome<Watched>) watch[3]).succeeded(new Watched(null, null, 0))));
  }
}
