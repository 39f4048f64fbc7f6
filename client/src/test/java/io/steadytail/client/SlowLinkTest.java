package io.steadytail.client;

import static io.steadytail.client.Rig.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A value that is on its way over a slow link is not asked for again, beyond the hedges' share. */
class SlowLinkTest {
  private static final List<byte[]> KEYS =
      IntStream.range(0, 200).mapToObj(i -> Rig.bytes("route:" + i)).toList();

  private final Rig rig = new Rig(CoordinatorSettings.defaults());

  @Test
  void aValueThatIsSlowToLeaveIsSentToEachVoterOnce() {
    for (int node = 1; node <= 3; node++) {
      rig.network.slowDownLargeMessages(Rig.host(node), 10 * MILLI);
    }
    byte[] value = new byte[4 << 20];
    long deadline = rig.world.nowNanos() + 240_000 * MILLI;

    rig.<Boolean>run(heard -> rig.coordinator.put(Rig.KEY, value, Expiry.NEVER, deadline, heard))
        .success();

    for (int node = 1; node <= 3; node++) {
      assertThat(rig.network.slowKibibytesTo(Rig.host(node))).isEqualTo(4 << 10);
    }
  }

  @Test
  void aBatchOfLargeValuesCrossesTheLinkOnce() {
    byte[] value = new byte[100_000];
    for (byte[] key : KEYS) {
      rig.voters()
          .forEach(node -> node.store(new Item(key, new Version(1, 0, 0), Item.NEVER, value)));
    }
    rig.network.slowDownLargeMessages("client", MILLI);
    long deadline = rig.world.nowNanos() + 15_000 * MILLI;

    Rig.Heard<List<byte[]>> batch =
        rig.run(heard -> new MultiRead(rig.coordinator, KEYS, deadline, heard).start());

    assertThat(batch.success()).hasSameSizeAs(KEYS).containsOnly(value);
    assertThat(rig.count(Count.VALUE_REQUESTS) - rig.count(Count.HEDGES))
        .isLessThanOrEqualTo(KEYS.size());
  }
}
