package io.steadytail.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.collection.Verb;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SharedReadsTest {
  private final SimWorld world = new SimWorld(1);
  private final List<Outcome<Found>> started = new ArrayList<>();
  private final Map<String, String> heard = new TreeMap<>();
  private final SharedReads reads =
      new SharedReads(
          world.newLoop(),
          true,
          (key, query, callers, deadline, outcome) -> started.add(outcome),
          () -> {});

  @BeforeEach
  void makeTheKeyHot() {
    for (int i = 0; i < SharedReads.MOST_AT_ONCE; i++) {
      read("early" + i, 100);
      world.runFor(Duration.ZERO);
    }
  }

  @Test
  void waitingCallersShareOnlyAReadThatStartsAfterThem() {
    read("a", 100);
    read("b", 100);
    assertThat(started).hasSize(SharedReads.MOST_AT_ONCE);

    started.getFirst().succeeded(found(1));
    read("c", 100);
    started.getLast().succeeded(found(2));
    world.runFor(Duration.ofMillis(1));

    assertThat(heard).isEqualTo(Map.of("early0", "1", "a", "2", "b", "2"));
  }

  @Test
  void withRoomForAnotherReadCallersShareItAndWaitForNoReply() {
    started.get(0).succeeded(found(1));
    started.get(1).succeeded(found(1));

    read("a", 100);
    read("b", 100);
    world.runFor(Duration.ofMillis(1));
    assertThat(started).hasSize(SharedReads.MOST_AT_ONCE + 1);
    started.getLast().succeeded(found(2));
    world.runFor(Duration.ofMillis(1));

    assertThat(heard).containsEntry("a", "2").containsEntry("b", "2");
  }

  @Test
  void callersWithQueriesShareAValue() {
    query("a");
    query("b");

    started.getFirst().succeeded(found(1));
    started.getLast().succeeded(found(2));
    world.runFor(Duration.ofMillis(1));

    assertThat(heard).containsEntry("a", "2").containsEntry("b", "2");
  }

  @Test
  void aCallerWhoIsGivenTheAnswersToAnothersQueryAsksAgain() {
    query("a");
    query("b");

    started.getFirst().succeeded(found(1));
    started.getLast().succeeded(new Found(new byte[] {2}, 1, 0, -1, ValueType.REPLY));
    world.runFor(Duration.ofMillis(1));
    started.getLast().succeeded(new Found(new byte[] {3}, 1, 0, -1, ValueType.REPLY));

    assertThat(heard).containsEntry("a", "3").containsEntry("b", "2");
  }

  @Test
  void aCallerWhoSharesAReadOfACollectionThatNoMessageCanHoldAsksAgain() {
    query("a");
    read("b", 100);

    started.getFirst().succeeded(found(1));
    started.getLast().succeeded(new Found(new byte[] {2}, 1, 0, -1, ValueType.PAGED_HASH));
    world.runFor(Duration.ofMillis(1));

    assertThat(heard).doesNotContainKey("a");
    started.getLast().succeeded(new Found(new byte[] {3}, 1, 0, -1, ValueType.REPLY));
    assertThat(heard).containsEntry("a", "3").containsEntry("b", "2");
  }

  @Test
  void callerInMoreOfAHurryDoesNotWait() {
    read("a", 10);

    assertThat(started).hasSize(SharedReads.MOST_AT_ONCE + 1);
  }

  @Test
  void aHurriedReadThatHasEndedMakesNobodyWait() {
    read("a", 10);
    started.getLast().failed(Failure.REFUSED, "late");
    read("b", 10);

    assertThat(started).hasSize(SharedReads.MOST_AT_ONCE + 2);
  }

  @Test
  void eachSharerKeepsItsOwnDeadline() {
    read("a", 100);
    read("b", 500);
    started.getFirst().succeeded(found(1));
    world.runFor(Duration.ofMillis(99));
    assertThat(heard).doesNotContainKey("a");
    world.runFor(Duration.ofMillis(2));
    assertThat(heard.get("a")).contains("deadline passed");
    started.getLast().succeeded(found(2));
    world.runFor(Duration.ofMillis(1));

    assertThat(heard).containsEntry("b", "2");
    assertThat(heard.get("a")).contains("deadline passed");
  }

  @Test
  void callersWhoseDeadlinesPassOneByOneCauseNoFurtherReads() {
    for (int i = 0; i < 100; i++) {
      read("late" + i, 100 + i);
    }
    started.getFirst().succeeded(found(1));
    world.runFor(Duration.ofMillis(150));
    started.getLast().failed(Failure.REFUSED, "late");
    world.runFor(Duration.ofMillis(1));

    assertThat(started).hasSize(SharedReads.MOST_AT_ONCE + 1);
    assertThat(heard).hasSize(101).containsEntry("late99", "late");
  }

  private void query(String caller) {
    read(caller, List.of(new Command.Typed(Verb.HLEN, List.of(), 0)), 100);
  }

  private void read(String caller, long millis) {
    read(caller, List.of(), millis);
  }

  private void read(String caller, List<Command> query, long millis) {
    reads.read(
        new byte[] {7},
        query,
        world.nowNanos() + millis * 1_000_000,
        new Outcome<>() {
          @Override
          public void succeeded(Found found) {
            heard.put(caller, "" + found.value()[0]);
          }

          @Override
          public void failed(Failure failure, String reason) {
            heard.put(caller, reason);
          }
        });
  }

  private static Found found(int value) {
    return new Found(new byte[] {(byte) value}, 1, 0, -1);
  }
}
