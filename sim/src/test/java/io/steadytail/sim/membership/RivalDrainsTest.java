package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.admin.AdminClient;
import io.steadytail.cluster.admin.DrainSteps;
import io.steadytail.cluster.wire.Control;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Drains of nodes that hold the same data take turns. */
class RivalDrainsTest {
  private final Datacentre centre =
      Datacentre.of(1, 3, ClusterSettings.defaults().withPartitions(4));

  /** In the order in which their drains go. */
  private final List<Machine> nodes =
      centre.machines.stream().sorted(Comparator.comparingInt(each -> each.node.id())).toList();

  @Test
  void drainsThatBeginTogetherAreClearedOneByOne() {
    nodes.forEach(this::begin);
    List<Machine> waiting = new ArrayList<>(nodes);
    while (!waiting.isEmpty()) {
      List<CompletableFuture<List<String>>> tries =
          waiting.stream().map(this::startToClear).toList();
      centre.world.await(() -> tries.stream().allMatch(CompletableFuture::isDone));
      assertThat(tries.getFirst().join()).isEmpty();
      assertThat(tries.stream().skip(1)).allMatch(other -> !other.join().isEmpty());

      Machine cleared = waiting.removeFirst();
      cleared.kill();
      cleared.start();
      centre.awaitHealthy();
    }
  }

  @Test
  void aDrainThatIsOvertakenBetweenItsCheckAndItsClaimGivesWay() {
    Machine slow = nodes.getLast();
    Machine quick = nodes.getFirst();
    List<Runnable> held = new ArrayList<>();
    centre.network.addFilter(
        (_, _, message, release) ->
            !(message instanceof Control.Drain drain && !drain.waits() && held.isEmpty())
                || !held.add(release));
    begin(slow);
    CompletableFuture<List<String>> overtaken = startToClear(slow);
    centre.world.await(() -> !held.isEmpty());
    begin(quick);
    assertThat(clear(quick)).isEmpty();

    held.getFirst().run();

    assertThat(finish(overtaken)).singleElement().asString().contains("is being drained");
    assertThat(clear(quick)).as("once the other has withdrawn its claim").isEmpty();
  }

  @Test
  void aNodeThatWasClearedStaysSoThoughItsDrainIsRepeated() {
    Machine cleared = nodes.getLast();
    begin(cleared);
    assertThat(clear(cleared)).isEmpty();
    begin(nodes.getFirst());

    begin(cleared);
    assertThat(finish(stepsOf(cleared).check())).isEmpty();

    assertThat(clear(nodes.getFirst())).singleElement().asString().contains("is being drained");
    assertThat(clear(cleared)).isEmpty();
  }

  @Test
  void aDrainByThePreviousReleaseCountsAsCleared() {
    centre.tellAll(new Control.Drain(true, false, null, null));
    centre.runFor(1);
    begin(nodes.getFirst());
    assertThat(clear(nodes.getFirst())).hasSize(2);
  }

  private void begin(Machine node) {
    assertThat(finish(stepsOf(node).begin())).isTrue();
  }

  private List<String> clear(Machine node) {
    return finish(startToClear(node));
  }

  private CompletableFuture<List<String>> startToClear(Machine node) {
    return stepsOf(node).clear();
  }

  private DrainSteps stepsOf(Machine node) {
    List<AdminClient> made = new ArrayList<>();
    centre.begin(admin -> CompletableFuture.completedFuture(made.add(admin)));
    return made.getFirst().drain(node.name);
  }

  private <T> T finish(CompletableFuture<T> step) {
    centre.world.await(step::isDone);
    return step.join();
  }
}
