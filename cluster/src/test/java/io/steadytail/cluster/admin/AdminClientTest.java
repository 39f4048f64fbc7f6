package io.steadytail.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.core.Loop;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Network;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimNetwork;
import io.steadytail.testkit.SimWorld;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdminClientTest {
  private final SimWorld world = new SimWorld(1);
  private final List<String> callsOffTheLoop = new ArrayList<>();
  private boolean onLoop;

  @Test
  void aCallerThatTheLoopOvertakesStillLeavesAllWorkToTheLoop() {
    SimLoop loop = world.newLoop();
    Network network = new SimNetwork(world).attach(loop, "admin");
    var admin =
        new AdminClient(
            watch(Loop.class, loop),
            watch(Network.class, network),
            List.of(new Endpoint("nobody", 1, Endpoint.CONTROL)));

    var status = admin.status();
    letTheLoopRun();

    assertThat(callsOffTheLoop).isEmpty();
    assertThat(status).isDone();
    assertThatThrownBy(status::join).hasMessageContaining("no node answers");
  }

  /** The caller loses its core for a long time whenever it hands the loop a task. */
  private <T> T watch(Class<T> seam, T real) {
    return seam.cast(
        Proxy.newProxyInstance(
            seam.getClassLoader(),
            new Class<?>[] {seam},
            (_, method, arguments) -> {
              Object result = method.invoke(real, arguments);
              if (!onLoop && method.getName().equals("execute")) {
                letTheLoopRun();
              } else if (!onLoop) {
                callsOffTheLoop.add(method.getName());
              }
              return result;
            }));
  }

  private void letTheLoopRun() {
    onLoop = true;
    world.runFor(Duration.ofSeconds(10));
    onLoop = false;
  }
}
