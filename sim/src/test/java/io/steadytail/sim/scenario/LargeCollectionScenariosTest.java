package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Watched;
import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.engine.Records;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Answers;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Command.Atomically.Mode;
import io.steadytail.protocol.change.Transactions;
import io.steadytail.protocol.collection.KeysVerb;
import io.steadytail.protocol.collection.Result;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.ChainMessage;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.Listings;
import io.steadytail.sim.cluster.Regions.App;
import io.steadytail.sim.cluster.SimCluster;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.cluster.SimScripts;
import io.steadytail.standby.Verification;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;

/** A hash that no message can hold is read and written in parts, and still as one value (P7). */
class LargeCollectionScenariosTest extends StandbyScene {
  private static final int FIELDS_AT_ONCE = 40;
  private static final int FIELDS = 7 * FIELDS_AT_ONCE;

  @BeforeEach
  void growAHashPastTheLimitOfAnArray() {
    inEast.timeout = Duration.ofSeconds(30);
    inWest.timeout = inEast.timeout;
    for (int from = 0; from < FIELDS; from += FIELDS_AT_ONCE) {
      String line =
          IntStream.range(from, from + FIELDS_AT_ONCE)
              .mapToObj(i -> " f" + i + " " + ("" + i % 10).repeat(4000))
              .collect(Collectors.joining("", "HSET", ""));
      assertThat(run(inEast, line)).isEqualTo(new Result.Int(FIELDS_AT_ONCE));
    }
  }

  @RepeatedTest(1)
  void aStandbyGetsItAndItsChangesAndCanGoOnWithIt() {
    markAndMirror();
    run(inEast, "HSET f1 changed");
    regions.awaitCaughtUp(west);

    Found copied = whole(inWest);
    assertThat(copied.valueBytes()).isGreaterThan(Limits.MAX_CHANGED_VALUE_BYTES);
    assertThat(copied.value()).isEqualTo(whole(inEast).value());
    assertThat(regions.start(east, west, (from, to) -> new Verification(from, to).run()).await())
        .isEqualTo(new Verification.Report(1, 0, 0, List.of(), true));

    swap(east, west).await();
    assertThat(run(inWest, "HSET new 1 f2 2")).isEqualTo(new Result.Int(1));
    assertThat(run(inWest, "HLEN")).isEqualTo(new Result.Int(FIELDS + 1));
  }

  @RepeatedTest(1)
  void anUploadThatOnlyOneReplicaTakesChangesNothingAndLeavesNoPage() {
    Found large = whole(inEast);
    done(inWest.put(KEY, 7));
    List<SimNode> others = west.members().subList(1, 3);
    Gate parts = stop(west, Request.Stage.class).to(others.toArray());

    assertThatThrownBy(() -> done(inWest.copy(KEY, large))).hasMessageContaining("REFUSED");

    parts.lift();
    assertThat(done(inWest.get(KEY))).isEqualTo(7);
    regions.world.await(() -> west.members().stream().allMatch(node -> pagesOn(node) == 0));
  }

  @RepeatedTest(1)
  void aReplicaThatMissedAnUploadCopiesItAndThenTakesPatches() {
    Found large = whole(inEast);
    SimNode missed = west.members().getFirst();
    stop(west, Request.Stage.class).to(missed);
    done(inWest.copy(KEY, large));
    west.members().getLast().pause();

    assertThat(run(inWest, "HDEL f3 f4")).isEqualTo(new Result.Int(2));

    assertThat(Listings.typed("HLEN").lookAt(whole(inWest).content()))
        .isEqualTo(new Result.Int(FIELDS - 2));
  }

  @RepeatedTest(2)
  void aDownloadGivesNoVersionThatOnlyOneReplicaHolds() {
    Gate parts = stop(east, Request.ReadPart.class);
    var download = inEast.watch(KEY);
    parts.awaitCatch();
    Gate spreading = holdAChangeOnOneReplica(east);
    SimNode holder =
        east.members().stream()
            .max(Comparator.comparing(LargeCollectionScenariosTest::versionOn))
            .orElseThrow();
    Gate adoptions = stop(east, PeerMessage.ToChain.class);
    Gate writeBacks = stop(east, Request.Settle.class);
    Gate votes = stop(east, Reply.Held.class).from(holder);
    stop(east, Request.ReadPart.class)
        .to(east.members().stream().filter(node -> !node.equals(holder)).toArray());
    parts.deliver();

    regions.world.runFor(Duration.ofSeconds(15));

    assertThat(download).isNotDone();
    List.of(spreading, adoptions, writeBacks, votes).forEach(Gate::deliver);
    Watched read = done(download);
    assertThat(Listings.typed("HEXISTS late").lookAt(read.found().content()))
        .isEqualTo(new Result.Int(1));
  }

  @RepeatedTest(1)
  void whatNeedsAllOfItAtOnceIsRefusedAndTheRestIsServed() {
    Answer script =
        done(inEast.change(KEY, SimScripts.of(List.of(Listings.typed("HLEN"))))).getFirst();

    assertThat(script.status()).isEqualTo(Answer.Status.STOPPED);
    assertThat(run(inEast, "HSTRLEN f7")).isEqualTo(new Result.Int(4000));
    assertThat(((Result.Many) run(inEast, "HKEYS")).items()).hasSize(FIELDS);
    assertThat(whole(inEast).type()).isEqualTo(ValueType.HASH);
  }

  private Gate holdAChangeOnOneReplica(SimCluster cluster) {
    regions.world.await(() -> !hasOneHolder(cluster)); // One may still lack the last change.
    Gate gate =
        new Gate(
            cluster,
            Gate.body(Body.ListChanges.class)
                .or(
                    message ->
                        message instanceof PeerMessage.ToChain call
                            && call.message() instanceof ChainMessage.Decided));
    var _ = inEast.change(KEY, Listings.typed("HSET late 1"));
    regions.world.await(() -> gate.catches() > 0 && hasOneHolder(cluster));
    return gate;
  }

  @RepeatedTest(1)
  void aTransactionOfSeveralKeysCanOnlyDeleteIt() {
    List<byte[]> keys = List.of(KEY.getBytes(UTF_8), ("{" + KEY + "}other").getBytes(UTF_8));
    for (Mode mode : List.of(Mode.READ, Mode.AS_IN_REDIS)) {
      var terms = new Command.Atomically(mode, Answers.MAX_BYTES);
      var other = new Command.On(List.of(keys.getLast()));
      Command size = Listings.typed("HLEN");
      assertThat(Transactions.isOverLimit(done(inEast.change(KEY, terms, size, other, size))))
          .isTrue();
    }

    var terms = new Command.Atomically(Mode.AS_IN_REDIS, Answers.MAX_BYTES);
    var delete = new Command.Across(KeysVerb.DEL, List.of());
    assertThat(done(inEast.change(KEY, terms, new Command.On(keys), delete)).getLast().result())
        .isEqualTo(new Result.Int(1));
  }

  private static boolean hasOneHolder(SimCluster cluster) {
    return cluster.members().stream()
            .map(LargeCollectionScenariosTest::versionOn)
            .distinct()
            .count()
        > 1;
  }

  private static Version versionOn(SimNode node) {
    return node.storeOf(0).get(0, KEY.getBytes(UTF_8)).version();
  }

  private Result run(App app, String line) {
    return done(app.change(KEY, Listings.typed(line))).getFirst().result();
  }

  private Found whole(App app) {
    return done(app.watch(KEY)).found();
  }

  private static long pagesOn(SimNode node) {
    var size = node.storeOf(0).size(Records.pagesOf(0));
    return size.values() + size.tombstones();
  }
}
