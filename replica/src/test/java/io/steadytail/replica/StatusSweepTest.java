package io.steadytail.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusSweepTest {
  @Test
  void aRemovedNodeHasNoWholeReplica() {
    var rig = new Rig();
    assertThat(rig.a.shard.status().whole()).isOne();

    rig.remove(rig.a);
    rig.idle();

    assertThat(rig.a.shard.status().whole()).isZero();
  }

  @Test
  void aGentleStatusTakesSeveralTurnsAndSaysTheSame() {
    var rig = new Rig(4 * StatusSweep.AT_ONCE);
    List<ShardStatus> heard = new ArrayList<>();
    rig.a.shard.statusGently(heard::add);
    assertThat(heard).isEmpty();

    rig.world.await(() -> !heard.isEmpty());
    assertThat(heard.getFirst().whole()).isEqualTo(4 * StatusSweep.AT_ONCE);
    assertThat(heard.getFirst())
        .usingRecursiveComparison()
        .ignoringFields("counters")
        .isEqualTo(rig.a.shard.status());
  }
}
