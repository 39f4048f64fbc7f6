package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HandshakesTest {
  @Test
  void theNewestBeginsFirstAndGoesOnBeforeTheNextBegins() {
    var world = new SimWorld(1);
    var loop = world.newLoop();
    var handshakes = new Handshakes(loop);
    List<String> steps = new ArrayList<>();
    for (String name : List.of("old", "closed", "new")) {
      Runnable handshake =
          () -> {
            steps.add(name + " begins");
            loop.execute(() -> steps.add(name + " ends"));
          };
      handshakes.beginInTurn(handshake);
      if (name.equals("closed")) {
        handshakes.forget(handshake);
      }
    }
    world.runFor(Duration.ofMillis(10));

    assertThat(steps).containsExactly("new begins", "new ends", "old begins", "old ends");
  }
}
