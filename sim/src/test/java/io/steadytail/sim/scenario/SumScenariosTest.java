package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.LsmStore;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage.AskSums;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import io.steadytail.replica.peer.PeerMessage.Sums;
import io.steadytail.sim.cluster.SimNode;
import java.util.ArrayList;
import java.util.List;

/**
 * Equal sums may put a pull off, and nothing rests on them (R7). Sums leave the keys out, so here a
 * decoy key with another's version makes different copies seem the same.
 */
class SumScenariosTest extends Scene {
  private static final String DECOY = "decoy";

  @Scenario
  void aWriteThatTheSumsHideIsStillRepaired() {
    pass(500);
    Gate repair = stopListings();
    String hidden = putMissing(c, KEY);
    long written = a.storeOf(0).replication().head().sequence();
    plantDecoy(c, entryOn(a, KEY).version());
    pass(5000);
    List<Sums> toC = watch(Sums.class, a, c);
    List<Sums> toA = watch(Sums.class, c, a);
    await(() -> toC.size() >= 4 && toA.size() >= 4);
    List<Exchange> calls = watch(Exchange.class, c, a);
    await(() -> !calls.isEmpty());

    assertThat(toC.getLast().sums()).isEqualTo(toA.getLast().sums()).doesNotContain(Sums.NONE);
    assertThat(calls)
        .extracting(call -> call.standing().cursor().position().sequence())
        .allMatch(cursor -> cursor < written, "is short of the hidden write");
    repair.lift();
    pass(2000);
    assertThat(valueOn(c, KEY)).isEqualTo(hidden);
    put(DECOY);
  }

  @Scenario
  void aDeleteThatTheSumsHideIsNotPurgedUntilItIsPulled() {
    put(KEY);
    pass(500);
    Gate repair = stopListings();
    Gate missed = stop(Request.Write.class).to(c);
    delete(KEY);
    missed.lift();
    plantDecoy(a, entryOn(c, KEY).version());
    plantDecoy(b, entryOn(c, KEY).version());
    plantDecoy(c, entryOn(a, KEY).version());
    pass(100);
    List<AskSums> questions = watch(AskSums.class, a, c);
    pass(5000);

    assertThat(questions).as("a replica that awaits a purge goes by pulls alone").isEmpty();
    assertThat(List.of(a, b)).allMatch(node -> entryOn(node, KEY).isTombstone());
    put(DECOY);
    repair.lift();
    awaitPurge(KEY);
    assertEveryPairReads(KEY, null);
  }

  /** The requests still pass, since sums also cover the news that they carry. */
  private Gate stopListings() {
    Gate gate = stop(Gate.body(Body.Listing.class));
    pass(10);
    return gate;
  }

  private void plantDecoy(SimNode node, Version version) {
    Item decoy = new Item(DECOY.getBytes(ISO_8859_1), version, Item.NEVER, new byte[1]);
    ((LsmStore) node.storeOf(0)).put(0, decoy, Work.FOREGROUND);
    await(() -> entryOn(node, DECOY) != null);
  }

  private <T extends Message> List<T> watch(Class<T> kind, SimNode sender, SimNode receiver) {
    List<T> seen = new ArrayList<>();
    cluster
        .network()
        .addFilter(
            (from, to, message, _) -> {
              if (kind.isInstance(message)
                  && from.host().equals(sender.toString())
                  && to.host().equals(receiver.toString())) {
                seen.add(kind.cast(message));
              }
              return true;
            });
    return seen;
  }
}
