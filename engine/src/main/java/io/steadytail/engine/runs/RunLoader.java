package io.steadytail.engine.runs;

import io.steadytail.core.pace.Work;
import io.steadytail.engine.Lookups;
import io.steadytail.engine.Records;
import io.steadytail.engine.format.Change;
import io.steadytail.engine.format.Change.Drop;
import io.steadytail.engine.format.Change.Indexed;
import io.steadytail.engine.format.Change.State;
import io.steadytail.engine.format.ChangeCodec;
import io.steadytail.engine.format.MalformedException;
import io.steadytail.engine.format.Manifest.Run;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Pace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the index from the runs. A damaged block costs only what it held.
 *
 * <p>It reads all runs side by side, and takes one partition from each, oldest first, before the
 * next. A partition's index then stays in the processor's caches, where a run at a time would miss
 * them for nearly every change.
 */
public final class RunLoader {
  private static final Pace PACE = Pace.atOnce(Work.FOREGROUND);

  /** A block takes a quarter of a millisecond to load, and a network disk longer to read. */
  private static final int MOST_BLOCKS_AHEAD = 8;

  private static final int MOST_READS = 16;

  private final PriorityQueue<Cursor> waiting =
      new PriorityQueue<>(
          Comparator.<Cursor>comparingInt(cursor -> cursor.partition)
              .thenComparingInt(cursor -> cursor.age));

  /** By partition, the newest run that drops it. */
  private final Int2IntHashMap drops = new Int2IntHashMap(-1);

  private final List<Change> batch = new ArrayList<>(Lookups.MAX);
  private final Device device;
  private final Memtable memtable;
  private final List<Run> runs;
  private int reads;
  private @Nullable String damagedFile;

  public RunLoader(Device device, Memtable memtable, List<Run> runs) {
    this.device = device;
    this.memtable = memtable;
    this.runs = List.copyOf(runs);
  }

  public @Nullable String damagedFile() {
    return damagedFile;
  }

  public void run(Runnable done, Consumer<IOException> failed) {
    openFrom(0, done, failed);
  }

  private void openFrom(int age, Runnable done, Consumer<IOException> failed) {
    if (age == runs.size()) {
      load(done);
      return;
    }
    RunReader.open(
        device,
        runs.get(age),
        reader -> new Cursor(age, reader).nextBlock(() -> openFrom(age + 1, done, failed)),
        failed);
  }

  private void load(Runnable done) {
    for (Cursor cursor = waiting.poll(); cursor != null; cursor = waiting.poll()) {
      cursor.loadPartition();
      if (cursor.next == null) {
        cursor.nextBlock(() -> load(done));
        return;
      }
      waiting.add(cursor);
    }
    done.run();
  }

  /** A read, which has its block once it has ended. */
  private static final class Read {
    RunReader.@Nullable Block block;
    Runnable onEnd = () -> {};
  }

  /** A place in one run. */
  private final class Cursor {
    /** The run's place among them all, oldest first. */
    final int age;

    /** Null at the end of a block. */
    @Nullable Change next;

    int partition;

    private final Run run;
    private final RunReader reader;
    private final ArrayDeque<Read> ahead = new ArrayDeque<>();
    private ByteBuffer changes = ByteBuffer.allocate(0);

    /** Most runs have less than a block of each partition, and need only one in hand. */
    private int blocksOfPartition;

    Cursor(int age, RunReader reader) {
      this.age = age;
      this.reader = reader;
      run = runs.get(age);
    }

    /** Goes as far as the block does. */
    void loadPartition() {
      int loading = partition;
      // A drop takes the hidden partitions too, and they come later in every run.
      boolean isDropped = Records.isHidden(loading) && age < drops.get(Records.owner(loading));
      for (; next != null && partition == loading; advance()) {
        if (next instanceof Indexed entry && entry.sequence() > run.sequence()) {
          damagedFile = run.name();
        } else if (!isDropped || next instanceof State) {
          add(next);
        }
      }
      applyBatch();
    }

    private void add(Change change) {
      if (change instanceof Drop) {
        drops.put(change.partition(), age);
      }
      batch.add(change);
      if (batch.size() == Lookups.MAX) {
        applyBatch();
      }
    }

    private void applyBatch() {
      if (!memtable.load(batch, age == runs.size() - 1)) {
        damagedFile = run.name();
      }
      batch.clear();
    }

    private void advance() {
      next = null;
      try {
        next = changes.hasRemaining() ? ChangeCodec.readOne(changes, 0) : null;
      } catch (MalformedException _) {
        damagedFile = run.name();
      }
      if (next != null && next.partition() != partition) {
        partition = next.partition();
        blocksOfPartition = 0;
      }
    }

    /** It then waits its turn, unless the run has ended. The task never runs within the call. */
    void nextBlock(Runnable then) {
      int wanted = 1 + Math.min(++blocksOfPartition, MOST_BLOCKS_AHEAD);
      while (reader.hasNext()
          && (ahead.isEmpty() || (ahead.size() < wanted && reads < MOST_READS))) {
        ahead.add(startRead());
      }
      Read read = ahead.poll();
      if (read != null) {
        // A read leaves for the disk only once its task has ended, so a block gets a later one.
        device.soon(() -> take(read, then));
        return;
      }
      if (!reader.close()) {
        damagedFile = run.name();
      }
      device.soon(then);
    }

    private Read startRead() {
      var read = new Read();
      reads++;
      reader.readNext(
          PACE,
          block -> {
            reads--;
            read.block = block;
            read.onEnd.run();
          });
      return read;
    }

    private void take(Read read, Runnable then) {
      if (read.block == null) {
        read.onEnd = () -> take(read, then);
        return;
      }
      ByteBuffer intact = read.block.changes();
      if (intact == null) {
        damagedFile = run.name();
      } else {
        changes = intact;
        advance();
      }
      if (next == null) {
        nextBlock(then);
      } else {
        waiting.add(this);
        then.run();
      }
    }
  }
}
