package io.steadytail.engine;

import static io.steadytail.engine.StoreRig.bytes;
import static io.steadytail.engine.StoreRig.text;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DigestsTest {
  private static final int ALL = 2048;

  private final StoreRig caller = new StoreRig(1).open();
  private final StoreRig source = new StoreRig(2).open();

  @Test
  void changesThatBeginAndEndLaterSpoilOnlyTheBucketsAtTheirEdges() {
    write(caller, 1000, 1400);
    expire(caller, 500, 900);
    write(source, 1100, 1500);
    expire(source, 600, 1000);

    List<String> listed = compare(0, 0, ALL).left().entries().stream().map(this::name).toList();

    assertThat(listed).containsAll(keys(1400, 1500)).containsAll(keys(900, 1000));
    assertThat(listed).hasSizeLessThan(200 + 2 * Digests.ENTRIES_PER_BUCKET);
  }

  @Test
  void aLongHistoryIsComparedInPagesThatListOnlyTheNeighboursOfAMissedWrite() {
    write(caller, 1, 500);
    write(caller, 501, 1000);
    write(source, 1, 1000);
    List<Entry> listed = new ArrayList<>();

    Digests.Compared page;
    long after = 0;
    do {
      page = compare(after, after, 100);
      listed.addAll(page.left().entries());
      after = page.next().sequence();
    } while (!page.last());

    assertThat(listed).map(this::name).contains("key500").hasSizeLessThan(50);
  }

  private Digests.Compared compare(long ownAfter, long after, int most) {
    Digest held = caller.store.replication().digests.ofChanges(0, ownAfter, most, 7, true).digest();
    return source.store.replication().digests.compareChanges(0, after, held, most);
  }

  private String name(Entry entry) {
    return text(entry.key());
  }

  private static List<String> keys(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> "key" + i).toList();
  }

  private static void write(StoreRig rig, int from, int to) {
    for (int i = from; i < to; i++) {
      put(rig, new Item(bytes("key" + i), new Version(i, 1, 0), Item.NEVER, new byte[1]));
    }
  }

  private static void expire(StoreRig rig, int from, int to) {
    for (int i = from; i < to; i++) {
      put(rig, Item.tombstone(bytes("key" + i), new Version(i, 1, 0).expired()));
    }
  }

  private static void put(StoreRig rig, Item item) {
    assertThat(rig.store.put(0, item, Work.FOREGROUND)).isEqualTo(Store.Put.ACCEPTED);
    rig.sync();
  }
}
