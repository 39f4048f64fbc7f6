package io.steadytail.engine;

import static io.steadytail.engine.StoreRig.bytes;
import static io.steadytail.engine.StoreRig.value;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.core.pace.Work;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroupTest {
  private static final int GROUPS = 12;

  /** Some groups are larger than a usual batch or a segment, and some have the most items. */
  @Test
  void aPowerCutKeepsAllOfAGroupOrNone() {
    int partlyKept = 0;
    for (int seed = 0; seed < 60; seed++) {
      StoreRig rig = new StoreRig(seed).open();
      var random = new SplittableRandom(seed);
      List<Group> groups = IntStream.range(0, GROUPS).mapToObj(i -> group(rig, i, random)).toList();
      for (Group group : groups) {
        rig.store.put(0, rig.item("plain", value(1, random.nextInt(900))), Work.FOREGROUND);
        assertThat(rig.store.putTogether(group, true)).isEqualTo(Store.Put.ACCEPTED);
      }
      byte[] awaited = groups.get(random.nextInt(GROUPS)).items().getFirst().key();
      rig.await(() -> rig.store.get(0, awaited) != null);
      rig.world.runFor(Duration.ofNanos(random.nextInt(500_000)));

      rig.powerCycle();

      var states = rig.store.replication().recoveredStates();
      for (Group group : groups) {
        boolean kept = states.containsKey(group.stateNumber());
        assertThat(group.items()).allMatch(item -> (rig.store.get(0, item.key()) != null) == kept);
      }
      partlyKept += states.size() < GROUPS ? 1 : 0;
    }
    assertThat(partlyKept).isGreaterThan(20);
  }

  @Test
  void itsStateAndValuesOutlastFlushesAndAnOlderItemIsLeftOut() {
    StoreRig rig = new StoreRig(1).open();
    Item older = rig.item("fare", bytes("old"));
    rig.put(0, "fare", bytes("new"));
    int number = Records.END + (Records.FIRST - 1) * Records.FIRST;
    var group = new Group(0, List.of(older, rig.item("tip", bytes("3"))), true, number, bytes("s"));
    assertThat(rig.store.putTogether(group, false)).isEqualTo(Store.Put.ACCEPTED);
    for (int i = 0; i < 2000; i++) {
      rig.put(0, "other" + i % 50, value(i, 500));
    }
    rig.rest(30);

    rig.powerCycle();

    assertThat(rig.read(0, "fare")).isEqualTo(bytes("new"));
    assertThat(rig.read(0, "tip")).isEqualTo(bytes("3"));
    assertThat(rig.store.replication().recoveredStates()).containsEntry(number, bytes("s"));
  }

  @Test
  void onlyAnAdmittedGroupPassesALogThatIsOverrun() {
    StoreRig rig = new StoreRig(1).open();
    Group group = group(rig, 0, new SplittableRandom(1));
    assertThat(rig.store.roomFor(0, group.items())).isEqualTo(Store.Put.ACCEPTED);
    Store.Put answer = Store.Put.ACCEPTED;
    for (int i = 0; answer == Store.Put.ACCEPTED; i++) {
      answer = rig.store.put(0, rig.item("flood" + i, value(i, 1000)), Work.FOREGROUND);
    }

    assertThat(rig.store.roomFor(0, group.items())).isEqualTo(Store.Put.BUSY);
    assertThat(rig.store.putTogether(group, false)).isEqualTo(Store.Put.BUSY);
    assertThat(group.items())
        .allMatch(item -> !rig.store.newestAccepted(0, item.key()).equals(item.version()));
    assertThat(rig.store.putTogether(group, true)).isEqualTo(Store.Put.ACCEPTED);
  }

  @Test
  void aDiskThatFillsAfterAGroupWasAdmittedTakesItButNoOther() {
    StoreRig rig = new StoreRig(1);
    rig.settings = EngineSettings.defaults(1 << 20, 16 << 20);
    rig.open().put(0, "tip", bytes("1"));
    rig.rest(10);
    List<Item> items = List.of(rig.item("fare", value(1, 1000)), rig.item("tip", null));
    var group = new Group(0, items, true, Records.END, bytes("state"));
    assertThat(rig.store.roomFor(0, items)).isEqualTo(Store.Put.ACCEPTED);
    rig.disk.capacity(rig.disk.usedBytes());
    rig.rest(2);
    for (int i = 0; rig.store.room(true, false) != Store.Put.DISK_FULL; i++) {
      rig.put(0, "ballast" + i, value(i, 1000));
      rig.sync();
    }

    assertThat(rig.store.roomFor(0, items)).isEqualTo(Store.Put.DISK_FULL);
    assertThat(rig.store.putTogether(group, false)).isEqualTo(Store.Put.DISK_FULL);
    rig.sync();
    assertThat(rig.read(0, "tip")).isEqualTo(bytes("1"));
    assertThat(rig.store.putTogether(group, true)).isEqualTo(Store.Put.ACCEPTED);
    rig.sync();
    assertThat(rig.read(0, "fare")).isEqualTo(value(1, 1000));
  }

  private static Group group(StoreRig rig, int number, SplittableRandom random) {
    int count = random.nextInt(20) == 0 ? Group.MAX_ITEMS : 1 + random.nextInt(30);
    int most = count == Group.MAX_ITEMS ? 10 : 5000;
    List<Item> items =
        IntStream.range(0, count)
            .mapToObj(i -> rig.item(number + "/" + i, value(i, random.nextInt(most))))
            .toList();
    return new Group(0, items, true, Records.END + number, bytes("state"));
  }
}
