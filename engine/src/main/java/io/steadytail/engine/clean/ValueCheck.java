package io.steadytail.engine.clean;

import io.steadytail.engine.index.Index;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.log.Segment;
import io.steadytail.engine.log.StoredValue;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the live values of segments, and reports those that are damaged.
 *
 * @param walking paces the walks over the index
 * @param reading paces the reads
 */
record ValueCheck(
    Device device,
    Index index,
    int sliceBytes,
    Pace walking,
    Pace reading,
    Consumer<StoredValue> onDamage) {

  void run(ArrayDeque<Segment> unchecked, Runnable done) {
    List<Segment> group = Survey.takeGroup(unchecked);
    if (group.isEmpty()) {
      done.run();
    } else {
      readNext(new Survey(index, group, walking, sliceBytes), () -> run(unchecked, done));
    }
  }

  private void readNext(Survey survey, Runnable done) {
    survey.next(window -> read(survey, window, done));
  }

  private void read(Survey survey, @Nullable Window window, Runnable done) {
    if (window == null) {
      done.run();
      return;
    }
    // The wait comes first, so that a check that is held back pins no segment.
    reading.step(
        window.cost(),
        () ->
            window.read(
                index,
                Pace.atOnce(reading.work()),
                (value, stored) -> {
                  if (stored == null) {
                    onDamage.accept(value);
                  }
                },
                bytes -> {
                  device.counters.scrubbedBytes += bytes;
                  // A window with nothing to read ends within this call.
                  device.soon(() -> readNext(survey, done));
                }));
  }
}
