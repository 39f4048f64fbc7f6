package io.steadytail.engine.clean;

import io.steadytail.engine.index.Index;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.log.Segment;
import io.steadytail.engine.log.StoredValue;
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

  /**
   * @param group see {@link Survey#group}
   * @param checked hears of each segment in turn, unless it has no live value
   */
  void run(List<Segment> group, Consumer<Segment> checked, Runnable done) {
    readNext(new Survey(index, group, walking, sliceBytes), checked, done);
  }

  private void readNext(Survey survey, Consumer<Segment> checked, Runnable done) {
    survey.next(window -> read(survey, window, checked, done));
  }

  private void read(
      Survey survey, @Nullable Window window, Consumer<Segment> checked, Runnable done) {
    if (window == null) {
      done.run();
      return;
    }
    // The wait comes first, so that a check that is held back pins no segment.
    reading.step(
        window.cost(),
        () ->
            window.read(
                Pace.atOnce(reading.work()),
                (value, stored) -> {
                  if (stored == null) {
                    onDamage.accept(value);
                  }
                },
                bytes -> {
                  device.counters.scrubbedBytes += bytes;
                  if (survey.endsSegment()) {
                    checked.accept(window.segment);
                  }
                  // A window with nothing to read ends within this call.
                  device.soon(() -> readNext(survey, checked, done));
                }));
  }
}
