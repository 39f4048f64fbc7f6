package io.steadytail.engine.runs;

import io.steadytail.core.pace.Work;
import io.steadytail.engine.format.Change;
import io.steadytail.engine.format.Change.Indexed;
import io.steadytail.engine.format.Manifest.Run;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Pace;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the index from the runs, oldest first.
 *
 * <p>A damaged block may have replaced or removed anything older in the partitions that it spans.
 * So those older entries are discarded: keys go missing, but none comes back (R7, R9).
 */
public final class RunLoader {
  private final Device device;
  private final Index index;
  private final Memtable memtable;
  private final ArrayDeque<Run> runs;
  private long olderSequence;
  private int lastPartition;
  private boolean inGap;
  private @Nullable String damagedFile;

  public RunLoader(Device device, Index index, Memtable memtable, List<Run> runs) {
    this.device = device;
    this.index = index;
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
    lastPartition = 0;
    new RunReader(
            device,
            run,
            Pace.atOnce(Work.FOREGROUND),
            block -> load(run, block.changes()),
            whole -> {
              if (!whole) {
                load(run, null);
              }
              closeGap(Integer.MAX_VALUE);
              olderSequence = run.sequence();
              memtable.takeEdits();
              run(done, failed);
            })
        .start(failed);
  }

  private void load(Run run, @Nullable List<Change> changes) {
    if (changes == null) {
      inGap = true;
      damagedFile = run.name();
      return;
    }
    for (Change change : changes) {
      closeGap(change.partition());
      lastPartition = Math.max(0, change.partition());
      boolean tooNew = change instanceof Indexed entry && entry.sequence() > run.sequence();
      if (tooNew || !memtable.apply(change)) {
        load(run, null);
      }
    }
  }

  private void closeGap(int upToPartition) {
    if (!inGap) {
      return;
    }
    inGap = false;
    int partition = index.nextPartition(lastPartition);
    while (partition != Index.NONE && partition <= upToPartition) {
      discardOlder(partition);
      partition = index.nextPartition(partition + 1);
    }
  }

  private void discardOlder(int partition) {
    var keys = new ArrayList<byte[]>();
    index.walk(
        partition,
        0,
        ref -> index.entries.sequence(ref) <= olderSequence && keys.add(index.entries.key(ref)));
    keys.forEach(key -> index.remove(partition, key, olderSequence));
  }
}
