package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.sim.cluster.SimNode;
import java.util.List;

/** What an unfinished round proposes is one of the copies that an accepted loss leaves. */
class OpenRoundAtLossScenariosTest extends RoundScene {
  @Scenario
  void itMayReturnIfTheDeleteThatFollowedIsOnNoDisk() {
    List<Gate> gates = List.of(stopRepair(), stop(PROPOSAL).to(b), stop(COMMIT).to(c));
    append(a);
    c.crash();
    gates.forEach(Gate::lift);
    delete(KEY);
    List.of(a, b).forEach(SimNode::crash);
    List.of(a, b).forEach(this::wipeShards);

    cluster.finish(true);

    assertThat(cluster.history().hasExcused(KEY)).isTrue();
    assertThat(valueOn(a, KEY)).isNotNull();
  }
}
