package io.steadytail.engine.clean;

import io.steadytail.engine.index.Index;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.log.Segment;
import io.steadytail.engine.log.StoredValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.function.Consumer;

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
    var group = new ArrayList<Segment>();
    for (int values = 0; values < Survey.MAX_VALUES / 4 && !unchecked.isEmpty(); ) {
      Segment segment = unchecked.removeFirst();
      if (segment.liveValues() > 0) {
        group.add(segment);
        values += segment.liveValues();
      }
    }
    if (group.isEmpty()) {
      done.run();
    } else {
      new Survey(index, group, walking, sliceBytes)
          .run(windows -> read(windows, () -> run(unchecked, done)));
    }
  }

  private void read(ArrayDeque<Window> windows, Runnable done) {
    Window window = windows.poll();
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
                  device.soon(() -> read(windows, done));
                }));
  }
}
