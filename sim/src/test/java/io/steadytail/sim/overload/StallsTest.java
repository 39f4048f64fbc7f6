package io.steadytail.sim.overload;

import static io.steadytail.sim.overload.StarvedCluster.NOTHING;
import static io.steadytail.sim.overload.StarvedCluster.failures;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.change.Command;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Result;
import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.SimWorld;
import io.steadytail.testkit.Weather;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Processes stand still now and then, as when their hosts withhold their cores. */
class StallsTest {
  private static final long MILLI = 1_000_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** See journal/bugs/zone-restart-refuses-writes.md. */
  @Test
  void aZonesRestartGetsNoPutOfABusyClientRefused() {
    StarvedCluster nine = new StarvedCluster(9, 3, 16);
    List<SimNode> nodes = nine.cluster.members();
    List<SimNode> zone = List.of(nodes.get(0), nodes.get(3), nodes.get(6));
    SimClient client = nine.newClient();
    nine.cluster.network().setWeather(Weather.CALM.withDelay(40 * MILLI, 50 * MILLI));
    List<Operation> puts = new ArrayList<>();
    Runnable put =
        () -> puts.add(client.put("key" + puts.size() % 500, 20, Expiry.NEVER, TIMEOUT, NOTHING));
    nine.offer(600, 2, put);

    zone.forEach(SimNode::stop);
    for (SimNode survivor : nodes.stream().filter(node -> !zone.contains(node)).toList()) {
      survivor.pause();
      nine.cluster.world().schedule(350 * MILLI, survivor::resume);
      nine.offer(600, 2, put);
    }
    assertThat(zone).noneMatch(SimNode::isRunning);
    zone.forEach(SimNode::start);
    nine.offer(600, 3, put);
    nine.pass(2);

    assertThat(failures(puts)).as("failed puts").isZero();
  }

  /** Far more puts pile up than the client's window holds. See journal/served-rate-window.md. */
  @Test
  void aStallOfAllNodesIsNotTakenForAFlood() {
    StarvedCluster stalled = new StarvedCluster(1);
    SimClient client = stalled.newClient();
    List<Operation> puts = new ArrayList<>();
    Runnable put =
        () -> puts.add(client.put("key" + puts.size(), 20, Expiry.NEVER, TIMEOUT, NOTHING));
    stalled.offer(1000, 1, put);

    for (SimNode node : stalled.cluster.members()) {
      node.pause();
      stalled.cluster.world().schedule(400 * MILLI, node::resume);
    }
    stalled.offer(1000, 1, put);
    stalled.pass(1);

    assertThat(puts).allMatch(each -> each.hasEnded() && each.result() == Result.OK);
  }

  /** As at a gateway, whose commands have 1.5 s. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStallOfMostOfTheTimeoutFailsNothingOfALightLoad(boolean ofTheClient) {
    StarvedCluster stalled = new StarvedCluster(1);
    SimClient client = stalled.newClient();
    List<Operation> calls = new ArrayList<>();
    Runnable three =
        () -> {
          calls.add(stalled.get(client, NOTHING));
          calls.add(stalled.put(client, NOTHING));
          calls.add(stalled.increment(client, NOTHING));
        };
    stalled.offer(300, 1, three);

    if (ofTheClient) {
      client.loop().pause();
      stalled.cluster.world().schedule(1200 * MILLI, client.loop()::resume);
    } else {
      for (SimNode node : stalled.cluster.members()) {
        node.pause();
        stalled.cluster.world().schedule(1200 * MILLI, node::resume);
      }
    }
    stalled.offer(300, 2, () -> client.loop().execute(three));
    stalled.pass(1);

    assertThat(calls).hasSize(2700).allMatch(each -> each.hasEnded() && each.result() == Result.OK);
  }

  /** An open bug. With all three running, the client goes round the same node. */
  @Test
  void aSurvivorThatIsShortOfCpuFailsNoRead() throws Exception {
    assertThat(failures(readsBesideAStarvedNode(false))).isZero();
    long failed = failures(readsBesideAStarvedNode(true));
    KnownBug.expectFailure("failed reads", () -> assertThat(failed).as("failed reads").isZero());
  }

  /** An open bug. See journal/planned-changes.md. */
  @Test
  void aRollingRestartOfNodesThatKeepStallingFailsNoRequest() throws Exception {
    assertThat(failures(callsInARollingRestart(false))).as("without stalls").isZero();
    long failed = failures(callsInARollingRestart(true));
    KnownBug.expectFailure(
        "failed requests", () -> assertThat(failed).as("failed requests").isZero());
  }

  /** An open bug. See journal/bugs/stalled-client-refuses-its-puts.md. */
  @Test
  void aClientsOwnStallsGetNoPutRefusedThatHadTime() throws Exception {
    List<Operation> patient = putsOfAFitfulClient(TIMEOUT.multipliedBy(10));
    assertThat(patient).allMatch(put -> put.result() == Result.OK);
    long slow =
        patient.stream()
            .filter(put -> put.endNanos() - put.startNanos() > TIMEOUT.toNanos())
            .count();

    List<Operation> puts = putsOfAFitfulClient(TIMEOUT);

    long refused = puts.stream().filter(put -> put.result() == Result.REFUSED).count();
    KnownBug.expectFailure(
        "refused puts", () -> assertThat(refused).as("refused puts").isLessThanOrEqualTo(slow));
  }

  /** In rounds it was not. See journal/planned-changes.md. */
  @Test
  void aBusyKeyIsServedWhereverAQuietOneIs() {
    long ofQuietKeys = failures(incrementsAtFitfulNodes(1000));
    long failed = failures(incrementsAtFitfulNodes(1));
    assertThat(failed).as("failed increments").isLessThanOrEqualTo(ofQuietKeys);
  }

  private static List<Operation> readsBesideAStarvedNode(boolean anotherIsDown) {
    StarvedCluster starved = new StarvedCluster(1);
    SimClient client = starved.newClient();
    starved.starve(starved.cluster.members().getFirst(), 4000);
    if (anotherIsDown) {
      starved.cluster.members().getLast().stop();
    }
    starved.pass(5);
    List<Operation> reads = new ArrayList<>();
    starved.offer(500, 4, () -> reads.add(starved.get(client, NOTHING)));
    starved.pass(2);
    return reads;
  }

  /** No stall lasts a seventh of the timeout. */
  private static List<Operation> callsInARollingRestart(boolean stalls) {
    StarvedCluster busy = new StarvedCluster(1);
    SimClient client = busy.newClient();
    List<SimNode> nodes = busy.cluster.members();
    if (stalls) {
      var fits = new Fits(busy.cluster.world(), 200);
      nodes.forEach(node -> fits.begin(node::pause, node::resume));
    }
    List<Operation> calls = new ArrayList<>();
    Runnable three =
        () -> {
          calls.add(busy.get(client, NOTHING));
          calls.add(busy.put(client, NOTHING));
          calls.add(busy.increment(client, NOTHING));
        };
    for (SimNode node : nodes) {
      node.stop();
      busy.offer(20, 14, three);
      node.start();
      busy.offer(20, 6, three);
      busy.cluster.world().await(() -> nodes.stream().allMatch(SimNode::isWhole));
    }
    busy.pass(2);
    return calls;
  }

  private static List<Operation> putsOfAFitfulClient(Duration timeout) {
    StarvedCluster idle = new StarvedCluster(1);
    SimClient client = idle.newClient();
    idle.cluster.network().setWeather(Weather.CALM.withDelay(3 * MILLI, 4 * MILLI));
    List<Operation> puts = new ArrayList<>();
    Runnable put = () -> puts.add(client.put("hot", 20, Expiry.NEVER, timeout, NOTHING));
    new Fits(idle.cluster.world(), 270).begin(client.loop()::pause, client.loop()::resume);
    idle.offer(1000, 12, () -> client.loop().execute(put));
    idle.pass(2);
    return puts;
  }

  private static List<Operation> incrementsAtFitfulNodes(int keys) {
    StarvedCluster late = new StarvedCluster(1);
    List<SimClient> clients = Stream.generate(late::newClient).limit(4).toList();
    var fits = new Fits(late.cluster.world(), 120);
    late.cluster.members().forEach(node -> fits.begin(node::pause, node::resume));
    late.cluster.network().setWeather(Weather.CALM.withDelay(3 * MILLI, 4 * MILLI));
    List<Command> add = List.of(new Command.Add(1));
    List<Operation> calls = new ArrayList<>();
    Runnable increment =
        () -> {
          SimClient client = clients.get(calls.size() % clients.size());
          calls.add(client.change("count" + calls.size() % keys, add, TIMEOUT, NOTHING));
        };
    late.offer(20, 20, increment);
    late.pass(2);
    return calls;
  }

  /** Lets processes run for 5 ms at a time, between stalls. */
  private record Fits(SimWorld world, int longestMillis, Random random) {
    Fits(SimWorld world, int longestMillis) {
      this(world, longestMillis, new Random(1));
    }

    void begin(Runnable pause, Runnable resume) {
      long stallNanos = random.nextInt(longestMillis) * MILLI;
      pause.run();
      world.schedule(stallNanos, resume);
      world.schedule(stallNanos + 5 * MILLI, () -> begin(pause, resume));
    }
  }
}
