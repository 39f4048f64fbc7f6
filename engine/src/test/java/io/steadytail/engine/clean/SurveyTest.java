package io.steadytail.engine.clean;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.KeyOrder;
import io.steadytail.engine.format.Caching;
import io.steadytail.engine.format.Change.Indexed;
import io.steadytail.engine.format.Location;
import io.steadytail.engine.format.Manifest.SegmentInfo;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.log.Segment;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class SurveyTest {
  private static final int MOST_VALUES = 200_000;
  private static final int VALUES = 5 * MOST_VALUES / 2;

  private final Index index = new Index(EngineSettings.tiny(), (_, _, _) -> {});
  private final ArrayDeque<Runnable> steps = new ArrayDeque<>();
  private final BitSet seen = new BitSet();
  private int sinceWalk;
  private int mostHeld;

  @Test
  void aSegmentOfTinyValuesIsSurveyedInPartsThatKeepTheBound() {
    for (int i = 1; i <= VALUES; i++) {
      byte[] key = Integer.toString(i).getBytes(UTF_8);
      var entry =
          new Indexed(i % 4, i, key, new Version(1, 1, 0), Item.NEVER, 1, Location.of(1, 5 * i));
      index.put(entry, KeyOrder.hash(key), null, Caching.NONE);
    }
    var segment = new Segment(new SegmentInfo(1, 1, 1, 1 << 15, false, 0), null);
    var pace =
        new Pace(
            Work.SCRUB,
            (_, step) -> {
              sinceWalk = 0;
              steps.add(step);
            });
    takeAll(new Survey(index, List.of(segment), pace, 128 << 10));
    while (!steps.isEmpty()) {
      steps.removeFirst().run();
    }

    assertThat(seen.cardinality()).isEqualTo(VALUES);
    assertThat(mostHeld).isLessThan(MOST_VALUES * 11 / 10);
  }

  private void takeAll(Survey survey) {
    survey.next(
        window -> {
          if (window != null) {
            window.values().forEach(value -> seen.set((int) value.sequence()));
            sinceWalk += window.count();
            mostHeld = Math.max(mostHeld, sinceWalk);
            steps.add(() -> takeAll(survey));
          }
        });
  }
}
