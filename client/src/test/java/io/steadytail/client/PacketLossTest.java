package io.steadytail.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Eight clients, each as busy as one of a fleet's, on a network that loses messages. */
class PacketLossTest {
  private static final int CALLS_A_SECOND = 1_200;

  private final Crowd crowd = new Crowd(8);
  private final ScriptedReplica first = crowd.rig.node(1);
  private int lostPercent = 5;

  @Test
  void aNodeThatLosesMessagesIsAskedForFewValuesUntilThatEnds() {
    loseMessagesOf(Rig.host(1)::equals);
    offer(3, crowd::readOrPut);

    long before = repeats();
    offer(10, crowd::readOrPut);
    assertThat(crowd.refused + crowd.uncertain).isZero();
    assertThat(repeats() - before).as("requests for late reads").isLessThan(crowd.served / 200);
    assertThat(shareOfValues(first)).isLessThan(0.05);

    lostPercent = 0;
    offer(10, crowd::readOrPut);
    offer(2, crowd::readOrPut);
    assertThat(shareOfValues(first)).isGreaterThan(0.3);
  }

  @Test
  void clientsThatOnlyReadAvoidALossyNodeToo() {
    loseMessagesOf(Rig.host(1)::equals);
    offer(3, crowd::read);

    offer(10, crowd::read);

    assertThat(shareOfValues(first)).isLessThan(0.15);
  }

  private void loseMessagesOf(Predicate<String> host) {
    var random = new Random(1);
    crowd.rig.voters().forEach(node -> node.nanosPerRequest = 0);
    crowd.rig.network.addFilter(
        (from, to, _, _) ->
            !(host.test(from.host()) || host.test(to.host()))
                || random.nextInt(100) >= lostPercent);
  }

  private void offer(int seconds, Runnable call) {
    crowd.rig.voters().forEach(node -> node.heard.clear());
    crowd.offer(CALLS_A_SECOND, seconds, call);
  }

  private long repeats() {
    return crowd.count(Count.HEDGES) + crowd.count(Count.REPLACEMENTS) + crowd.count(Count.RESENDS);
  }

  private double shareOfValues(ScriptedReplica node) {
    long all = crowd.rig.voters().stream().mapToLong(ScriptedReplica::valueRequests).sum();
    return node.valueRequests() / (double) all;
  }
}
