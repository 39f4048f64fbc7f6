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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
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
  private final Index index;
  private final Segments segments;
  private final Runs runs;
  private final Consumer<StoredValue> onDamage;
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
    this.index = index;
    this.segments = segments;
    this.runs = runs;
    this.onDamage = onDamage;
    Pace paced = device.paced(Work.SCRUB);
    pace =
        new Pace(
            Work.SCRUB,
            (cost, step) ->
                device.after(
                    cost.readBytes() * NANOS_PER_SECOND / settings.scrubBytesPerSecond(),
                    () -> paced.step(cost, step)));
  }

  public void start() {
    device.after(settings.scrubPauseNanos() / 4, this::beginPass);
  }

  private void beginPass() {
    List<Segment> listed = List.copyOf(segments.all());
    var unchecked = new ArrayDeque<>(listed);
    Runnable check = () -> checkRuns(new ArrayDeque<>(catalog.runs), unchecked);
    device.disk.list(
        device.then(
            names -> {
              // A deleted file can still be read while it is open, so cleaning rescues its values.
              var present = new HashSet<>(names);
              listed.forEach(segment -> segment.suspect |= !present.contains(segment.fileName()));
              catalog.save(check);
            },
            _ -> check.run()));
  }

  private void checkRuns(ArrayDeque<Run> left, ArrayDeque<Segment> unchecked) {
    left.retainAll(catalog.runs);
    Run run = left.poll();
    if (run == null) {
      checkSegments(unchecked);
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
    if (!sound && catalog.runs.contains(run)) {
      runs.foundDamaged();
    }
  }

  private void checkSegments(ArrayDeque<Segment> unchecked) {
    var group = new ArrayList<Segment>();
    for (int values = 0; values < Survey.MAX_VALUES / 4 && !unchecked.isEmpty(); ) {
      Segment segment = unchecked.removeFirst();
      if (segment.liveValues() > 0) {
        group.add(segment);
        values += segment.liveValues();
      }
    }
    if (group.isEmpty()) {
      device.after(settings.scrubPauseNanos(), this::beginPass);
    } else {
      new Survey(index, group, device.paced(Work.SCRUB), settings.sliceBytes())
          .run(windows -> checkWindows(windows, unchecked));
    }
  }

  private void checkWindows(ArrayDeque<Window> windows, ArrayDeque<Segment> unchecked) {
    Window window = windows.poll();
    if (window == null) {
      checkSegments(unchecked);
      return;
    }
    // The wait comes first, so that a scrub that is held back pins no segment.
    pace.step(
        window.cost(),
        () ->
            window.read(
                index,
                Pace.atOnce(Work.SCRUB),
                (value, stored) -> {
                  if (stored == null) {
                    onDamage.accept(value);
                  }
                },
                bytes -> {
                  device.counters.scrubbedBytes += bytes;
                  checkWindows(windows, unchecked);
                }));
  }
}
