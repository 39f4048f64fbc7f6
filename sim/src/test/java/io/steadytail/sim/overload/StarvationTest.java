package io.steadytail.sim.overload;

import static io.steadytail.sim.overload.StarvedCluster.NOTHING;
import static io.steadytail.sim.overload.StarvedCluster.failures;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimCluster;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Overload on whole nodes. Each test first tries the same cluster without it. */
class StarvationTest {

  /** See journal/bugs/moves-starve-conditional-writes.md. */
  @Test
  void growingFailsNoRequest() {
    assertThat(failures(busyWhileJoining(0))).isZero();
    assertThat(failures(busyWhileJoining(4))).as("failed requests").isZero();
  }

  @Test
  void tooManyConditionalWritesAreRefusedAndReadsGoOn() {
    StarvedCluster calm = new StarvedCluster(1);
    assertThat(failures(readsBeside(calm, client -> calm.put(client, NOTHING)))).isZero();

    StarvedCluster starved = new StarvedCluster(1);
    long failed = failures(readsBeside(starved, client -> starved.increment(client, NOTHING)));
    assertThat(failed).as("failed reads").isZero();
  }

  /** The core can apply about 550 a second. */
  @Test
  void aCrowdsConditionalWritesAreAppliedOrRefused() {
    StarvedCluster starved = new StarvedCluster(1);
    List<SimClient> crowd = Stream.generate(starved::newClient).limit(12).toList();
    starved.shareOneCore(100);
    List<Operation> calls = new ArrayList<>();
    starved.offer(
        1_500,
        4,
        () -> calls.add(starved.increment(crowd.get(calls.size() % crowd.size()), NOTHING)));

    assertThat(calls).noneMatch(call -> call.hasEnded() && call.result() == Result.UNCERTAIN);
    assertThat(calls.stream().filter(call -> call.result() == Result.OK).count())
        .isGreaterThan(4 * 400);
  }

  @Test
  void aCrowdsWritesAreSavedOrRefused() {
    assertThat(failures(putsOfACrowd(600))).isZero();

    long uncertain =
        putsOfACrowd(2_500).stream().filter(put -> put.result() == Result.UNCERTAIN).count();
    assertThat(uncertain).as("uncertain writes").isZero();
  }

  @Test
  void aWriteThatCannotEndInTimeIsRefusedAndNotLeftUncertain() {
    StarvedCluster idle = new StarvedCluster(1);
    SimClient client = idle.newClient();
    List<Operation> puts = new ArrayList<>();
    idle.delayRequests(600, 610);
    idle.offer(50, 4, () -> puts.add(idle.put(client, NOTHING)));
    idle.pass(2);

    assertThat(puts)
        .extracting(Operation::result)
        .contains(Result.REFUSED)
        .doesNotContain(Result.UNCERTAIN);
  }

  @Test
  void stalledReplicasAreNotSentCopiesOfWhatWaitsForThem() {
    StarvedCluster stalled = new StarvedCluster(1);
    SimClient client = stalled.newClient();
    stalled.offer(200, 1, () -> stalled.put(client, NOTHING));
    List<Message> requests = new ArrayList<>();
    stalled
        .cluster
        .network()
        .addFilter(
            (_, _, message, _) -> !(message instanceof Request.Read) || requests.add(message));

    stalled.cluster.members().stream().skip(1).forEach(SimNode::pause);
    stalled.offer(50, 1, () -> stalled.put(client, NOTHING));

    int probes = 2 * 15;
    assertThat(requests.size()).isBetween(2 * 50, 3 * 50 + probes);
  }

  /** See journal/bugs/long-link-saves-no-write.md. */
  @Test
  void idleNodesServeAClientWhoseLinkWavers() {
    StarvedCluster idle = new StarvedCluster(1);
    SimClient client = idle.newClient();
    client.loop().assumeNoQueue();
    idle.cluster.members().forEach(SimNode::assumeNoQueue);
    List<Operation> puts = new ArrayList<>();
    idle.offer(200, 1, () -> puts.add(idle.put(client, NOTHING)));
    assertThat(failures(puts)).isZero();

    idle.delayRequests(100, 250);
    idle.offer(200, 5, () -> puts.add(idle.put(client, NOTHING)));
    idle.pass(2);
    assertThat(puts).allMatch(put -> put.hasEnded() && put.result() == Result.OK);
  }

  @Test
  void droppedWritesGetTheirThirdCopyThoughClientsAreFarAway() {
    assertThat(lackingAfterABurst(1)).isZero();

    long lacking = lackingAfterABurst(60);
    assertThat(lacking).as("writes on two disks").isZero();
  }

  /** Forty-eight callers each read, put or increment 1 ms after their last call has ended. */
  private static List<Operation> busyWhileJoining(int nodes) {
    StarvedCluster starved = new StarvedCluster(16);
    SimClient client = starved.newClient();
    starved.shareOneCore(300);
    List<Operation> calls = new ArrayList<>();
    for (int i = 0; i < 48; i++) {
      keepCalling(starved, client, calls);
    }
    starved.pass(2);
    for (int i = 0; i < nodes; i++) {
      starved.cluster.addNode();
    }
    starved.pass(16);
    for (int seconds = 0; !isEven(starved.cluster.map()); seconds++) {
      assertThat(seconds).as("further seconds of moving").isLessThan(30);
      starved.pass(1);
    }
    starved.pass(2);
    return calls;
  }

  private static boolean isEven(ClusterMap map) {
    int share = 3 * map.placements().size() / map.members().size();
    return map.placements().stream().allMatch(each -> each.phase() == Placement.Phase.STABLE)
        && map.members().keySet().stream()
            .allMatch(
                node ->
                    map.placements().stream().filter(each -> each.members().contains(node)).count()
                        >= share);
  }

  private static void keepCalling(StarvedCluster starved, SimClient client, List<Operation> calls) {
    // Time must pass between calls, even if each is refused at once.
    Runnable again =
        () -> client.loop().schedule(1_000_000, () -> keepCalling(starved, client, calls));
    calls.add(
        switch (calls.size() % 3) {
          case 0 -> starved.get(client, again);
          case 1 -> starved.put(client, again);
          default -> starved.increment(client, again);
        });
  }

  private static List<Operation> readsBeside(StarvedCluster starved, Consumer<SimClient> write) {
    SimClient reader = starved.newClient();
    SimClient writer = starved.newClient();
    starved.shareOneCore(200);
    List<Operation> reads = new ArrayList<>();
    starved.offer(
        100,
        6,
        () -> {
          reads.add(starved.get(reader, NOTHING));
          for (int i = 0; i < 6; i++) {
            write.accept(writer);
          }
        });
    return reads;
  }

  /** The core can save about 1,200 puts a second. */
  private static List<Operation> putsOfACrowd(int perSecond) {
    StarvedCluster starved = new StarvedCluster(1);
    List<SimClient> crowd = Stream.generate(starved::newClient).limit(12).toList();
    starved.shareOneCore(100);
    List<Operation> puts = new ArrayList<>();
    starved.offer(
        perSecond, 3, () -> puts.add(starved.put(crowd.get(puts.size() % crowd.size()), NOTHING)));
    return puts;
  }

  /**
   * One node misses a burst. Then all are idle for four seconds, but for their clients' reports.
   */
  private static long lackingAfterABurst(int clientsTailMillis) {
    StarvedCluster idle = new StarvedCluster(1);
    SimCluster cluster = idle.cluster;
    SimClient client = idle.newClient();
    SimNode behind = cluster.members().getLast();
    var reporter = cluster.network().attach(cluster.world().newLoop(), "reporter");
    List<Link> links =
        cluster.map().members().values().stream()
            .map(
                member ->
                    reporter.connect(new Endpoint(member.host(), member.port(), 0), (_, _) -> {}))
            .toList();
    cluster.world().await(() -> links.stream().allMatch(Link::isUp));

    cluster
        .network()
        .addFilter(
            (_, to, message, _) ->
                !(message instanceof Request.Write && to.host().equals(behind.name())));
    List<Operation> puts = new ArrayList<>();
    idle.offer(1_000, 2, () -> puts.add(idle.put(client, 8 << 10, NOTHING)));

    Message report = new Request.Latency(clientsTailMillis * 1000);
    idle.offer(50, 4, () -> links.forEach(link -> link.send(report)));
    assertThat(failures(puts)).isZero();
    return puts.stream()
        .filter(put -> behind.storeOf(0).get(0, put.key().getBytes(UTF_8)) == null)
        .count();
  }
}
