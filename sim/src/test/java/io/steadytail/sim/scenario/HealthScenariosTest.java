package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.cluster.admin.ClusterStatus.Problem;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.EngineSettings;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.DiskAudit;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation.Result;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.Weather;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A node counts as whole only if it can read every value, from the files that its next start will
 * open, and keeps up with its peers. The scrub is off, so nothing here is left to it.
 */
class HealthScenariosTest extends Scene {
  private static final String EARLY = "early";
  private static final int EARLY_KEYS = 40;

  /** It nearly fills a commit, so that cleaning leaves each value where it was written. */
  private static final int VALUE_BYTES = 900;

  private final List<String> earlyStarts = new ArrayList<>();

  @Override
  Blueprint blueprint() {
    Blueprint usual = Blueprint.onePartition();
    EngineSettings engine = usual.engine();
    return new Blueprint(
        usual.nodes(),
        usual.maxShards(),
        usual.throughCodecs(),
        usual.cluster().withReplaceAfter(Duration.ofSeconds(3)),
        usual.replica(),
        new EngineSettings(
            engine.cacheBytes(),
            engine.indexBytes(),
            engine.offHeap(),
            engine.slabBytes(),
            engine.sliceBytes(),
            engine.minSegmentBytes(),
            engine.maxSegmentBytes(),
            engine.maxPendingBytes(),
            engine.commitIntervalNanos(),
            engine.maxTailBytes(),
            engine.spaceRatio(),
            engine.tickNanos(),
            Duration.ofHours(10).toNanos(),
            engine.scrubBytesPerSecond()),
        usual.scheduler());
  }

  @Scenario
  void aNodeThatLostOldLogFilesIsNotWholeUntilItHasTheirValuesAgain() {
    putEarlyValues();
    Gate fetches = stop(Gate.body(Body.Fetch.class)).from(a);
    restartWithoutEarlyValues(a);
    pass(1000);

    assertThat(problems()).singleElement().asString().matches("A has [0-9]+ damaged values");
    assertThat(objectionsToStopping(c)).isNotEmpty();
    assertThat(objectionsToStopping(a)).isEmpty();
    fetches.lift();
    awaitTrueHealth(a);
  }

  @Scenario
  void damagedValuesAreFetchedManyAtATime() {
    putEarlyValues();
    List<Object> fetches = new ArrayList<>();
    stop(Gate.exchange(call -> call.body() instanceof Body.Fetch && !fetches.add(call))).from(a);
    restartWithoutEarlyValues(a);
    await(() -> a.count(Event.VALUES_HEALED) >= EARLY_KEYS);

    assertThat(fetches).hasSizeLessThan(EARLY_KEYS / 4);
  }

  @Scenario
  void oneDiskAtATimeMayLoseFilesOnTheWordOfStatus() {
    String value = put(EARLY);
    putEarlyValues();
    for (SimNode node : List.of(a, b)) {
      restartWithoutEarlyValues(node);
      awaitTrueHealth(node);
    }
    wipe(c);

    assertEveryPairReads(EARLY, value);
  }

  @Scenario
  void oneDamagedValueHasItsNeighboursChecked() {
    putEarlyValues();
    Gate fetches = stop(Gate.body(Body.Fetch.class)).from(a);
    filesWithEarlyValues(a).forEach(name -> dataOf(a).truncate(name, 4096));
    readOn(a, EARLY + 20, _ -> {});
    await(() -> !a.behind().isEmpty() && a.behind().getFirst().missingKeys() > 1);
    fetches.lift();
  }

  @Scenario
  void valuesThatNoPeerCanReadEitherAreNotSaidToHealByThemselves() {
    putEarlyValues();
    cluster.members().forEach(SimNode::crash);
    cluster.members().forEach(this::restartWithoutEarlyValues);
    await(a::hasStarted);
    awaitStatus(
        now ->
            now.problems().size() == 3 && now.problems().stream().allMatch(Problem::needsOperator));

    assertThat(status().problems().getFirst().remedy()).contains("write or delete the keys");
    putMany(EARLY, EARLY_KEYS, 20);
    putMany("late", EARLY_KEYS, 20);
    awaitTrueHealth(a);
  }

  @Scenario
  void keysThatNoNodeCanReadAreNamedAndDeletingJustThoseIsEnough() {
    putEarlyValues();
    cluster.members().forEach(SimNode::crash);
    cluster.members().forEach(this::restartWithoutEarlyValues);
    await(a::hasStarted);
    awaitStatus(now -> !unreadableKeys(now).isEmpty());
    pass(3000);

    List<String> named = unreadableKeys(status());
    for (String key : named) {
      assertRefused(tryRead(a, b, key));
      delete(key);
    }
    awaitTrueHealth(a);
    assertThat(unreadableKeys(status())).isEmpty();
  }

  private static List<String> unreadableKeys(ClusterStatus status) {
    return status.nodes().stream()
        .flatMap(node -> Stream.ofNullable(node.figures().get("unreadableKeys")))
        .flatMap(keys -> keys.valueStream().map(key -> key.asString()))
        .distinct()
        .toList();
  }

  @Scenario
  void filesThatAreDeletedUnderARunningNodeAreWrittenAgainBeforeItCountsAsWhole() {
    for (Predicate<String> doomed :
        List.<Predicate<String>>of(
            name -> name.startsWith("log-"),
            name -> name.startsWith("run-"),
            name -> name.startsWith("manifest"),
            _ -> true)) {
      putEarlyValues();
      dataOf(a).fileNames().stream().filter(doomed).forEach(dataOf(a)::remove);
      pass(250);
      awaitTrueHealth(a);
    }
    assertThat(a.starts()).isOne();
  }

  @Scenario
  void aNewcomerIsNotPromotedWithValuesThatItHasLost() {
    putEarlyValues();
    SimNode n = addSpare();
    Gate lastPage =
        stop(Gate.exchange(call -> call.body() instanceof Body.Listing page && page.last())).to(n);
    cluster.operator().remove(c);
    lastPage.awaitCatch();
    pass(1000);
    // It holds their versions, so no listing makes it fetch them again.
    Gate fetches =
        stop(Gate.exchange(
                call ->
                    call.body() instanceof Body.Fetch fetch
                        && fetch.keys().stream().anyMatch(key -> key[0] == EARLY.charAt(0))))
            .from(n);
    restartWithoutEarlyValues(n);
    lastPage.lift();
    pass(4000);

    assertThat(placement().members()).contains(c.id());
    assertThat(entryOn(c, EARLY + 0)).isNotNull();
    fetches.lift();
    await(() -> cluster.hasReplaced(c));
    DiskAudit.requireIntact(cluster, n);
  }

  @Scenario
  void aDamagedValueIsNotGivenUpOnTheWordOfADiskThatMayBeAnOldCopy() {
    Gate noRepair = stopRepair();
    SimDisk.Snapshot old = dataOf(b).snapshot();
    Gate missed = stop(Request.Write.class).to(c);
    putEarlyValues();
    missed.lift();
    String key = EARLY + 0;
    String value = valueOn(a, key);
    b.crash();
    SimDisk.Snapshot real = dataOf(b).snapshot();
    Gate unchecked = stop(Gate.body(Body.Hello.class)).from(b);
    rollBack(b, old);
    filesWithEarlyValues(a).forEach(name -> dataOf(a).truncate(name, 4096));
    readOn(a, key, _ -> {});
    pass(2000);

    assertThat(valueOn(a, key)).isEqualTo(value);
    rollBack(b, real);
    unchecked.lift();
    noRepair.lift();
    assertEveryPairReads(key, value);
  }

  @Scenario
  void aNodeThatItsPeersCannotReachIsNotWhole() {
    stop(PeerMessage.class).across(c);
    awaitSeal(a, b);
    put(KEY);

    assertThat(status().wholePartitions()).isZero();
    assertThat(problems()).contains("A and B can't reach C");
    assertThat(objectionsToStopping(a)).isNotEmpty();
    assertThat(objectionsToStopping(b)).isNotEmpty();
    assertThat(objectionsToStopping(c)).isEmpty();
  }

  @Scenario
  void norIsItBeforeItHasHeardThatItWasLeftOut() {
    Gate cut = stop(PeerMessage.class).across(c);
    awaitSeal(a, b);
    stop(PeerMessage.Exchange.class).across(c);
    cut.lift();
    pass(500);

    assertThat(problems()).containsExactly("C is left out by its peers");
    assertThat(objectionsToStopping(a)).isNotEmpty();
  }

  @Scenario
  void theNodeBetweenTwoThatCannotReachEachOtherIsNotSafeToStop() {
    Gate apart = separate(a, c);
    pass(500);

    assertThat(problems()).containsExactly("C can't reach A", "A can't reach C");
    assertThat(objectionsToStopping(b)).isNotEmpty();
    assertThat(objectionsToStopping(a)).isEmpty();
    assertThat(objectionsToStopping(c)).isEmpty();
    apart.lift();
    awaitStatus(ClusterStatus::healthy);
  }

  @Scenario
  void norIsOneThatSettlesTheTimeBetweenTheOtherTwo() {
    c.setClockErrorMillis(5000);
    pass(500);

    assertThat(objectionsToStopping(a)).anyMatch(why -> why.contains("disagree on the time"));
    assertThat(objectionsToStopping(c)).isEmpty();
    c.setClockErrorMillis(0);
    pass(500);
    assertThat(objectionsToStopping(a)).isEmpty();
  }

  @Scenario
  void norIfOneOfThoseWasSetAndTheirLinkIsTooSlowToProveThatTheyAgree() {
    c.setClockErrorMillis(190);
    cluster.network().setWeather(Weather.CALM.withDelay(15_000_000, 15_000_000));
    pass(500);

    assertThat(objectionsToStopping(a)).anyMatch(why -> why.contains("disagree on the time"));
  }

  @Scenario
  void aSilentNodeIsNotGivenUpWhileItsPartnerIsLeftOut() {
    addSpare();
    stop(PeerMessage.class).across(c);
    awaitSeal(a, b);
    put(KEY);
    a.crash();
    pass(6000);

    assertThat(cluster.map().isRemoved(a.id())).isFalse();
  }

  @Scenario
  void aDiskThatIsTooFullOnlyForLargeValuesCountsAsFull() {
    pass(1000);
    dataOf(c).capacity(dataOf(c).usedBytes() + 110_000);
    pass(1000);
    assertThat(status().healthy()).isTrue();
    saved(client.put(KEY, 10_000, Expiry.NEVER, PATIENT, NOTHING));
    pass(2000);

    assertThat(valueOn(c, KEY)).isNull();
    assertThat(problems()).containsExactly("C's disk is full, so it can't store");
    assertThat(objectionsToStopping(b)).isNotEmpty();
    dataOf(c).heal();
    awaitStatus(ClusterStatus::healthy);
    assertThat(valueOn(c, KEY)).isNotNull();
  }

  @Scenario
  void onceEveryDiskHasRefusedALargeValueTheNextIsRefusedForCertain() {
    String value = put(EARLY);
    pass(1000);
    cluster.members().forEach(node -> dataOf(node).capacity(dataOf(node).usedBytes() + 110_000));
    pass(1000);
    Duration brief = Duration.ofMillis(500);
    finish(client.put(KEY, 10_000, Expiry.NEVER, brief, NOTHING));

    assertThat(finish(client.put(KEY, 10_000, Expiry.NEVER, brief, NOTHING)).result())
        .isEqualTo(Result.REFUSED);
    assertEveryPairReads(EARLY, value);
    delete(EARLY);
  }

  @Scenario
  void aFullNodeThatLacksAValueMakesNoPeerSafeToStopThoughAllAreFull() {
    Gate noRepair = stopRepair();
    putMissing(c, KEY);
    pass(500);
    cluster.members().forEach(node -> dataOf(node).capacity(dataOf(node).usedBytes()));
    pass(1000);
    noRepair.lift();
    pass(2000);

    assertThat(valueOn(c, KEY)).isNull();
    assertThat(objectionsToStopping(a)).isNotEmpty();
    assertThat(objectionsToStopping(c)).isEmpty();
  }

  /** Leaves them in log files that a start doesn't replay, and out of the caches. */
  private void putEarlyValues() {
    putMany(EARLY, EARLY_KEYS, VALUE_BYTES);
    putMany("late", EARLY_KEYS, VALUE_BYTES);
    pass(1000);
    for (int i = 0; i < EARLY_KEYS; i++) {
      readOn(a, EARLY + i, value -> earlyStarts.add(new String(value, 0, 8, ISO_8859_1)));
    }
    pass(100);
  }

  private List<String> filesWithEarlyValues(SimNode node) {
    Map<String, byte[]> files = dataOf(node).snapshot().files();
    List<String> names = new ArrayList<>();
    files.forEach(
        (name, bytes) -> {
          if (earlyStarts.stream().anyMatch(new String(bytes, ISO_8859_1)::contains)) {
            // It may be a recycled file, whose loss would show in another way.
            Map<String, byte[]> others = new TreeMap<>(files);
            others.remove(name);
            if (DiskAudit.knowsEveryKey(cluster, new SimDisk.Snapshot(others))) {
              names.add(name);
            }
          }
        });
    assertThat(names).isNotEmpty();
    return names;
  }

  private void restartWithoutEarlyValues(SimNode node) {
    node.crash();
    filesWithEarlyValues(node).forEach(dataOf(node)::remove);
    node.start();
  }

  private void readOn(SimNode node, String key, Consumer<byte[]> done) {
    node.storeOf(0).readValue(0, entryOn(node, key).key(), Work.SCRUB, Long.MAX_VALUE, done);
  }

  private SimNode addSpare() {
    SimNode spare = cluster.addNode();
    await(spare::hasStarted);
    awaitStatus(ClusterStatus::balanced);
    return spare;
  }

  /** Asks without a pause, so that even a brief false verdict shows. */
  private void awaitTrueHealth(SimNode node) {
    for (int polls = 0; !status().healthy(); polls++) {
      assertThat(polls).as("never healthy").isLessThan(10_000);
    }
    DiskAudit.requireIntact(cluster, node);
  }

  private List<String> problems() {
    return status().problems().stream().map(Problem::what).toList();
  }
}
