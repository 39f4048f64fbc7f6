package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.Expiry;
import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.cluster.join.SpareMap;
import io.steadytail.engine.Entry;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.ReplicaSettings;
import io.steadytail.replica.ShardStatus;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimCluster;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Result;
import io.steadytail.testkit.SimDisk;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * The stage for a scripted history: one partition on nodes A, B and C.
 *
 * <p>Whatever a scenario asserts, its whole history is also checked against every promise, and the
 * cluster must converge once its faults are lifted.
 */
abstract class Scene {
  static final String KEY = "fare";
  static final Duration PATIENT = Duration.ofMinutes(1);
  static final Runnable NOTHING = () -> {};

  private static final Duration BRIEF = Duration.ofMillis(120);

  SimCluster cluster;
  SimNode a;
  SimNode b;
  SimNode c;
  SimClient client;

  /** True in the first half of a scenario that runs {@link AlsoWithoutSnapshots}. */
  boolean isWithoutSnapshots;

  private final List<Gate> gates = new ArrayList<>();

  Blueprint blueprint() {
    return Blueprint.onePartition();
  }

  /** Whether the cluster is founded by the release before, and so runs rounds. */
  boolean runsRounds() {
    return false;
  }

  /** One partition, whose replicas wait a whole second before they try again. */
  static Blueprint retryingEverySecond() {
    Blueprint usual = Blueprint.onePartition();
    ReplicaSettings pace = usual.replica();
    return new Blueprint(
        usual.nodes(),
        usual.maxShards(),
        usual.throughCodecs(),
        usual.cluster(),
        new ReplicaSettings(
            pace.pingInterval(),
            Duration.ofSeconds(1),
            pace.repairInterval(),
            pace.sealAfter(),
            pace.eraInterval(),
            pace.rescanInterval(),
            pace.pageEntries(),
            pace.missingKeysBudget(),
            pace.pairPurgesAt(),
            pace.receipts()),
        usual.engine(),
        usual.scheduler());
  }

  private Method method;

  @RegisterExtension
  final BeforeEachCallback noteTheMethod = context -> method = context.getRequiredTestMethod();

  @BeforeEach
  void found(RepetitionInfo repetition) {
    int seed = repetition.getCurrentRepetition();
    int half = repetition.getTotalRepetitions() / 2;
    boolean isBothWays = method.isAnnotationPresent(BothWays.class);
    boolean variesSnapshots = method.isAnnotationPresent(AlsoWithoutSnapshots.class);
    boolean isRepeat = (isBothWays || variesSnapshots) && seed > half;
    cluster = new SimCluster(isRepeat ? seed - half : seed, blueprint());
    if (isBothWays ? !isRepeat : method.isAnnotationPresent(InRounds.class) || runsRounds()) {
      cluster.releases().beginWithThePrevious();
    }
    cluster.found();
    a = cluster.members().get(0);
    b = cluster.members().get(1);
    c = cluster.members().get(2);
    client = newClient();
    isWithoutSnapshots = variesSnapshots && !isRepeat;
    if (isWithoutSnapshots) {
      cluster.ruleOutSnapshots();
    }
  }

  @AfterEach
  void liftFaultsAndCheckEverything() {
    gates.forEach(Gate::lift);
    try {
      cluster.finish();
    } catch (AssertionError failure) {
      throw new AssertionError(failure.getMessage() + "\n" + cluster.history().print(""), failure);
    }
  }

  /**
   * A node that restarts may be a snapshot, if its partner's disk is lost. So it must wait for an
   * operator, and name just these disks. This gives the operator's word, which excuses no loss.
   */
  void assertWaitsAndVouchFor(SimNode restarted, SimNode... lost) {
    List<SimNode> named = Stream.concat(Stream.of(restarted), Stream.of(lost)).toList();
    awaitVoteOrDemand(restarted);
    pass(1000);
    assertThat(restarted.behind())
        .singleElement()
        .satisfies(
            copy -> {
              assertThat(copy.stage()).isEqualTo(ShardStatus.Stage.WAITING_FOR_OPERATOR);
              assertThat(copy.voting()).isFalse();
              assertThat(copy.nodes().stream().map(cluster::withId))
                  .containsExactlyInAnyOrderElementsOf(named);
            });
    cluster.operator().acceptLoss(named);
  }

  /** The same for members that restart beside one lost disk. None of them may count as bad. */
  void vouchForRestartsBeside(SimNode lost, SimNode... restarted) {
    await(() -> Arrays.stream(restarted).allMatch(SimNode::hasStarted) && lost.hasStarted());
    assertWaitsAndVouchFor(
        restarted[0],
        Stream.concat(Stream.of(lost), Arrays.stream(restarted).skip(1)).toArray(SimNode[]::new));
    for (SimNode node : restarted) {
      assertThat(node.behind()).as("the copy of %s", node).noneMatch(ShardStatus.Behind::knownBad);
    }
  }

  void assertNeedsNoOperator(SimNode restarted) {
    awaitVoteOrDemand(restarted);
    assertThat(restarted.behind()).allMatch(ShardStatus.Behind::voting, "votes");
  }

  void awaitVoteOrDemand(SimNode node) {
    await(
        () ->
            node.isWhole()
                || node.behind().stream()
                    .anyMatch(
                        copy ->
                            copy.voting()
                                || copy.stage() == ShardStatus.Stage.WAITING_FOR_OPERATOR));
  }

  SimClient newClient() {
    SimClient fresh = cluster.newClient(CoordinatorSettings.defaults());
    await(fresh::hasMap);
    return fresh;
  }

  void await(BooleanSupplier condition) {
    cluster.world().await(condition);
  }

  void pass(int millis) {
    cluster.world().runFor(Duration.ofMillis(millis));
  }

  Operation finish(Operation operation) {
    await(operation::hasEnded);
    pass(2);
    return operation;
  }

  Gate stop(Predicate<Message> kind) {
    Gate gate = new Gate(cluster, kind);
    gates.add(gate);
    return gate;
  }

  Gate stop(Class<? extends Message> kind) {
    return stop(kind::isInstance);
  }

  /**
   * Whole replicas no longer pull, so a write stays on exactly the replicas that it was sent to.
   */
  Gate stopRepair() {
    Gate gate =
        stop(
            Gate.exchange(
                call -> call.body() instanceof Body.ListChanges && call.standing().whole()));
    pass(10);
    return gate;
  }

  /** The two replicas can't hear each other. Clients and the map still reach both. */
  Gate separate(SimNode one, SimNode other) {
    return stop(PeerMessage.class).from(one, other).to(one, other);
  }

  Operation startPut(SimClient writer, String key) {
    return writer.put(key, 20, Expiry.NEVER, PATIENT, NOTHING);
  }

  /** Puts a new value, and returns its name. */
  String put(String key) {
    awaitOpen();
    return saved(startPut(client, key)).value();
  }

  /** A put that is acknowledged although one replica's copy is lost. */
  String putMissing(SimNode missed, String key) {
    Gate gate = stop(Request.Write.class).to(missed);
    String value = put(key);
    gate.lift();
    return value;
  }

  /** A put that reaches one replica only, so that its outcome is unknown. */
  String putOnlyOn(SimNode holder, String key) {
    Gate gate = stop(Request.Write.class).to(allBut(holder));
    Operation put = finish(client.put(key, 20, Expiry.NEVER, BRIEF, NOTHING));
    gate.lift();
    assertThat(put.result()).isEqualTo(Result.UNCERTAIN);
    assertThat(valueOn(holder, key)).isEqualTo(put.value());
    return put.value();
  }

  void putMany(String prefix, int keys, int bytes) {
    IntStream.range(0, keys)
        .forEach(i -> saved(client.put(prefix + i, bytes, Expiry.NEVER, PATIENT, NOTHING)));
  }

  void delete(String key) {
    saved(client.delete(key, PATIENT, NOTHING));
  }

  Operation saved(Operation operation) {
    assertThat(finish(operation).result()).as("%s", operation).isEqualTo(Result.OK);
    return operation;
  }

  /** Reads with only these two replicas in reach. It may be refused. */
  Operation tryRead(SimNode one, SimNode other, String key) {
    return readThrough(one, other, key, BRIEF);
  }

  /** The same, but it must be answered. Returns the value's name, or null. */
  String read(SimNode one, SimNode other, String key) {
    return saved(readThrough(one, other, key, PATIENT)).value();
  }

  void assertRefused(Operation operation) {
    assertThat(operation.result()).as("%s", operation).isEqualTo(Result.REFUSED);
  }

  void assertEveryPairReads(String key, String value) {
    List<SimNode> holders = placement().members().stream().map(cluster::withId).toList();
    for (int i = 0; i < 3; i++) {
      assertThat(read(holders.get(i), holders.get((i + 1) % 3), key)).isEqualTo(value);
    }
  }

  Entry entryOn(SimNode node, String key) {
    return node.storeOf(0).get(0, key.getBytes(StandardCharsets.ISO_8859_1));
  }

  String valueOn(SimNode node, String key) {
    Entry entry = entryOn(node, key);
    return entry == null || entry.isTombstone() ? null : "v" + entry.valueBytes();
  }

  void awaitPurge(String key) {
    await(
        () ->
            cluster.members().stream()
                .allMatch(node -> node.hasStarted() && entryOn(node, key) == null));
  }

  void awaitWhole(SimNode... nodes) {
    await(() -> Arrays.stream(nodes).allMatch(SimNode::isWhole));
    pass(5);
  }

  /** After a loss, writes are refused until the operator's {@code standby open} has ended. */
  void awaitOpen() {
    await(() -> !cluster.operator().isOpening());
  }

  void awaitSeal(SimNode one, SimNode other) {
    await(() -> one.isSealed() && other.isSealed());
  }

  ClusterStatus status() {
    return answerTo(cluster.operator().admin().status());
  }

  void awaitStatus(Predicate<ClusterStatus> wanted) {
    for (int polls = 0; !wanted.test(status()); polls++) {
      assertThat(polls).as("status never became what was wanted").isLessThan(300);
      pass(200);
    }
  }

  List<String> objectionsToStopping(SimNode node) {
    return answerTo(cluster.operator().admin().objectionsToStopping(node.name()));
  }

  private <T> T answerTo(CompletableFuture<T> question) {
    await(question::isDone);
    return question.join();
  }

  Placement placement() {
    return cluster.map().placements().getFirst();
  }

  /** The folder that holds the partition. */
  SimDisk dataOf(SimNode node) {
    return node.disks().getLast();
  }

  void restart(SimNode node) {
    node.cutPower();
    node.start();
  }

  void wipe(SimNode node) {
    node.crash();
    node.disks().forEach(SimDisk::wipe);
    node.start();
  }

  /**
   * It keeps its spare map and its number, so it starts even while another of three nodes is down.
   */
  void wipeShards(SimNode node) {
    node.crash();
    node.disks().stream().skip(1).forEach(disk -> disk.wipeAllBut(SpareMap.FILE));
    node.start();
  }

  void rollBack(SimNode node, SimDisk.Snapshot old) {
    node.crash();
    dataOf(node).rollBack(old);
    node.start();
  }

  Object[] allBut(SimNode... nodes) {
    return cluster.members().stream().filter(node -> !List.of(nodes).contains(node)).toArray();
  }

  private Operation readThrough(SimNode one, SimNode other, String key, Duration timeout) {
    SimClient reader = newClient();
    Gate blinkers = stop(Request.class).from(reader).to(allBut(one, other));
    Operation read = finish(reader.get(key, true, timeout, NOTHING));
    blinkers.lift();
    reader.crash();
    return read;
  }
}
