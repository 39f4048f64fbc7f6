package io.steadytail.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.engine.format.Caching;
import io.steadytail.engine.format.Change.Put;
import io.steadytail.engine.format.Location;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PendingPutsTest {
  private final PendingPuts pending = new PendingPuts();

  @Test
  void aLargeBacklogIsFoundUntilItIsSettled() {
    List<Put> puts = IntStream.range(1, 60_000).mapToObj(PendingPutsTest::put).toList();
    puts.forEach(pending::add);
    List<Put> settled = puts.subList(0, 30_000);
    settled.forEach(pending::settle);

    assertThat(puts.stream().filter(this::isPending).toList().equals(puts.subList(30_000, 59_999)))
        .isTrue();
    puts.forEach(pending::settle);
    assertThat(puts.stream().anyMatch(this::isPending)).isFalse();
  }

  private boolean isPending(Put put) {
    return put.equals(pending.get(put.partition(), put.hash(), put.item().key()));
  }

  private static Put put(int number) {
    byte[] key = StoreRig.bytes("k" + number);
    Item item = Item.tombstone(key, new Version(number, 1, 0));
    return new Put(number % 3, number, item, KeyOrder.hash(key), Caching.NONE, Location.NONE);
  }
}
