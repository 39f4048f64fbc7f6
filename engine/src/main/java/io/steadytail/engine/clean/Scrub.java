package io.steadytail.engine.clean;

import io.steadytail.core.pace.Work;
import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.format.Catalog;
import io.steadytail.engine.format.Manifest.Run;
import io.steadytail.engine.format.Manifest.ScrubPlace;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.log.Segment;
import io.steadytail.engine.log.Segments;
import io.steadytail.engine.log.StoredValue;
import io.steadytail.engine.runs.RunReader;
import io.steadytail.engine.runs.Runs;
import java.util.Comparator;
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

  /** Goes on with the pass that the last process began, if there is one. */
  private void beginPass() {
    catalog.files.saveWhole(this::checkRuns);
  }

  private void checkSegments() {
    List<Segment> group =
        Survey.group(values.index(), segments.below(catalog.scrub.segmentsBelow()));
    if (group.isEmpty()) {
      catalog.scrub = ScrubPlace.START;
      device.after(settings.scrubPauseNanos(), this::beginPass);
      return;
    }
    values.run(
        group,
        this::pass,
        () -> {
          pass(group.getLast());
          checkSegments();
        });
  }

  /** The next save of the manifest keeps the place, and there is one every few seconds. */
  private void pass(Segment segment) {
    catalog.scrub = new ScrubPlace(0, segment.number);
  }

  private void pass(Run run) {
    catalog.scrub = new ScrubPlace(run.fileId(), Integer.MAX_VALUE);
    checkRuns();
  }

  private void checkRuns() {
    Run run =
        catalog.runs.stream()
            .filter(each -> each.fileId() < catalog.scrub.runsBelow())
            .max(Comparator.comparingInt(Run::fileId))
            .orElse(null);
    if (run == null) {
      checkSegments();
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
                // If a merge deleted it just before we opened it, that made an empty file.
                catalog.save(() -> device.delete(run.name()));
              }
              pass(run);
            })
        // Its descriptor may have been closed, and a file without its name can't be reopened.
        .onlyWhile(() -> catalog.runs.contains(run))
        .start(1, _ -> pass(run));
  }

  private void judge(Run run, boolean sound) {
    if (!sound) {
      runs.foundDamaged(run);
    }
  }
}
