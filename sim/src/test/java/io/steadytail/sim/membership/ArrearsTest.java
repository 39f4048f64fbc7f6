package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.cluster.admin.ClusterStatus.Problem;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.testkit.SimNetwork;
import org.junit.jupiter.api.Test;

/** Status names background work that is later than it may be. */
class ArrearsTest {
  private static final SimNetwork.Filter NO_LISTING =
      (_, _, message, _) ->
          !(message instanceof PeerMessage.Exchange call && call.body() instanceof Body.Listing);

  private final Datacentre centre = Datacentre.of(3);

  @Test
  void survivorsAreNamedUntilTheyHaveSealed() {
    centre.network.addFilter(NO_LISTING);
    centre.node(2).kill();
    centre.runFor(10);

    assertThat(centre.status().warnings())
        .filteredOn(ArrearsTest::isOfASeal)
        .hasSize(2)
        .allMatch(warning -> warning.partitions() == centre.map().placements().size());

    centre.network.removeFilter(NO_LISTING);
    centre.runFor(5);
    assertThat(centre.status().warnings()).noneMatch(ArrearsTest::isOfASeal);
  }

  @Test
  void survivorsThatSealInTimeAreNeverNamed() {
    centre.network.isolate("node-2");

    for (int second = 0; second < 10; second++) {
      centre.runFor(1);
      assertThat(centre.status().warnings()).noneMatch(ArrearsTest::isOfASeal);
    }
  }

  @Test
  void aClusterWhoseRepairIsPastItsBoundIsNotHealthy() {
    centre.network.addFilter(
        (_, _, message, _) ->
            !(message instanceof PeerMessage.Sums
                || (message instanceof PeerMessage.Exchange call
                    && call.body() instanceof Body.Listing)));
    var caller = new Caller(centre);
    byte[] key = {1};
    caller.<Boolean>call(
        outcome -> caller.store.put(key, key, Expiry.NEVER, caller.deadline(), outcome));

    ClusterStatus late = centre.await(status -> !status.healthy());

    assertThat(late.problems())
        .extracting(Problem::what)
        .isNotEmpty()
        .allMatch(what -> what.contains("is behind with comparing its copies"));
  }

  private static boolean isOfASeal(Problem warning) {
    return warning.what().contains("has yet to go on without a silent node");
  }
}
