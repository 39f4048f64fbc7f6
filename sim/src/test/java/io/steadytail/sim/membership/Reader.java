package io.steadytail.sim.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.client.Coordinator;
import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.protocol.map.LocalMap;
import io.steadytail.testkit.SimLoop;
import java.time.Duration;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A client that keeps the map of its start, and reads a key of the first partition. */
final class Reader implements Outcome<@Nullable Found> {
  static final String HOST = "reader";

  private static final Duration READ_EVERY = Duration.ofMillis(50);

  private final Datacentre centre;
  private final SimLoop loop;
  private final Coordinator coordinator;
  private final byte[] key;
  private boolean answered;

  Reader(Datacentre centre) {
    this.centre = centre;
    loop = centre.world.newLoop();
    LocalMap map = new LocalMap();
    map.offer(centre.map());
    coordinator =
        new Coordinator(
            loop, centre.network.attach(loop, HOST), map, CoordinatorSettings.defaults());
    key =
        IntStream.range(0, 1000)
            .mapToObj(i -> ("key" + i).getBytes(UTF_8))
            .filter(each -> centre.map().partitionOf(each) == 0)
            .findFirst()
            .orElseThrow();
  }

  boolean isAnsweredWithin(Duration time) {
    answered = false;
    for (long at = 0; at < time.toNanos(); at += READ_EVERY.toNanos()) {
      coordinator.read(key, true, loop.nowNanos() + Duration.ofSeconds(1).toNanos(), this);
      centre.world.runFor(READ_EVERY);
    }
    return answered;
  }

  @Override
  public void succeeded(@Nullable Found found) {
    answered = true;
  }

  @Override
  public void failed(Failure failure, String reason) {}
}
