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

  @Test
  void aNodeThatReturnsGetsItsSlotsOnceItIsWarmAndThenKeepsThem() throws Exception {
    server.store.silentNodes.add(2);
    awaitHosts("host1", "host3");
    Thread.sleep(1000); // A shorter silence is no outage.
    server.store.coldNodes.add(2);
    assertThat(ranges()).hasSize(2);
    server.store.silentNodes.clear();
    eventually(() -> assertThat(server.store.asksForWarmth).hasValueGreaterThan(6));
    assertThat(ranges()).noneMatch(range -> range.contains("host2"));

    server.store.coldNodes.clear();
    awaitHosts("host1", "host2", "host3");
    server.store.coldNodes.add(2);
    server.withNodes(4);
    awaitHosts("host1", "host2", "host3", "host4");
  }

  @ParameterizedTest
  @CsvSource({"1,host2 host3", "2,host1 host2 host3"})
  void aColdNodeLeavesItselfOutUnlessOthersAreColdToo(int coldNodes, String hosts)
      throws Exception {
    try (var starting = new TestServer(Authenticator.OPEN)) {
      IntStream.rangeClosed(1, coldNodes).forEach(starting.store.coldNodes::add);
      String slots = starting.withNodes(3).connect().call("CLUSTER", "SLOTS");

      assertThat(Pattern.compile("host\\d").matcher(slots).results().map(MatchResult::group))
          .containsOnly(hosts.split(" "));
    }
  }

  /** The others leave it out, so a client that asked here too early would shift its slots twice. */
  @Test
  void aNodeThatStartsGivesNoTopologyUntilItHasHeardTheOthers() throws Exception {
    try (var starting = new TestServer(Authenticator.OPEN)) {
      starting.store.coldNodes.add(1);
      starting.store.unheardNodes.addAll(List.of(2, 3));
      TestServer.Client asker = starting.withNodes(3).connect();
      assertThat(asker.pipeline("PING\r\nCLUSTER SLOTS")).containsExactly("+PONG");
      starting.store.unheardNodes.clear();

      assertThat(asker.reply()).contains("host2", "host3").doesNotContain("host1");
    }
  }

  @Test
  void aNodeThatStartsLeavesOutOneThatReturnedBeforeIt() throws Exception {
    try (var starting = new TestServer(Authenticator.OPEN)) {
      starting.store.coldNodes.add(4);
      String slots = starting.withNodes(5).connect().call("CLUSTER", "SLOTS");

      assertThat(slots).contains("host1", "host2", "host3", "host5").doesNotContain("host4");
    }
  }

  /** The second will find too few warm nodes when it starts, and so will advertise the first. */
  @Test
  void aSecondOutageOfThreeNodesEndsTheWaitForTheFirst() throws Exception {
    server.store.silentNodes.add(2);
    awaitHosts("host1", "host3");
    Thread.sleep(1000);
    server.store.coldNodes.add(2);
    assertThat(ranges()).hasSize(2);
    server.store.silentNodes.clear();
    int asked = server.store.asksForWarmth.get();
    eventually(() -> assertThat(server.store.asksForWarmth).hasValueGreaterThan(asked + 6));

    server.store.silentNodes.add(3);
    eventually(() -> assertThat(ranges()).noneMatch(range -> range.contains("host3")));
    Thread.sleep(1200); // An outage, and the life of a topology.
    assertThat(ranges()).anyMatch(range -> range.contains("host2"));
  }

  /** The others never saw it down, so they advertise it. */
  @Test
  void aColdNodeThatJoinsDoesNotLeaveItselfOut() throws Exception {
    try (var joining = new TestServer(Authenticator.OPEN)) {
      joining.store.coldNodes.add(1);
      TestServer.Client asker = joining.withNodes(4, 2).connect();
      assertThat(asker.call("CLUSTER", "SLOTS")).doesNotContain("host1");
      joining.withNodes(5);

      eventually(() -> assertThat(asker.call("CLUSTER", "SLOTS")).contains("host5"));
      assertThat(asker.call("CLUSTER", "SLOTS")).contains("host1");
    }
  }

  /** It holds no partition yet, so it asks nobody. Only a mark in the map could tell it. */
  @Test
  void aNodeThatJoinsLeavesOutOneThatHasJustReturned() throws Exception {
    try (var joining = new TestServer(Authenticator.OPEN)) {
      joining.store.coldNodes.add(4);
      String slots = joining.withNodes(5, 2).connect().call("CLUSTER", "SLOTS");

      KnownBug.expectFailure(
          "advertises the cold node",
          () -> assertThat(slots).as("advertises the cold node").doesNotContain("host4"));
    }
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
