package io.steadytail.engine.runs;

import io.steadytail.core.pace.Work;
import io.steadytail.engine.format.Change;
import io.steadytail.engine.format.Change.Indexed;
import io.steadytail.engine.format.Manifest.Run;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Pace;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Rebuilds the index from the runs, oldest first. A damaged block costs only what it held. */
public final class RunLoader {
  /** A block takes half a millisecond to load, and a network disk longer to read. */
  private static final int BLOCKS_IN_FLIGHT = 8;

  private final Device device;
  private final Memtable memtable;
  private final ArrayDeque<Run> runs;
  private @Nullable String damagedFile;

  public RunLoader(Device device, Memtable memtable, List<Run> runs) {
    this.device = device;
    this.memtable = memtable;
    this.runs = new ArrayDeque<>(runs);
  }

  public @Nullable String damagedFile() {
    return damagedFile;
  }

  public void run(Runnable done, Consumer<IOException> failed) {
    Run run = runs.poll();
    if (run == null) {
      done.run();
      return;
    }
    memtable.takeEdits();
    new RunReader(
            device,
            run,
            Pace.atOnce(Work.FOREGROUND),
            block -> load(run, block.changes()),
            whole -> {
              if (!whole) {
                load(run, null);
              }
              run(done, failed);
            })
        .start(BLOCKS_IN_FLIGHT, failed);
  }

  private void load(Run run, @Nullable List<Change> changes) {
    if (changes == null) {
      damagedFile = run.name();
      return;
    }
    boolean tooNew =
        changes.removeIf(
            change -> change instanceof Indexed entry && entry.sequence() > run.sequence());
    if (!memtable.applyAll(changes) || tooNew) {
      damagedFile = run.name();
    }
  }
}
