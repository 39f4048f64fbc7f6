package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Transactions;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.cluster.SimTransaction;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Result;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** A read of several keys, one of which changes while it reads them (S7). */
class OneMomentScenariosTest extends TransactionScene {
  private static final String Z = "{" + KEY + "}z";

  @Scenario
  void aReadOfTwoKeysSeesOneMoment() {
    List<Operation> reads = readBesideATransaction(X, Y);

    assertThat(reads).map(read -> saved(read).value()).doesNotContain(oldX, oldY);
  }

  @Scenario
  void aSealedPairShowsOneMomentToo() {
    c.crash();
    awaitSeal(a, b);

    aReadOfTwoKeysSeesOneMoment();
  }

  @Scenario
  void aReadThroughTheHomeGivesNoKeyANewVersion() {
    String expired = "{" + KEY + "}expired";
    saved(client.put(expired, 20, new Expiry.After(100), PATIENT, NOTHING));
    Version last = entryOn(a, expired).version().expired();
    pass(500);
    AtomicInteger offers = count(OFFER, a, b);
    stop(OFFER).to(c);

    readBesideATransaction(X, Y, Z, expired).forEach(this::saved);
    pass(20);

    assertThat(offers).as("the transaction's and the read's").hasValueGreaterThan(1);
    for (SimNode node : List.of(a, b, c)) {
      assertThat(entryOn(node, Z)).isNull();
      assertThat(entryOn(node, expired))
          .matches(held -> held == null || held.version().equals(last));
    }
  }

  @Scenario
  void aHomeAcknowledgesNoWriteOfAKeyThatItsUndecidedReadFoundAbsent() {
    stopRepair();
    stop(OFFER).to(c);
    Gate request =
        stop(
            sent ->
                sent instanceof Request.Change change && Transactions.onlyReads(change.commands()));
    List<Operation> reads = readBesideATransaction(X, Y, Z);
    request.awaitCatch();
    Gate offer = stop(OFFER).from(a).to(b);
    request.to(b, c);
    offer.awaitCatch();

    Operation put = finish(putPassing(b, Z, Duration.ofMillis(20)));

    assertThat(put.result()).isEqualTo(Result.UNCERTAIN);
    offer.deliver();
    reads.forEach(this::saved);
  }

  /** The read of Y is held up until the transaction has ended. */
  private List<Operation> readBesideATransaction(String... keys) {
    SimClient reader = newClient();
    Gate late =
        stop(sent -> sent instanceof Request.Read read && new String(read.key(), UTF_8).equals(Y))
            .from(reader);
    SimTransaction read = reader.transaction();
    List.of(keys).forEach(key -> read.on(key, List.of()));
    List<Operation> reads = read.send(PATIENT, NOTHING);
    late.awaitCatch();
    pass(5);
    saved(appendToBoth());
    late.deliver();
    return reads;
  }
}
