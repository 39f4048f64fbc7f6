package io.steadytail.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.plan.FirstMap;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimNetwork;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RefusedNodeTest implements Network {
  private static final String REFUSAL = "TLS failed: its certificate has expired";

  private final SimWorld world = new SimWorld(1);
  private final SimLoop loop = world.newLoop();
  private final Network nobody = new SimNetwork(world).attach(loop, "admin");

  @Test
  void statusSaysWhyASilentNodeTurnedItsLinkDown() {
    List<Member> nodes =
        IntStream.rangeClosed(1, 3)
            .mapToObj(id -> new Member(id, "n" + id, "z", "h", id, 1, Member.Status.ACTIVE))
            .toList();
    ClusterMap map = FirstMap.of(new UUID(1, 2), nodes, 1);

    var status = new Inquiry(loop, this, map, List.of()).census(false).thenApply(Diagnosis::of);
    world.runFor(Duration.ofSeconds(10));

    assertThat(status).isDone();
    assertThat(status.join().problems())
        .filteredOn(problem -> problem.remedy().contains(REFUSAL))
        .extracting(ClusterStatus.Problem::what)
        .containsExactly("n2 doesn't answer");
  }

  @Override
  public Optional<String> refusalAt(Endpoint address) {
    return address.port() == 2 ? Optional.of(REFUSAL) : Optional.empty();
  }

  @Override
  public Link connect(Endpoint to, Receiver receiver) {
    return nobody.connect(to, receiver);
  }

  @Override
  public void listen(Receiver receiver) {
    nobody.listen(receiver);
  }
}
