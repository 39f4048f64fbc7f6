package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Result;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * A pull ends although writes come faster than its pages, and has then missed nothing. Here B seals
 * with A, and lacks writes that only A and the dead C had.
 */
class FinishLineScenariosTest extends Scene {
  /** More than the largest page holds. */
  private static final int WRITES_PER_PAGE = 40;

  private static final int MISSED = 80;
  private static final int MOST_PAGES = 12;
  private static final Duration BRIEF = Duration.ofMillis(120);

  private final Queue<Runnable> calls = new ArrayDeque<>();
  private boolean holdsCalls = true;
  private int fresh;

  @Scenario
  void aSealEndsThoughEachPageIsFollowedByMoreWritesThanItHolds() {
    missWritesAndLoseC();

    turnPagesUntilSealed();

    assertHoldsEveryMissedKey();
  }

  @Scenario
  void aKeyThatIsOverwrittenBeforeItsPageIsStillPulled() {
    missWritesAndLoseC();
    turnPage();
    // Only now, so that these new versions lie far past the finish line.
    putAll("filler", 3 * WRITES_PER_PAGE);
    overwriteOnlyOnA();

    turnPagesUntilSealed();

    assertHoldsEveryMissedKey();
  }

  private void missWritesAndLoseC() {
    pass(500);
    Gate repair = stopRepair();
    Gate missed = stop(Request.Write.class).to(b);
    putAll("missed", MISSED);
    missed.lift();
    c.crash();
    cluster
        .network()
        .addFilter(
            (from, _, message, release) ->
                !(holdsCalls
                    && from.host().equals(b.toString())
                    && message instanceof Exchange call
                    && call.body() instanceof Body.ListChanges
                    && calls.add(release)));
    repair.lift();
    await(a::isSealed);
    // By now B's calls from before the new fence have failed.
    calls.clear();
    await(() -> !calls.isEmpty());
  }

  private void turnPage() {
    await(() -> !calls.isEmpty() || b.isSealed());
    List<Runnable> held = new ArrayList<>(calls);
    calls.clear();
    held.forEach(Runnable::run);
    await(() -> !calls.isEmpty() || b.isSealed());
    putAll("fresh" + fresh++ + "-", WRITES_PER_PAGE);
  }

  private void turnPagesUntilSealed() {
    for (int pages = 0; !b.isSealed(); pages++) {
      assertThat(pages).as("pages").isLessThan(MOST_PAGES);
      turnPage();
    }
  }

  private void overwriteOnlyOnA() {
    Gate lost = stop(Request.Write.class).to(b);
    List<Operation> puts =
        IntStream.range(0, MISSED)
            .mapToObj(i -> client.put("missed" + i, 20, Expiry.NEVER, BRIEF, NOTHING))
            .toList();
    await(() -> puts.stream().allMatch(Operation::hasEnded));
    lost.lift();
    assertThat(puts).allMatch(put -> put.value().equals(valueOn(a, put.key())));
  }

  private void putAll(String prefix, int keys) {
    List<Operation> puts =
        IntStream.range(0, keys).mapToObj(i -> startPut(client, prefix + i)).toList();
    await(() -> puts.stream().allMatch(Operation::hasEnded));
    assertThat(puts).allMatch(put -> put.result() == Result.OK);
  }

  private void assertHoldsEveryMissedKey() {
    assertThat(IntStream.range(0, MISSED)).allMatch(i -> entryOn(b, "missed" + i) != null);
    holdsCalls = false;
    c.start();
  }
}
