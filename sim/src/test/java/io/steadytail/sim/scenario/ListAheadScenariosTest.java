package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.quorum.Reply.Held;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.Blueprint;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** A returning member lists what it missed before it opens its term (R3, R4, R5). */
class ListAheadScenariosTest extends Scene {
  private static final int MISSED_KEYS = 40;

  /** A call that a scenario holds up must not time out. */
  @Override
  Blueprint blueprint() {
    return retryingEverySecond();
  }

  @Scenario
  void onlyTheLastPageOfEachListingFollowsTheFence() {
    missManyWrites();
    var pagesUnderTheFence = new AtomicInteger();
    stop(
        Gate.exchange(
            call -> {
              if (call.body() instanceof Body.ListChanges list
                  && list.purpose() == Body.Purpose.VOTE
                  && call.standing().presence().fenced()) {
                pagesUnderTheFence.incrementAndGet();
              }
              return false;
            }));

    c.start();
    awaitWhole(c);

    assertThat(pagesUnderTheFence).as("one from each peer").hasValue(2);
  }

  @Scenario
  void aKeyThatWasListedBeforeTheFenceGetsNoVoteUntilItIsFetched() {
    put(KEY);
    c.crash();
    awaitSeal(a, b);
    String value = put(KEY);
    put("last");
    Gate values = stop(Gate.body(Body.Fetch.class)).from(c);

    c.start();
    assertNeedsNoOperator(c);

    assertThat(c.behind()).singleElement().matches(copy -> copy.missingKeys() == 2);
    values.lift();
    assertEveryPairReads(KEY, value);
  }

  @Scenario
  void aWriteBetweenTheListingAndTheFenceIsFoundToo() {
    missManyWrites();
    Gate fence = startCUpToItsFence();
    String value = putMissing(c, "missed0");
    String other = putMissing(c, KEY);
    Gate values = stop(Gate.body(Body.Fetch.class)).from(c);

    fence.deliver();
    assertNeedsNoOperator(c);

    assertThat(c.behind()).singleElement().matches(copy -> copy.missingKeys() == MISSED_KEYS + 1);
    values.lift();
    assertEveryPairReads("missed0", value);
    assertEveryPairReads(KEY, other);
  }

  @Scenario
  void eachOfThePairStillBoundsReadsWhileItLists() {
    String value = put(KEY);
    missManyWrites();
    // The pair hears of the reservation a little before its own pings are answered.
    Gate pongs = stop(PeerMessage.Pong.class).from(c);
    Gate calls = stop(PeerMessage.Exchange.class).from(c);
    c.start();
    pass(300);
    calls.lift();
    startCUpToItsListing();
    pass(30);
    pongs.lift();
    pass(2000);
    List<Held> votes = new ArrayList<>();
    stop(message -> message instanceof Held vote && !votes.add(vote));

    assertThat(read(a, b, KEY)).isEqualTo(value);

    assertThat(votes).hasSizeGreaterThanOrEqualTo(2).allMatch(Held::sealed);
  }

  @Scenario
  void oneOfThePairBoundsNoReadOnceTheTermIsOpen() {
    put(KEY);
    missManyWrites();
    c.start();
    awaitWhole(c);
    stopRepair();

    for (int i = 0; i < 10; i++) {
      String value = putMissing(b, KEY);
      assertThat(read(a, b, KEY)).isEqualTo(value);
    }
  }

  @Scenario
  void thePairSealsAgainIfItDiesWhileItLists() {
    missManyWrites();
    String value = put(KEY);
    Gate listings = startCUpToItsListing();
    c.crash();
    listings.lift();

    awaitSeal(a, b);
    wipeShards(a);

    assertThat(read(a, b, KEY)).isEqualTo(value);
  }

  @Scenario
  void aListingThatFailsDoesNotKeepTheMemberOut() {
    missManyWrites();
    Gate listings =
        stop(Gate.exchange(
                call ->
                    call.body() instanceof Body.ListChanges
                        && !call.standing().presence().fenced()))
            .from(c);

    c.start();
    listings.awaitCatch();

    awaitWhole(c);
  }

  private void missManyWrites() {
    c.crash();
    awaitSeal(a, b);
    putMany("missed", MISSED_KEYS, 20);
  }

  private Gate startCUpToItsListing() {
    Gate listings = stop(Gate.body(Body.ListChanges.class)).from(c);
    c.start();
    return listings.awaitCatch();
  }

  private Gate startCUpToItsFence() {
    Gate fence = stop(Gate.exchange(call -> call.standing().presence().fenced())).from(c);
    c.start();
    return fence.awaitCatch();
  }
}
