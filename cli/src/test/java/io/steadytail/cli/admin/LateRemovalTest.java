package io.steadytail.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.admin.AdminClient;
import io.steadytail.cluster.wire.Control;
import io.steadytail.protocol.map.Member;
import io.steadytail.testkit.SimNetwork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LateRemovalTest {
  private final SimulatedNodes cluster = new SimulatedNodes();

  @Test
  void aNodeThatReturnsWhileTheCommandRetriesIsNotGivenUp() {
    assertThat(removeANodeThatReturns()).isCompletedExceptionally();

    assertThat(cluster.status().nodes()).allMatch(node -> node.state() == Member.Status.ACTIVE);
  }

  @Test
  void theCommandThenSaysWhyTheNodeStays() {
    String reason = AdminClient.reason(removeANodeThatReturns().exceptionNow());

    assertThat(reason).contains("answers again", "three are needed");
  }

  @Test
  void orLetsItHandOverIfThreeStay() {
    cluster.add("d");
    cluster.runFor(120);

    assertThat(removeANodeThatReturns()).isCompleted();
  }

  private CompletableFuture<?> removeANodeThatReturns() {
    var follower = cluster.machines.get("a".equals(cluster.status().leader()) ? 1 : 0);
    SimNetwork.Filter losesOrders = (_, _, message, _) -> !(message instanceof Control.Remove);
    cluster.network.addFilter(losesOrders);
    follower.kill();
    var removal = cluster.admin().remove(List.of(follower.name));
    cluster.runFor(10);
    follower.start();
    cluster.runFor(30);
    assertThat(cluster.status().healthy()).isTrue();

    cluster.network.removeFilter(losesOrders);
    assertThat(cluster.world.runUntil(removal::isDone, Duration.ofMinutes(2))).isTrue();
    return removal;
  }
}
