package io.steadytail.cluster.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.join.PartedMaps.Side;
import io.steadytail.cluster.plan.FirstMap;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapDelta;
import io.steadytail.protocol.map.Member;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartedMapsTest {
  private static final long OWN_BRANCH_MILLIS = 100;

  private final ClusterMap first =
      FirstMap.of(
          new UUID(1, 2),
          IntStream.rangeClosed(1, 3)
              .mapToObj(id -> new Member(id, "n" + id, "z", "h", id, 1, Member.Status.ACTIVE))
              .toList(),
          4);

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a disk that has come back,            false,    , true,  200, true,  true",
    "most disks have come back,            true,  300, true,  200, true,  true",
    "it has served all along,              true,  150, true,  200, true,  false",
    "it has served all along and paused,   false, 150, true,  200, true,  false",
    "it serves and meets a lone disk,      true,  300, false, 200, false, false",
    "it serves and meets an earlier map,   true,  300, true,   50, false, false",
    "it restarts beside an earlier map,    false,    , true,   50, true,  false",
    "it restarts beside a lone disk,       false,    , false, 200, true,  false",
    "a map that serves removes nobody,     false,    , true,   50, false, true",
    "a later map removes nobody,           false,    , false, 200, false, true",
    "the same but it has only just served, false, 300, false, 200, false, false",
    "an earlier map that does not serve,   false,    , false,  50, false, false"
  })
  void aNodeGivesWayOnlyIfTheFactsAgree(
      String when,
      boolean serves,
      Long firstLeaseMillis,
      boolean otherServes,
      long otherBranchMillis,
      boolean otherRemoves,
      boolean givesWay) {
    List<Member> removed = List.of(first.member(3).withStatus(Member.Status.REMOVED));
    var maps =
        new PartedMaps(
            new Side(branch(OWN_BRANCH_MILLIS, List.of()), serves),
            new Side(branch(otherBranchMillis, otherRemoves ? removed : List.of()), otherServes),
            firstLeaseMillis == null ? PartedMaps.NEVER : firstLeaseMillis);

    assertThat(maps.givesWay()).as(when).isEqualTo(givesWay);
  }

  private ClusterMap branch(long wallMillis, List<Member> changes) {
    return MapDelta.next(first, changes, new TreeMap<>())
        .branching(wallMillis, wallMillis)
        .applyTo(first);
  }
}
