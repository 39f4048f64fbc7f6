package io.steadytail.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimNetworkTest {
  private record Note(int number) implements Message {}

  private static final Endpoint SERVER = new Endpoint("server", 1, 0);
  private static final Duration A_WHILE = Duration.ofSeconds(1);

  private final SimWorld world = new SimWorld(1);
  private final SimNetwork network = new SimNetwork(world);
  private final List<Integer> heard = new ArrayList<>();
  private final List<Integer> echoed = new ArrayList<>();
  private final SimLoop server = startServer();
  private final Link link =
      network
          .attach(world.newLoop(), "client")
          .connect(SERVER, (_, message) -> echoed.add(((Note) message).number()));

  @Test
  void calmWeatherKeepsOrder() {
    send(100);
    assertThat(echoed).hasSize(100).isSorted();
    assertThat(network.messagesSent(Note.class)).isEqualTo(200);
  }

  @Test
  void badWeatherLosesRepeatsAndReorders() {
    network.setWeather(
        Weather.CALM.withLoss(0.1).withDuplication(0.1).withReordering(0.1, 1_000_000));
    send(200);
    List<Integer> distinct = heard.stream().distinct().toList();
    assertThat(distinct).hasSizeBetween(150, 199).hasSizeLessThan(heard.size());
    assertThat(distinct).isNotEqualTo(distinct.stream().sorted().toList());
  }

  @Test
  void cutsAreOneWay() {
    world.await(link::isUp);
    network.cut("server", "client");
    send(3);
    assertThat(heard).hasSize(3);
    assertThat(echoed).isEmpty();
  }

  @Test
  void aPausedLoopHearsEverythingOnceItResumes() {
    world.await(link::isUp);
    server.pause();
    send(3);
    assertThat(heard).isEmpty();
    server.resume();
    world.runFor(A_WHILE);
    assertThat(echoed).containsExactly(0, 1, 2);
  }

  @Test
  void aLinkFindsTheNextLifeOfItsPeer() {
    world.await(link::isUp);
    server.kill();
    network.reset("server");
    world.await(() -> !link.isUp());
    startServer();
    send(1);
    assertThat(echoed).containsExactly(0);
  }

  private SimLoop startServer() {
    SimLoop loop = world.newLoop();
    network
        .attach(loop, SERVER)
        .listen(
            (from, message) -> {
              heard.add(((Note) message).number());
              from.send(message);
            });
    return loop;
  }

  private void send(int count) {
    world.await(link::isUp);
    IntStream.range(0, count).forEach(i -> link.send(new Note(i)));
    world.runFor(A_WHILE);
  }
}
