package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation.Result;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What a scan says of a key, no later read goes back on (R3). */
class ScanScenariosTest extends Scene {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  @Scenario
  void aKeyThatAScanLeftOutAsExpiredStaysGoneWhenTheClocksGoBack() {
    saved(client.put(KEY, 20, new Expiry.After(DAY_MILLIS / 2), PATIENT, NOTHING));
    // The scan comes right after the expiry, so that it is ahead of the sweep.
    cluster.members().forEach(node -> node.setClockErrorMillis(DAY_MILLIS / 2 - 1000));
    long dueMillis = entryOn(a, KEY).expiresAtMillis() - (DAY_MILLIS / 2 - 1000);
    pass((int) (dueMillis - cluster.world().wallMillis()) + 3);
    Set<String> listed = awaitKeys(scan(client));
    cluster.members().forEach(SimNode::cutPower);
    cluster.members().forEach(node -> node.setClockErrorMillis(0));
    cluster.members().forEach(SimNode::start);
    awaitWhole(a, b, c);

    assertThat(listed).isEmpty();
    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void aKeyThatWasRenewedInTimeIsListed() {
    stopRepair();
    SimClient scanner = scannerWithout(c);
    putMissing(a, new Expiry.After(200));
    Gate late = stop(Request.Scan.class).to(b);
    var scan = scan(scanner);
    late.awaitCatch();
    pass(10);
    putMissing(b, Expiry.NEVER);
    pass(250);
    late.deliver();

    assertThat(awaitKeys(scan)).containsExactly(KEY);
  }

  @Scenario
  void aDeleteThatOnlyOneReplicaHasIsWrittenBackBeforeAScanShowsIt() {
    stopRepair();
    putMissing(b, KEY);
    Gate onlyA = stop(Request.Write.class).to(b, c);
    var delete = finish(client.delete(KEY, Duration.ofMillis(120), NOTHING));
    onlyA.lift();
    assertThat(delete.result()).isEqualTo(Result.UNCERTAIN);

    assertThat(awaitKeys(scan(scannerWithout(c)))).isEmpty();
    assertThat(read(b, c, KEY)).isNull();
  }

  @Scenario
  void aValueThatOnlyOneReplicaHasIsWrittenBackBeforeAScanShowsIt() {
    stopRepair();
    put(KEY);
    Gate notB = stop(Request.Write.class).to(b);
    delete(KEY);
    notB.lift();
    String value = putOnlyOn(a, KEY);

    assertThat(awaitKeys(scan(scannerWithout(c)))).containsExactly(KEY);
    assertThat(read(b, c, KEY)).isEqualTo(value);
  }

  private void putMissing(SimNode missed, Expiry expiry) {
    Gate gate = stop(Request.Write.class).to(missed);
    saved(client.put(KEY, 20, expiry, PATIENT, NOTHING));
    gate.lift();
  }

  private SimClient scannerWithout(SimNode unreached) {
    SimClient scanner = newClient();
    stop(Request.class).from(scanner).to(unreached);
    return scanner;
  }

  private CompletableFuture<Set<String>> scan(SimClient scanner) {
    var keys = new CompletableFuture<Set<String>>();
    scanner.scan(10, PATIENT, keys::complete);
    return keys;
  }

  private Set<String> awaitKeys(CompletableFuture<Set<String>> scan) {
    await(scan::isDone);
    return scan.join();
  }
}
