package io.steadytail.redis;

import static io.steadytail.testkit.process.Shell.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.ClusterVersion;
import io.steadytail.transport.Authenticator;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Until the upgrade is finished, a node tells cluster clients what one of release 0.4.0 does. */
class SlotsDuringUpgradeTest {
  @AutoClose private final TestServer server = new TestServer(Authenticator.OPEN);

  SlotsDuringUpgradeTest() throws IOException {}

  @Test
  void aNodeThatReturnsGetsItsSlotsOnceItIsWarm() throws Exception {
    TestServer.Client client = start(3);
    server.store.silentNodes.add(2);
    eventually(() -> assertThat(slots(client)).doesNotContain("host2"));
    Thread.sleep(1200); // A shorter silence is no outage.
    server.store.coldNodes.add(2);
    assertThat(slots(client)).doesNotContain("host2");

    server.store.silentNodes.clear();
    Thread.sleep(200); // Longer than a topology is kept.
    assertThat(slots(client)).doesNotContain("host2");

    server.store.coldNodes.clear();
    eventually(() -> assertThat(slots(client)).contains("host2"));
  }

  @Test
  void aNodeThatStartsLeavesItselfOutOnceItHasHeardTheOthers() throws Exception {
    server.store.coldNodes.add(1);
    server.store.unheardNodes.addAll(List.of(2, 3));
    TestServer.Client client = start(3);
    assertThat(client.pipeline("PING\r\nCLUSTER SLOTS")).containsExactly("+PONG");
    server.store.unheardNodes.clear();

    assertThat(client.reply()).contains("host2", "host3").doesNotContain("host1");
  }

  @Test
  void nodesThatAreColdTogetherKeepTheirSlots() throws Exception {
    server.store.coldNodes.addAll(List.of(1, 2));

    assertThat(slots(start(3))).contains("host1", "host2", "host3");
  }

  @Test
  void theFinishEndsTheWait() throws Exception {
    server.store.coldNodes.add(4);
    TestServer.Client client = start(5);
    assertThat(slots(client)).doesNotContain("host4");

    server.withNodesAtVersion(5, ClusterVersion.REVISED_RULES);
    eventually(() -> assertThat(slots(client)).contains("host4"));
  }

  @Test
  void ioredisIsToldTheSameWhereverItIsConnected() throws Exception {
    TestServer.Client refresher = start(5);
    for (int i = 0; i < 20; i++) {
      refresher.call("CLIENT", "SETNAME", "ioredis-cluster(refresher):app" + i);
      String unconnected = slots(refresher);
      server.connect().call("CLIENT", "SETNAME", "app" + i);

      assertThat(slots(refresher)).isEqualTo(unconnected);
    }
  }

  private TestServer.Client start(int nodes) throws IOException {
    return server.withNodesAtVersion(nodes, ClusterVersion.FEED).connect();
  }

  private static String slots(TestServer.Client client) throws IOException {
    return client.call("CLUSTER", "SLOTS");
  }
}
