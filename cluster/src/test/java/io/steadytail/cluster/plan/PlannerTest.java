package io.steadytail.cluster.plan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Prints each placement's figures beside checking them. */
class PlannerTest {
  @ParameterizedTest
  @CsvSource({"6,1,.1", "6,3,.1", "60,1,.1", "60,3,.1", "60,5,.1", "1000,1,.2", "1000,3,.2"})
  void aNewClusterIsBalancedAcrossZonesAndShards(int nodes, int zones, double tolerance) {
    Fleet fleet = new Fleet(zones).growTo(nodes);
    check("new", fleet, tolerance);
    assertThat(fleet.fewestZones()).isEqualTo(Math.min(zones, 3));
    assertThat(fleet.worstShardExcess()).isLessThanOrEqualTo(2);
    assertThat(fleet.replan().movesOverLeast).as("moves in a second plan").isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void peersStayNearTwentyHoweverTheClusterGrows(int zones) {
    Fleet founded = new Fleet(zones).growTo(60);
    Fleet atOnce = new Fleet(zones).growTo(3).growTo(60);
    check("3 to 60 at once", atOnce, .1);
    Fleet oneByOne = new Fleet(zones);
    for (int nodes = 3; nodes <= 60; nodes++) {
      assertThat(oneByOne.growTo(nodes).movesOverLeast).isLessThanOrEqualTo(1.2);
    }
    check("3 to 60 one by one", oneByOne, .1);
    assertThat(founded.peers().getAverage()).isBetween(18.0, 22.0);
    assertThat(atOnce.peers().getAverage()).isBetween(18.0, 26.0);
    assertThat(oneByOne.peers().getAverage()).isBetween(18.0, 26.0);

    check("then to 1000", oneByOne.growTo(1000), .2);
    assertThat(oneByOne.peers().getMax()).isLessThanOrEqualTo(Planner.PEERS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void shrinkingMovesLittleMoreThanTheLeaversHeld(int zones) {
    check("12 to 6", new Fleet(zones).growTo(3).growTo(12).remove(1, 2, 3, 4, 5, 6), .1);
    check("60 to 59", new Fleet(zones).growTo(60).remove(7), .1);
    check("1000 to 999", new Fleet(zones).growTo(1000).remove(7), .2);
  }

  @ParameterizedTest
  @CsvSource({"60,2", "300,1"})
  void sixteenShardsGetNearlyEvenShares(int nodes, double excess) {
    Fleet fleet = new Fleet(3, 16).growTo(nodes);
    check("16 shards", fleet, .1);
    assertThat(fleet.worstShardExcess()).isLessThan(excess);
    assertThat(fleet.remove(7).worstShardExcess()).isLessThan(2);
  }

  @Test
  void twoZonesEachHoldACopy() {
    assertThat(new Fleet(2).growTo(3).growTo(8).fewestZones()).isEqualTo(2);
  }

  @Test
  void aCopyThatNobodyCanTakeStaysWhereItIs() {
    assertThat(new Fleet(3).growTo(3).remove(2).holders)
        .allSatisfy(ids -> assertThat(ids).containsExactlyInAnyOrder(1, 2, 3));
  }

  private static void check(String change, Fleet fleet, double tolerance) {
    System.out.println(change + ": " + fleet);
    assertThat(fleet.imbalance()).isLessThanOrEqualTo(tolerance);
    assertThat(fleet.movesOverLeast).isLessThanOrEqualTo(1.2);
  }
}
