package io.steadytail.protocol.map;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class MapDeltaTest {
  @Test
  void aFollowerForgetsAMemberThatARebuiltMapLacks() {
    ClusterMap old = mapOf(3, 4);
    ClusterMap rebuilt = mapOf(Generation.after(2), 3);
    MapDelta delta = MapDelta.between(old, rebuilt);

    assertThat(delta.advances(old)).isTrue();
    assertThat(delta.applyTo(old)).isEqualTo(rebuilt);
  }

  private static ClusterMap mapOf(long version, int nodes) {
    SortedMap<Integer, Member> members = new TreeMap<>();
    for (int id = 1; id <= nodes; id++) {
      members.put(id, new Member(id, "n" + id, "z", "h" + id, 1, 1, Member.Status.ACTIVE));
    }
    return new ClusterMap(
        new UUID(1, 1), version, members, List.of(Placement.stable(1, List.of(1, 2, 3))));
  }
}
