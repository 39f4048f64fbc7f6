package io.steadytail.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.ScanPage;
import io.steadytail.core.Item;
import io.steadytail.core.Version;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScanTest {
  private final Rig rig = new Rig(Rig.IN_ORDER);

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 1000})
  void itListsOnceEachKeyThatTwoReplicasHold(int count) {
    List<String> expected = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      byte[] key = Rig.bytes("key-" + i);
      boolean deleted = i % 5 == 0;
      for (int node = 0; node < 3; node++) {
        boolean missedTheLastWrite = i % 4 == node;
        if (deleted || !missedTheLastWrite) {
          rig.node(node + 1).store(new Item(key, new Version(1, 0, 0), Item.NEVER, key));
        }
        if (deleted && !missedTheLastWrite) {
          rig.node(node + 1).store(Item.tombstone(key, new Version(2, 0, 0)));
        }
      }
      if (!deleted) {
        expected.add("key-" + i);
      }
    }
    assertThat(scanAll(count)).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void itGoesOnPastAFrozenReplica() {
    rig.hold(1, 1, 1);
    rig.loop(1).pause();
    assertThat(scanAll(10)).containsExactly("fare/7");
  }

  @Test
  void withoutAQuorumItFailsRatherThanSkips() {
    rig.kill(1);
    rig.kill(2);
    assertThat(page(0, 10).failure).isEqualTo(Failure.REFUSED);
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, Long.MAX_VALUE, 8L << 48})
  void aCursorPastTheEndEndsTheScan(long cursor) {
    assertThat(page(cursor, 10).success()).isEqualTo(new ScanPage(List.of(), List.of(), 0));
  }

  private List<String> scanAll(int count) {
    List<String> keys = new ArrayList<>();
    long cursor = 0;
    do {
      ScanPage page = page(cursor, count).success();
      page.keys().forEach(key -> keys.add(new String(key, UTF_8)));
      cursor = page.nextCursor();
      assertThat(cursor).as("a cursor fits a double").isLessThan(1L << 46);
    } while (cursor != 0);
    return keys;
  }

  private Rig.Heard<ScanPage> page(long cursor, int count) {
    return rig.run(heard -> rig.coordinator.scan(cursor, count, false, rig.deadline(), heard));
  }
}
