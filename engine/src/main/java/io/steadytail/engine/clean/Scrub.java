package io.steadytail.engine.clean;

import io.steadytail.core.pace.Work;
import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.format.Catalog;
import io.steadytail.engine.format.Manifest.Run;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.log.Segment;
import io.steadytail.engine.log.Segments;
import io.steadytail.engine.log.StoredValue;
import io.steadytail.engine.runs.RunReader;
import io.steadytail.engine.runs.Runs;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Slowly checks everything that a restart or a read would need, so that damage is found while the
 * other copies are sound. The manifest and the runs are healed from memory; values are reported.
 */
public final class Scrub {
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  private final Device device;
  private final EngineSettings settings;
  private final Catalog catalog;
  private final Segments segments;
  private final Runs runs;
  private final ValueCheck values;
  private final Pace pace;

  public Scrub(
      Device device,
      EngineSettings settings,
      Catalog catalog,
      Index index,
      Segments segments,
      Runs runs,
      Consumer<StoredValue> onDamage) {
    this.device = device;
    this.settings = settings;
    this.catalog = catalog;
    this.segments = segments;
    this.runs = runs;
    Pace paced = device.paced(Work.SCRUB);
    pace =
        new Pace(
            Work.SCRUB,
            (cost, step) ->
                device.after(
                    cost.readBytes() * NANOS_PER_SECOND / settings.scrubBytesPerSecond(),
                    () -> paced.step(cost, step)));
    values = new ValueCheck(device, index, settings.sliceBytes(), paced, pace, onDamage);
  }

  public void start() {
    device.after(settings.scrubPauseNanos() / 4, this::beginPass);
  }

  private void beginPass() {
    var unchecked = new ArrayDeque<>(segments.all());
    catalog.save(() -> checkRuns(new ArrayDeque<>(catalog.runs), unchecked));
  }

  private void checkRuns(ArrayDeque<Run> left, ArrayDeque<Segment> unchecked) {
    left.retainAll(catalog.runs);
    Run run = left.poll();
    if (run == null) {
      values.run(unchecked, () -> device.after(settings.scrubPauseNanos(), this::beginPass));
      return;
    }
    new RunReader(
            device,
            run,
            pace,
            block -> {
              device.counters.scrubbedBytes += block.length();
              judge(run, block.isIntact());
            },
            whole -> {
              judge(run, whole);
              if (!whole && !catalog.runs.contains(run)) {
                // A merge deleted it just before we opened it, which made an empty file.
                catalog.save(() -> device.delete(run.name()));
              }
              checkRuns(left, unchecked);
            })
        .start(_ -> checkRuns(left, unchecked));
  }

  private void judge(Run run, boolean sound) {
    if (!sound) {
      runs.foundDamaged(run);
    }
  }
}
