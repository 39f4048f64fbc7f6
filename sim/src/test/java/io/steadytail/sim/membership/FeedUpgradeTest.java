package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.admin.AdminClient;
import io.steadytail.core.ClusterVersion;
import io.steadytail.core.VersionRange;
import io.steadytail.protocol.feed.FeedMessage;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.server.node.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node that may yet go back to a release without the feed saves no consumer. */
class FeedUpgradeTest {
  private final Datacentre centre = new Datacentre(1, ClusterSettings.defaults().withPartitions(4));

  @Test
  void nodesRefuseConsumersUntilTheFinish() {
    var before = new VersionRange(ClusterVersion.FIRST, ClusterVersion.TYPES);
    IntStream.range(0, 3).forEach(node -> centre.network.setVersions("node-" + node, before));
    centre.network.useCodecs(Node.codecs());
    centre.found(3);
    for (Machine machine : centre.machines) {
      machine.kill();
      centre.network.setVersions(machine.host, VersionRange.OF_THIS_RELEASE);
      machine.start();
      centre.await(status -> status.healthy() && status.leader() != null);
    }
    assertThat(hold()).isEqualTo(new FeedMessage.Refused(1, FeedMessage.Reason.NOT_UPGRADED));

    centre.command(AdminClient::finishUpgrade);
    centre.runFor(5);
    assertThat(hold()).isEqualTo(new FeedMessage.Held(1, List.of(0)));
  }

  private Message hold() {
    List<Message> replies = new ArrayList<>();
    Endpoint node = centre.seeds().getFirst();
    Link link =
        centre
            .network
            .attach(centre.world.newLoop(), "consumer")
            .connect(new Endpoint(node.host(), node.port(), 0), (_, reply) -> replies.add(reply));
    centre.world.await(link::isUp);
    var nothing = new FeedMessage.Reached(0, FeedMessage.Reached.NOTHING, 0);
    link.send(new FeedMessage.Hold(1, "search", 60_000, List.of(nothing)));
    centre.world.await(() -> !replies.isEmpty());
    return replies.getFirst();
  }
}
