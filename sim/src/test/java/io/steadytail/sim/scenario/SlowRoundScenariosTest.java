package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.Entry;
import io.steadytail.engine.Records;
import io.steadytail.protocol.change.Command;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.ReplicaSettings;
import io.steadytail.replica.partition.HeldRecords;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Body;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Result;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;

/** Rounds end though disks are slow, values are large, or plain writes never pause. */
class SlowRoundScenariosTest extends RoundScene {
  private static final long MILLI = 1_000_000;
  private static final Duration TIMEOUT = Duration.ofMillis(1500);
  private static final Expiry DISTANT = new Expiry.After(3_600_000);

  /** With a log that has room for large values, and eras that outlast a request. */
  @Override
  Blueprint blueprint() {
    Blueprint usual = super.blueprint();
    ReplicaSettings pace = usual.replica();
    EngineSettings tiny = usual.engine();
    return new Blueprint(
        usual.nodes(),
        usual.maxShards(),
        false,
        usual.cluster(),
        new ReplicaSettings(
            pace.pingInterval(),
            pace.retryInterval(),
            pace.repairInterval(),
            pace.sealAfter(),
            TIMEOUT,
            pace.rescanInterval(),
            pace.pageEntries(),
            pace.missingKeysBudget(),
            pace.pairPurgesAt(),
            pace.receipts()),
        new EngineSettings(
            tiny.cacheBytes(),
            tiny.indexBytes(),
            tiny.offHeap(),
            tiny.slabBytes(),
            tiny.sliceBytes(),
            1 << 20,
            1 << 20,
            16 << 20,
            tiny.commitIntervalNanos(),
            1 << 20,
            tiny.spaceRatio(),
            100 * MILLI,
            TIMEOUT.toNanos(),
            tiny.scrubBytesPerSecond()),
        usual.scheduler());
  }

  @BothWays
  @RepeatedTest(10)
  void aLoneRequestHasOneProposerHoweverSlowTheSyncs() {
    saved(client.put(KEY, 20, DISTANT, PATIENT, NOTHING));
    stopRepair();
    slowDisks(40);
    saved(append(KEY));

    assertThat(b.count(Event.ROUNDS) + c.count(Event.ROUNDS)).isZero();
    assertThat(failedRounds()).isZero();
    slowDisks(1); // Nodes count such slow disks as sick in the end, so that fault must be lifted.
  }

  @BothWays
  @RepeatedTest(10)
  void aProposerThatIsCutOffFromItsPeersIsLeft() {
    putBytes();
    separate(a, b);
    separate(a, c);

    saved(append(KEY));
  }

  @BothWays
  @RepeatedTest(10)
  void aBurstOnLargeValuesIsAnsweredOrRefused() {
    List<String> keys = keysOf(40, 300 << 10);
    stopRepair();
    cluster.members().forEach(node -> cluster.network().slowDownLargeMessages(node.name(), 70_000));
    List<Operation> burst = keys.stream().map(this::append).toList();
    Operation small = append(KEY);

    saved(small);
    burst.forEach(this::finish);
    assertThat(burst)
        .anyMatch(each -> each.result() == Result.OK)
        .noneMatch(each -> each.result() == Result.UNCERTAIN);
  }

  @Scenario
  void aRequestThatQueuesForHalfItsTimeIsRefusedAndSmallOnesPassIt() {
    String tag = "{" + KEY + "}";
    putMany(tag, 3, 800 << 10);
    stopRepair();
    Gate large =
        stop(
            Gate.exchange(
                call ->
                    call.body() instanceof Body.Accept accept
                        && Partition.isWorthWritingAhead(accept.record())));
    append(tag + 0);
    append(tag + 1);
    large.awaitCatch();
    Operation queued = append(tag + 2);
    saved(append(KEY));
    pass(800);
    large.deliver();

    assertRefused(finish(queued));
  }

  @Scenario
  void recordsThatWereLeftOpenAreClosedAFewAtATime() {
    List<String> keys = keysOf(6, 200 << 10);
    stopRepair();
    Gate commits = stop(COMMIT);
    Gate votes = stop(VOTED);
    keys.forEach(this::append);
    await(() -> keys.stream().allMatch(key -> isOpen(b, key)));
    client.crash();
    pass(20);
    Gate unanswered = stop(PROMISE);
    a.crash();
    votes.lift();
    commits.lift();
    AtomicInteger prepares = count(PREPARE, b, c);
    await(() -> prepares.get() > 0);
    pass(50);

    assertThat(prepares).hasValue(1);
    unanswered.lift();
    await(() -> keys.stream().noneMatch(key -> isOpen(b, key)));
  }

  private List<String> keysOf(int count, int bytes) {
    putMany("large", count, bytes);
    return IntStream.range(0, count).mapToObj(i -> "large" + i).toList();
  }

  private static boolean isOpen(SimNode node, String key) {
    Entry record = node.storeOf(0).get(Records.of(0), key.getBytes(UTF_8));
    return HeldRecords.isOpen(record);
  }

  private Operation append(String key) {
    Command append = new Command.Append(client.newValue(KEY, 20));
    return client.change(key, List.of(append), TIMEOUT, NOTHING);
  }

  private void slowDisks(int millis) {
    cluster.members().forEach(node -> dataOf(node).latency(millis * MILLI, millis * MILLI + 1));
  }

  private long failedRounds() {
    return cluster.members().stream().mapToLong(node -> node.count(Event.ROUNDS_FAILED)).sum();
  }
}
