package io.steadytail.engine;

import static io.steadytail.engine.StoreRig.bytes;
import static io.steadytail.engine.StoreRig.text;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@link RandomFaultsTest} checks records against a model, under faults. */
class RecordsTest {
  private static final int LAST = Records.FIRST - 1;
  private static final int HIDDEN = Records.of(LAST);

  private final StoreRig rig = new StoreRig(1).open();

  @Test
  void aRecordShowsOnlyInItsHiddenPartition() {
    rig.put(LAST, "k", bytes("item"));
    rig.sync();
    rig.put(HIDDEN, "k", bytes("record"));
    rig.put(HIDDEN, "alone", bytes("record"));
    rig.sync();
    rig.powerCycle();

    assertThat(rig.read(LAST, "k")).isEqualTo(bytes("item"));
    assertThat(rig.read(HIDDEN, "k")).isEqualTo(bytes("record"));
    assertThat(keys(LAST)).containsExactly("k");
    assertThat(keys(HIDDEN)).containsExactly("k", "alone");
    assertThat(rig.store.stats().values()).isEqualTo(1);
    var offered = new ArrayList<Integer>();
    rig.store.refillCache((partition, _) -> offered.add(partition), () -> {});
    rig.rest(5);
    assertThat(offered).doesNotContain(HIDDEN);
  }

  @Test
  void aPurgePassesOverWhatItMayNotTake() {
    for (String key : List.of("open", "a", "b", "c")) {
      rig.put(HIDDEN, key, bytes("record"));
      rig.put(LAST, key, null);
    }
    rig.sync();
    Replication replication = rig.store.replication();
    long head = replication.head().sequence();
    rig.put(HIDDEN, "later", bytes("record"));
    rig.sync();

    assertThat(replication.purge(HIDDEN, head, 2, RecordsTest::isClosed)).isEqualTo(2);
    assertThat(replication.purgeTombstones(LAST, head, 9, this::hasNoRecord)).isEqualTo(2);
    assertThat(replication.purge(HIDDEN, head, 9, RecordsTest::isClosed)).isEqualTo(1);
    rig.sync();
    rig.powerCycle();
    assertThat(keys(HIDDEN)).containsExactly("open", "later");
    assertThat(keys(LAST)).containsExactly("open", "c");
  }

  private static boolean isClosed(Entry record) {
    return !text(record.key()).equals("open");
  }

  private boolean hasNoRecord(Entry tombstone) {
    return rig.store.get(HIDDEN, tombstone.key()) == null;
  }

  private List<String> keys(int partition) {
    return rig.store.replication().changesAfter(partition, 0, 100).entries().stream()
        .map(entry -> text(entry.key()))
        .toList();
  }
}
