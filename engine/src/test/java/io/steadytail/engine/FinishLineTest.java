package io.steadytail.engine;

import static io.steadytail.engine.StoreRig.bytes;
import static io.steadytail.engine.StoreRig.text;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FinishLineTest {
  private static final int KEYS = 200;
  private static final int PAGE = 5;

  private final StoreRig rig = new StoreRig(1).open();
  private final Replication history = rig.store.replication();

  @ParameterizedTest
  @ValueSource(ints = {0, Records.FIRST})
  void aListingFindsEachKeyOnceHoweverOftenItIsOverwritten(int place) {
    List<String> keys = IntStream.range(0, KEYS).mapToObj(i -> "key" + i).toList();
    keys.forEach(key -> rig.put(place, key, bytes("first")));
    rig.sync();
    var random = new SplittableRandom(1);
    FinishLine finishLine = history.finishLine(0, 0);
    long head = history.headSequence();
    List<Entry> listed = new ArrayList<>();

    for (long after = 0; !finishLine.isPassed(); ) {
      for (int i = 0; i < 4 * PAGE; i++) {
        rig.put(place, "key" + random.nextInt(2 * KEYS), bytes("later"));
      }
      rig.sync();
      int before = listed.size();
      after =
          history
              .walk(place, after, head, entry -> listed.size() < before + PAGE && listed.add(entry))
              .sequence();
      finishLine.notePage(after);
      assertThat(finishLine.holdsFrom(after)).isTrue();
    }
    assertThat(finishLine.overtaken()).isGreaterThan(KEYS / 4);
    while (finishLine.overtaken() > 0) {
      Difference rest = finishLine.takeOvertaken(PAGE, false);
      listed.addAll(place == 0 ? rest.entries() : rest.records());
    }

    assertThat(listed).map(entry -> text(entry.key())).containsExactlyInAnyOrderElementsOf(keys);
  }

  @Test
  void onlyTheRemovalOfWhatIsYetToBeListedVoidsIt() {
    rig.put(0, "listed", null);
    rig.sync();
    long after = history.headSequence();
    rig.put(0, "overtaken", bytes("value"));
    rig.put(0, "other", bytes("value"));
    rig.sync();
    FinishLine finishLine = history.finishLine(0, after);
    rig.put(0, "overtaken", null);
    rig.sync();

    assertThat(history.purgeTombstones(0, after, 9)).isOne();
    rig.sync();
    assertThat(finishLine.holdsFrom(after)).isTrue();
    assertThat(history.purgeTombstones(0, Long.MAX_VALUE, 9)).isOne();
    assertThat(finishLine.holdsFrom(after)).isFalse();
  }

  @Test
  void aDropVoidsItAtOnceAndForGood() {
    rig.put(0, "key", bytes("value"));
    rig.sync();
    FinishLine finishLine = history.finishLine(0, 0);

    history.drop(0);
    assertThat(finishLine.holdsFrom(0)).isFalse();
    rig.put(0, "key", bytes("value"));
    rig.sync();
    assertThat(finishLine.holdsFrom(0)).isFalse();
  }
}
