package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.change.Command;
import io.steadytail.replica.HotKeys.HotKey;
import io.steadytail.replica.Shard;
import io.steadytail.sim.cluster.SimNode;
import java.util.ArrayList;
import java.util.List;

class HotKeyStatusTest extends StandbyScene {
  /** An increment goes to its proposer without a read. */
  @Scenario
  void aKeyThatGetsOnlyConditionalWritesIsNamed() {
    for (int i = 0; i < 500; i++) {
      done(inEast.change(KEY, new Command.Add(1)));
    }

    List<HotKey> named = new ArrayList<>();
    for (SimNode node : east.members()) {
      node.tellReplicas(replicas -> named.addAll(((Shard) replicas).hotKeys()));
    }
    pass(1);

    assertThat(named).extracting(hot -> new String(hot.key(), UTF_8)).containsOnly(KEY);
  }
}
