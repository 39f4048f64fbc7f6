package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.engine.Digest;
import io.steadytail.engine.KeyOrder;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.peer.Body;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/** Copies that are nearly equal get cursors into each other by comparing digests. */
class ComparisonScenariosTest extends Scene {
  private static final int KEYS = 64;

  private final List<String> inKeyOrder =
      IntStream.range(0, KEYS)
          .mapToObj(i -> "key" + i)
          .sorted(Comparator.comparingLong(k -> KeyOrder.place(KeyOrder.hash(k.getBytes(UTF_8)))))
          .toList();

  @Scenario
  void aRebuildListsEachKeyAboutOnce() {
    fill();
    long before = listedByPeers();

    rebuildSlowly();
    awaitWhole(c);
    pass(1000);

    assertThat(c.count(Event.REPAIR_KEYS_LISTED)).isLessThan(KEYS * 3 / 2);
    assertThat(listedByPeers() - before).isLessThan(KEYS / 2);
  }

  @Scenario
  void aWriteToARangeThatWasComparedIsStillPulled() {
    fill();
    Gate laterRanges = stopRanges(from -> from > 0);
    rebuildSlowly();
    laterRanges.awaitCatch();

    assertPullsFromTheNewCopy(inKeyOrder.getFirst(), laterRanges);
  }

  @Scenario
  void aComparisonThatBreaksOffMovesNoCursor() {
    fill();
    Gate firstRange = stopRanges(from -> from == 0);
    rebuildSlowly();
    firstRange.awaitCatch();
    stopRanges(from -> from > 0);

    assertPullsFromTheNewCopy(inKeyOrder.getLast(), firstRange);
  }

  @Scenario
  void aBadDiskIsPulledFromOnceTheThirdIsAway() {
    fill();
    Gate fetches = stop(Gate.body(Body.Fetch.class)).from(c);
    wipe(c);
    fetches.awaitCatch();
    pass(150);

    b.crash();

    stop(Gate.exchange(call -> call.body() instanceof Body.ListChanges && call.standing().whole()))
        .from(a)
        .to(c)
        .awaitCatch();
  }

  private void assertPullsFromTheNewCopy(String key, Gate held) {
    stop(Gate.body(Body.ListChanges.class)).from(a).to(b);
    pass(5);
    String value = putMissing(a, key);
    held.deliver();
    await(() -> value.equals(valueOn(a, key)));
  }

  /** As a real one does, it outlasts a round of repair. */
  private void rebuildSlowly() {
    Gate fetches = stop(Gate.body(Body.Fetch.class)).from(c);
    wipe(c);
    fetches.awaitCatch();
    pass(150);
    fetches.deliver();
  }

  private void fill() {
    putMany("key", KEYS, 20);
    pass(300);
  }

  private Gate stopRanges(LongPredicate fromPlace) {
    return stop(Gate.exchange(
            call ->
                call.body() instanceof Body.ListChanges list
                    && list.held() instanceof Digest(_, _, Digest.Range(long from, _))
                    && fromPlace.test(from)))
        .from(a)
        .to(c);
  }

  private long listedByPeers() {
    return a.count(Event.REPAIR_KEYS_LISTED) + b.count(Event.REPAIR_KEYS_LISTED);
  }
}
