package io.steadytail.cluster.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapHeader;
import io.steadytail.protocol.map.Member;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntPredicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each layout has a letter for each node, which is its zone. Every set of nodes is tried. */
class ElectorateTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"aaa", "aaaa", "aabb", "abc", "aabc", "aabbc", "aaaaabbcc", "aaabcd", "aaaaabc"})
  void mostNodesAreAMajorityAndNoMarginHidesOne(String layout) {
    ClusterMap map = mapOf(layout, _ -> false);
    Electorate electorate = new Electorate(map);
    for (int set = 0; set < 1 << layout.length(); set++) {
      int bits = set;
      IntPredicate in = id -> (bits >> (id - 1) & 1) == 1;
      if (2 * Integer.bitCount(set) > layout.length()) {
        assertThat(electorate.isMajority(in)).isTrue();
      }
      if (electorate.isMajority(in)) {
        assertThat(Electorate.marginAfter(MapHeader.SETTLED, map, mapOf(layout, in))).isNegative();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"abc", "aabc", "aabbc", "aaaaabbcc", "aaabcd"})
  void noZoneOfThreeOrMoreIsNeeded(String layout) {
    Electorate electorate = new Electorate(mapOf(layout, _ -> false));

    assertThat(layout.chars())
        .allMatch(zone -> electorate.isMajority(id -> layout.charAt(id - 1) != zone));
  }

  private static ClusterMap mapOf(String layout, IntPredicate removed) {
    SortedMap<Integer, Member> members = new TreeMap<>();
    for (int id = 1; id <= layout.length(); id++) {
      Member.Status status = removed.test(id) ? Member.Status.REMOVED : Member.Status.ACTIVE;
      String zone = layout.substring(id - 1, id);
      members.put(id, new Member(id, "n" + id, zone, "n" + id, 1, 1, status));
    }
    return new ClusterMap(new UUID(0, 0), 1, members, List.of());
  }
}
