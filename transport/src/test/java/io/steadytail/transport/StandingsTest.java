package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StandingsTest {
  @Test
  void thousandsOfWithdrawnConnectionsCloseWithinThreeSecondsButNotAtOnce() {
    var world = new SimWorld(1);
    var standings = new Standings(world.newLoop());
    var kept = new EmbeddedChannel();
    standings.watch(kept, () -> true);
    var withdrawn = Stream.generate(EmbeddedChannel::new).limit(2000).toList();
    withdrawn.forEach(channel -> standings.watch(channel, () -> false));

    world.runFor(Duration.ofSeconds(1));
    assertThat(withdrawn.stream().filter(EmbeddedChannel::isOpen).count()).isBetween(1000L, 1900L);
    world.runFor(Duration.ofMillis(2200));
    assertThat(withdrawn.stream().filter(EmbeddedChannel::isOpen).count()).isZero();
    assertThat(kept.isOpen()).isTrue();
  }
}
