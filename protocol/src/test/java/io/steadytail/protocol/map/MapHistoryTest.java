package io.steadytail.protocol.map;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MapHistoryTest {
  private final MapHistory monday = new MapHistory(5, List.of());

  @Test
  void aMapThatMissedSomeBranchesIsSupersededByTheirLast() {
    MapHistory later = branch(branch(at(monday, 7), 1, 100), 2, 50);

    assertThat(later.supersedes(monday)).isTrue();
    assertThat(monday.supersedes(later)).isFalse();
  }

  @Test
  void aMapThatCountedOnPastABranchHasPartedFromItWhateverTheirVersions() {
    MapHistory restored = branch(monday, 1, 100);
    MapHistory givenUp = at(monday, 9);

    assertParted(givenUp, restored);
    assertParted(givenUp, at(restored, 9));
    assertParted(givenUp, at(restored, Generation.after(9)));
  }

  @Test
  void twoBranchesOfOneMapHavePartedThoughOneIsOfAHigherLineage() {
    assertParted(branch(at(monday, Generation.afterLineage(5)), 1, 100), branch(monday, 2, 200));
  }

  @Test
  void forceOverrulesWhatTheOldSideHasDoneSince() {
    MapHistory forced = at(branch(monday, 1, 100), Generation.afterLineage(6));

    assertThat(forced.supersedes(at(monday, 9))).isTrue();
  }

  @Test
  void clocksOrderOnlyHistoriesThatHaveBothBranched() {
    MapHistory first = branch(monday, 1, 100);
    MapHistory withAWrongClock = branch(first, 2, 50);

    assertThat(withAWrongClock.seemsLaterThan(at(first, 9))).isTrue();
    assertThat(at(first, 9).seemsLaterThan(withAWrongClock)).isFalse();
    assertThat(branch(first, 3, 60).seemsLaterThan(withAWrongClock)).isTrue();
    assertThat(withAWrongClock.seemsLaterThan(branch(first, 3, 60))).isFalse();
  }

  @Test
  void aHistoryThatHasForgottenItsFirstBranchesSupersedesNoOtherOne() {
    MapHistory longLived = monday;
    for (int name = 1; name <= 20; name++) {
      longLived = branch(longLived, name, name);
    }

    assertThat(longLived.branches()).hasSize(8);
    assertParted(longLived, branch(monday, 99, 99));
  }

  private static void assertParted(MapHistory one, MapHistory other) {
    assertThat(one.hasPartedFrom(other) && other.hasPartedFrom(one)).isTrue();
    assertThat(one.supersedes(other) || other.supersedes(one)).isFalse();
  }

  private static MapHistory branch(MapHistory from, long name, long wallMillis) {
    return new MapHistory(from.version() + 1, from.branching(name, wallMillis));
  }

  private static MapHistory at(MapHistory history, long version) {
    return new MapHistory(version, history.branches());
  }
}
