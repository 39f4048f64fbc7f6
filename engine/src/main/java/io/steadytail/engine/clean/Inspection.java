package io.steadytail.engine.clean;

import io.steadytail.engine.index.Index;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.log.Segment;
import io.steadytail.engine.log.Segments;
import io.steadytail.engine.log.StoredValue;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads every live value of the segments that have become suspect, so that the damaged ones are
 * known at once. Cleaning would find them too, but it can wait for space or for a quiet moment.
 */
public final class Inspection {
  private final Segments segments;
  private final ValueCheck check;
  private boolean running;

  public Inspection(
      Device device,
      int sliceBytes,
      Index index,
      Segments segments,
      Consumer<StoredValue> onDamage) {
    this.segments = segments;
    Pace pace = device.pressing();
    check = new ValueCheck(device, index, sliceBytes, pace, pace, onDamage);
  }

  /** Whether values may be damaged that are not yet marked. */
  public boolean isRunning() {
    return running;
  }

  public void startIfDue() {
    if (running) {
      return;
    }
    List<Segment> due =
        Survey.group(check.index(), segments.suspects().stream().filter(Segment::awaitsInspection));
    if (!due.isEmpty()) {
      running = true;
      check.run(
          due,
          _ -> {},
          () -> {
            due.forEach(Segment::noteInspected);
            running = false;
            startIfDue();
          });
    }
  }
}
