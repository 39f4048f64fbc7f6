package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.Entry;
import io.steadytail.engine.WritableStore;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.ShardStatus.Behind;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Result;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Deletes must make room in a full index, though their tombstones need all three replicas. */
class FullIndexScenariosTest extends Scene {
  /** No replica holds this partition, so none spreads its keys. */
  private static final int UNMAPPED = 1;

  @Override
  Blueprint blueprint() {
    Blueprint usual = Blueprint.onePartition();
    EngineSettings engine = usual.engine();
    return new Blueprint(
        usual.nodes(),
        usual.maxShards(),
        usual.throughCodecs(),
        usual.cluster(),
        usual.replica(),
        engine.withMemory(engine.cacheBytes(), 32 << 10),
        usual.scheduler());
  }

  @Scenario
  void deletesMakeRoomForNewKeys() {
    deleteAllAndGoOn(fill());
  }

  @Scenario
  void aBurstOfNewKeysLeavesTheRoomForCopies() {
    List<SimClient> writers = IntStream.range(0, 6).mapToObj(_ -> newClient()).toList();
    writers.forEach(writer -> saved(startPut(writer, KEY)));
    List<String> keys = IntStream.range(0, 360).mapToObj(key -> "long".repeat(60) + key).toList();
    for (int i = 0; i < keys.size(); i++) {
      SimClient writer = writers.get(i % writers.size());
      writer.put(keys.get(i), 20, Expiry.NEVER, Duration.ofSeconds(1), NOTHING);
    }
    pass(2000);

    assertThat(cluster.members())
        .allMatch(
            node -> node.storeOf(0).replication().hasRoomForCopy(true), "has room for copies");
    List<String> held = keys.stream().filter(key -> entryOn(a, key) != null).toList();
    held.forEach(this::delete);
    held.forEach(this::awaitPurge);
    assertEveryPairReads("later", put("later"));
  }

  @Scenario
  void aReplicaThatWasAwayTakesAllThatTheOthersAdmitted() {
    c.crash();
    int keys = fill();
    c.start();
    awaitWhole(c);
    deleteAllAndGoOn(keys);
  }

  /** Only two well members leave out a third, and nothing is purged until they do (R12). */
  @Scenario
  void purgingGoesOnAfterTwoMembersWereStarvedInTurn() {
    useUpTheRoomForCopies(c);
    put("missed by C");
    awaitSeal(a, b);
    Gate copy = stop(BehindScene.valueOf("missed by B")).from(a);
    putOnlyOn(a, "missed by B");
    useUpTheRoomForCopies(b);
    restart(b);
    copy.lift();
    pass(2000);

    while (c.storeOf(0).indexShare() > 1.1) {
      c.storeOf(0).replication().purgeTombstones(UNMAPPED, Long.MAX_VALUE, 1);
      pass(20);
    }
    awaitWhole(c);
    assertThat(c.storeOf(0).indexShare()).as("still full for clients").isGreaterThan(1);
    delete("missed by B"); // B has no room for its tombstone either.
    pass(3000);
    Entry tombstone = entryOn(c, "missed by B");
    List.of(b, c).forEach(node -> node.storeOf(0).replication().drop(UNMAPPED));

    assertThat(tombstone).isNull();
  }

  @Scenario
  void deletingAnAbsentKeyIsRefusedUntilItsTombstoneHasRoom() {
    int keys = fill();
    assertRefused(finish(client.delete("absent", PATIENT, NOTHING)));
    deleteAllAndGoOn(keys);
    delete("absent");
  }

  @Scenario
  void aChangeOfANewKeyFailsAtOnceAndOneOfAHeldKeyGoesOn() {
    put(KEY);
    int keys = fill();
    List<Command> create = List.of(new Command.Append(client.newValue("new", 20)));
    Operation change = client.change("new", create, PATIENT, NOTHING);
    pass(1000);

    assertRefused(change);
    assertThat(change.toString()).contains("no memory");
    saved(
        client.change(
            KEY, List.of(new Command.Append(client.newValue(KEY, 20))), PATIENT, NOTHING));
    deleteAllAndGoOn(keys);
  }

  @InRounds
  @Scenario
  void aConditionalWriteFailsAtOnceWhileItsRecordHasNoRoom() {
    put(KEY);
    int keys = fill();
    List<Command> append = List.of(new Command.Append(client.newValue(KEY, 20)));
    Operation change = client.change(KEY, append, PATIENT, NOTHING);
    pass(1000);

    assertThat(change.toString()).contains("no memory");
    deleteAllAndGoOn(keys);
    saved(client.change(KEY, List.of(new Command.Delete(null, true)), PATIENT, NOTHING));
  }

  @Scenario
  void withANodeDownShortLivedKeysAreNeverRefused() {
    put(KEY);
    String kept = put("kept");
    c.crash();
    delete(KEY);
    for (int key = 0; key < 1500; key++) {
      saved(client.put("key" + key, 20, new Expiry.After(20), PATIENT, NOTHING));
    }
    assertThat(entryOn(a, KEY)).isNull();
    c.start();

    assertEveryPairReads(KEY, null);
    assertEveryPairReads("kept", kept);
  }

  @Scenario
  void anEmptiedDiskThatPassesOnThePairsEraDoesNotMakeTheThirdClean() {
    put(KEY);
    String kept = put("kept");
    Predicate<Message> withoutA = Gate.exchange(call -> call.standing().fence().out() == a.id());

    // C leaves A out, and is cut off before B hears of it. A and B then leave C out.
    Gate unheard = stop(withoutA);
    Gate unagreed =
        stop(m -> m instanceof PeerMessage.Pong pong && !pong.silentNodes().isEmpty()).to(b);
    a.pause();
    unheard.from(c).awaitCatch();
    Gate aFromC = separate(a, c);
    Gate bFromC = separate(b, c);
    unheard.lift();
    unagreed.lift();
    a.resume();
    awaitSeal(a, b);

    // The pair readies a proof. The writes that will make A use it are slow to arrive.
    Gate missed = stop(Request.Write.class).to(c);
    delete(KEY);
    double purgesAt = blueprint().replica().pairPurgesAt();
    for (int key = 0; a.storeOf(0).indexShare() < purgesAt / 2; key++) {
      put("early" + key);
    }
    pass(3000);
    Gate aFromB = stop(PeerMessage.Exchange.class).from(a, b).to(a, b);
    pass(200);
    Gate slow = stop(Request.Write.class).to(a);
    // A new client keeps only 64 writes in progress, and fewer at nodes that may have a queue.
    List.of(a, b, c).forEach(node -> node.assumeNoQueue());
    List<SimClient> slowWriters = IntStream.range(0, 5).mapToObj(_ -> newClient()).toList();
    for (int key = 0; key < 250; key++) {
      startPut(slowWriters.get(key % 5), "late" + key);
      pass(12);
    }
    slowWriters.forEach(writer -> writer.loop().pause());

    // An emptied B takes its fence from C and its eras from A, and shows both to C.
    b.crash();
    dataOf(b).wipe();
    Gate fenced = stop(withoutA).from(b).to(c);
    bFromC.lift();
    b.start();
    fenced.awaitCatch().deliver();
    Gate passedOn =
        stop(withoutA.and(Gate.exchange(call -> call.standing().eras().admission() >= 2)))
            .from(b)
            .to(c);
    aFromB.from(b);
    passedOn.awaitCatch().deliver();
    pass(5);
    assertThat(c.isWhole()).isTrue();
    assertThat(entryOn(a, KEY)).isNotNull();

    Gate deaf = stop(PeerMessage.Exchange.class).to(c);
    slow.deliver();
    await(() -> entryOn(a, KEY) == null);
    assertThat(valueOn(c, KEY)).isNotNull();
    slowWriters.forEach(SimClient::crash);
    List.of(aFromB, aFromC, missed, deaf).forEach(Gate::lift);
    pass(2000);
    List<Stage> stages = b.behind().stream().map(Behind::stage).toList();
    cluster.operator().acceptLoss(List.of(b, c));

    assertEveryPairReads(KEY, null);
    assertEveryPairReads("kept", kept);
    assertThat(stages).as("B is empty and C missed a purge").contains(Stage.WAITING_FOR_OPERATOR);
  }

  /** The same keys can take more room on one replica than on another. */
  private void useUpTheRoomForCopies(SimNode node) {
    var store = (WritableStore) node.storeOf(0);
    for (int key = 0; store.replication().hasRoomForCopy(true); key++) {
      byte[] name = ByteBuffer.allocate(200).putInt(key).array();
      store.put(UNMAPPED, Item.tombstone(name, new Version(1, 1, 0)), Work.REPAIR);
      pass(5);
    }
  }

  /** Writes new keys, several at a time, until all of a burst are refused. */
  private int fill() {
    int burst = 8;
    for (int keys = burst; ; keys += burst) {
      var puts =
          IntStream.range(keys - burst, keys)
              .mapToObj(
                  key -> client.put("key" + key, 20, Expiry.NEVER, Duration.ofSeconds(1), NOTHING))
              .toList();
      if (puts.stream()
              .map(this::finish)
              .map(Operation::result)
              .filter(Result.REFUSED::equals)
              .count()
          == burst) {
        assertThat(keys).isGreaterThan(200);
        return keys;
      }
    }
  }

  private void deleteAllAndGoOn(int keys) {
    for (int key = 0; key < keys; key++) {
      if (entryOn(a, "key" + key) != null) {
        delete("key" + key);
      }
    }
    awaitPurge("key0");
    pass(1000);
    assertEveryPairReads(KEY, put(KEY));
  }
}
