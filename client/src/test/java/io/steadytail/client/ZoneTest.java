package io.steadytail.client;

import static io.steadytail.client.Rig.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Operations.Found;
import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.protocol.map.Member;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The client is in node 2's zone, and the other zones are 2 ms away. */
class ZoneTest {
  private static final int KEYS = 300;

  private final Rig rig = new Rig(CoordinatorSettings.defaults().withZone("b"));

  @BeforeEach
  void spreadOverZones() {
    zones("a", "b", "c");
    rig.network.addFilter(
        (_, to, _, release) -> {
          boolean far = to.host().equals(Rig.host(1)) || to.host().equals(Rig.host(3));
          if (far) {
            rig.world.schedule(2 * MILLI, release);
          }
          return !far;
        });
    for (int key = 0; key < KEYS; key++) {
      var item = new Item(key(key), new Version(1, 0, 0), Item.NEVER, new byte[1000]);
      rig.voters().forEach(node -> node.store(item));
    }
    valuesByNode();
  }

  @Test
  void onlyVersionsComeFromOtherZones() {
    assertThat(valuesByNode()).containsExactly(0L, (long) KEYS, 0L);
    assertThat(rig.node(1).heard.size() + rig.node(3).heard.size()).isBetween(KEYS, KEYS * 11 / 10);
  }

  @Test
  void aSlowReplicaInItsZoneIsPassedOver() {
    rig.node(2).nanosPerRequest = 30 * MILLI;
    valuesByNode();

    assertThat(valuesByNode().get(1)).isLessThan(KEYS / 10);
  }

  @Test
  void theOtherZonesShareTheReadsOfOneThatIsGone() {
    rig.kill(2);

    assertThat(valuesByNode()).filteredOn(values -> values > KEYS / 3).hasSize(2);
  }

  @Test
  void itFollowsANodeThatChangesItsZone() {
    zones("b", "a", "c");

    assertThat(valuesByNode().getFirst()).isGreaterThan(KEYS * 9 / 10);
  }

  private void zones(String... zones) {
    for (int id = 1; id <= zones.length; id++) {
      String host = Rig.host(id);
      rig.members.put(id, new Member(id, host, zones[id - 1], host, 1, 1, Member.Status.ACTIVE));
    }
    rig.place(Rig.FIRST);
  }

  /** Reads every key. */
  private List<Long> valuesByNode() {
    rig.voters().forEach(node -> node.heard.clear());
    for (int key = 0; key < KEYS; key++) {
      byte[] bytes = key(key);
      rig.<Found>run(heard -> rig.coordinator.read(bytes, true, rig.deadline(), heard)).success();
    }
    return rig.voters().stream().map(ScriptedReplica::valueRequests).toList();
  }

  private static byte[] key(int number) {
    return Rig.bytes("key" + number);
  }
}
