package io.steadytail.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Operations.Found;
import io.steadytail.protocol.map.Member;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key that is read from another replica than before finds a cold cache. */
class AffinityTest {
  private final Rig rig = new Rig(CoordinatorSettings.defaults());

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void keysStayWhereTheyAreReadWhenADeadMemberIsRemoved(int dead) {
    rig.kill(dead);
    List<Integer> before = readers();
    rig.members.put(dead, rig.members.get(dead).withStatus(Member.Status.REMOVED));
    rig.place(Rig.FIRST.copying(dead, 4));

    assertThat(readers()).isEqualTo(before);
  }

  private List<Integer> readers() {
    return IntStream.range(0, 40).mapToObj(key -> readerOf(Rig.bytes("key" + key))).toList();
  }

  private int readerOf(byte[] key) {
    rig.voters().forEach(node -> node.heard.clear());
    var heard = rig.new Heard<Found>();
    rig.coordinator.read(key, true, rig.deadline(), heard);
    rig.world.runFor(Duration.ofMillis(5));
    return IntStream.rangeClosed(1, 3)
        .filter(node -> rig.node(node).valueRequests() > 0)
        .findFirst()
        .orElseThrow();
  }
}
