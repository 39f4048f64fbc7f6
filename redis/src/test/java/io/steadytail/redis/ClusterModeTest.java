package io.steadytail.redis;

import static io.steadytail.testkit.process.Shell.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Operations.Failure;
import io.steadytail.protocol.map.Slots;
import io.steadytail.testkit.KnownBug;
import io.steadytail.transport.Authenticator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterModeTest {
  @AutoClose private final TestServer server = new TestServer(Authenticator.OPEN).withNodes(3);
  private final TestServer.Client client = server.connect();

  ClusterModeTest() throws IOException {}

  @Test
  void aSlotThatHasLeftIsStillServedSoNoClientSendsACommandAgain() throws Exception {
    String[] ownKeys =
        IntStream.range(0, 1000)
            .mapToObj(i -> "rider:" + i)
            .filter(key -> Slots.of(key.getBytes(UTF_8)) < 5461)
            .map(key -> "SET " + key + " v")
            .toArray(String[]::new);
    assertThat(client.pipeline(ownKeys)).containsOnly("+OK");
    server.withNodes(4);
    awaitHosts("host1", "host2", "host3", "host4");
    assertThat(client.pipeline(ownKeys)).containsOnly("+OK");
  }

  @Test
  void aDeadNodesSlotsAreSharedByTheOthersAndHandedBack() throws Exception {
    server.store.silentNodes.add(2);
    awaitSlots("0, :8191, [host1", "8192, :16383, [host3");
    server.store.silentNodes.clear();
    awaitSlots("0, :5461, [host1", "5462, :10922, [host2", "10923, :16383, [host3");
  }

  /** A client asks any node, so two that differed would shift its slots to and fro. */
  @Test
  void aNodeThatSawAnOutageThenSaysTheSameAsOneThatDidNot() throws Exception {
    server.store.silentNodes.add(2);
    awaitHosts("host1", "host3");
    Thread.sleep(1200); // More than a stall.
    server.store.silentNodes.clear();

    try (var newcomer = new TestServer(Authenticator.OPEN).withNodes(3)) {
      String slots = newcomer.connect().call("CLUSTER", "SLOTS");
      Thread.sleep(200); // Longer than a topology is kept.
      assertThat(client.call("CLUSTER", "SLOTS")).isEqualTo(slots);
    }
  }

  @Test
  void aNodeFindsOutThatAnotherIsDownThoughItHasNoRequestForIt() throws Exception {
    server.store.unaskedNodes.add(2);
    server.store.silentNodes.add(2);

    awaitHosts("host1", "host3");
  }

  @Test
  void aNodeThatIsCutOffSendsClientsToTheMajority() throws Exception {
    server.store.silentNodes.addAll(List.of(2, 3));
    assertThat(ranges())
        .containsExactly("0, :2730, [host3", "2731, :10922, [host2", "10923, :16383, [host3");
    assertThat(client.call("CLUSTER", "NODES")).contains("myself,master - 0 0 4 connected\n");

    server.store.silentNodes.add(4);
    server.withNodes(5);
    awaitHosts("host2", "host3", "host4");
  }

  @ParameterizedTest
  @CsvSource({"6.1.0,5", "6.10.2,5", "7.0.0-beta.1,5", "6.0.0,2", "5.11.1,2", "unknown,2"})
  void ioredisGetsOneMasterAndAsManyReplicasAsKeepItsOrder(String version, int servers)
      throws Exception {
    server.withNodes(5);
    client.call("CLIENT", "SETINFO", "LIB-VER", version);

    assertThat(hostsToldToIoredis("")).hasSize(servers).doesNotHaveDuplicates();
    assertThat(ranges()).singleElement().asString().startsWith("0, :16383");
  }

  @Test
  void ioredisClientsSpreadAndOnlyThoseOfADeadNodeMove() throws Exception {
    List<List<String>> before = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      before.add(hostsToldToIoredis(":app" + i));
    }
    assertThat(before.stream().collect(groupingBy(List::getFirst, counting())).values())
        .hasSize(3)
        .allSatisfy(clients -> assertThat(clients).isBetween(75L, 125L));

    server.store.silentNodes.add(2);
    eventually(() -> assertThat(client.call("CLUSTER", "NODES")).doesNotContain("host2"));
    for (int i = 0; i < 300; i++) {
      List<String> hosts = before.get(i);
      assertThat(hostsToldToIoredis(":app" + i).getFirst())
          .isEqualTo(hosts.get(hosts.getFirst().equals("host2") ? 1 : 0));
    }
  }

  /** It would send its {@code EXEC} to the new master, where nothing guards it. */
  @Test
  void aRefreshLeavesIoredisOnTheNodeThatItIsConnectedTo() throws Exception {
    server.withNodes(5);
    for (int i = 0; i < 20; i++) {
      String first = hostsToldToIoredis(":app" + i).getFirst();
      TestServer.Client commands = server.connect();
      commands.call("CLIENT", "SETNAME", "app" + i);
      assertThat(hostsToldToIoredis(":app" + i)).startsWith("host1").doesNotHaveDuplicates();

      commands.call("READONLY");
      assertThat(hostsToldToIoredis(":app" + i)).as("it only reads here").startsWith(first);
    }
  }

  @Test
  void alsoIfThatIsAnotherNodeUnlessItIsSilent() throws Exception {
    server.withNodes(5);
    server.nodesWithTheClient.add(4);
    for (int i = 0; i < 20; i++) {
      assertThat(hostsToldToIoredis(":app" + i)).startsWith("host4");
    }

    server.store.silentNodes.add(4);
    eventually(() -> assertThat(hostsToldToIoredis("")).doesNotContain("host4"));
  }

  /** The master comes first. */
  private List<String> hostsToldToIoredis(String suffix) throws IOException {
    client.call("CLIENT", "SETNAME", "ioredis-cluster(refresher)" + suffix);
    return Pattern.compile("host\\d")
        .matcher(client.call("CLUSTER", "SLOTS"))
        .results()
        .map(MatchResult::group)
        .toList();
  }

  /** Stock clients reload the topology only after a redirect, {@code CLUSTERDOWN} or a close. */
  @Test
  void aClientThatIsAlreadyOnACutOffNodeIsServedOrSentElsewhere() throws Exception {
    server.store.silentNodes.addAll(List.of(2, 3));
    server.store.failures.put("k", Failure.REFUSED);
    String reply = client.call("GET", "k");
    KnownBug.expectFailure(
        "leaves the client here",
        () -> assertThat(reply).as("leaves the client here").doesNotStartWith("-REFUSED"));
  }

  private void awaitSlots(String... expected) throws Exception {
    eventually(() -> assertThat(ranges()).containsExactly(expected));
  }

  private void awaitHosts(String... expected) throws Exception {
    eventually(
        () ->
            assertThat(ranges())
                .map(range -> range.substring(range.indexOf("host")))
                .containsOnly(expected));
  }

  private List<String> ranges() throws IOException {
    return Pattern.compile("\\d+, :\\d+, \\[host\\d")
        .matcher(client.call("CLUSTER", "SLOTS"))
        .results()
        .map(MatchResult::group)
        .toList();
  }
}
