package io.steadytail.bench.rocks;

import io.steadytail.core.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** Group commit for RocksDB, on our engine's terms: one synced batch a millisecond at most. */
final class RocksCommits implements AutoCloseable {
  private static final long INTERVAL_NANOS = 1_000_000;
  private static final long MAX_PENDING_BYTES = 8 << 20;

  /** Adds to a batch. */
  interface Edit {
    void to(WriteBatch batch) throws RocksDBException;
  }

  private final ExecutorService writer = Executors.newSingleThreadExecutor();
  private final WriteOptions synced = new WriteOptions().setSync(true);
  private final Loop loop;
  private final RocksDB db;
  private final Edit lastInEachBatch;
  private WriteBatch open = new WriteBatch();
  private List<Runnable> waiting = new ArrayList<>();
  private long nextStartNanos;
  private boolean busy;

  RocksCommits(Loop loop, RocksDB db, Edit lastInEachBatch) {
    this.loop = loop;
    this.db = db;
    this.lastInEachBatch = lastInEachBatch;
    nextStartNanos = loop.nowNanos();
  }

  boolean isBackedUp() {
    return open.getDataSize() >= MAX_PENDING_BYTES;
  }

  void add(Edit edit) {
    apply(edit);
    schedule();
  }

  void whenDurable(Runnable task) {
    if (busy) {
      waiting.add(task);
    } else {
      task.run();
    }
  }

  @Override
  public void close() {
    writer.close();
  }

  private void apply(Edit edit) {
    try {
      edit.to(open);
    } catch (RocksDBException cause) {
      throw new IllegalStateException(cause);
    }
  }

  private void schedule() {
    if (!busy) {
      busy = true;
      loop.schedule(Math.max(0, nextStartNanos - loop.nowNanos()), this::commit);
    }
  }

  private void commit() {
    apply(lastInEachBatch);
    WriteBatch batch = open;
    List<Runnable> served = waiting;
    open = new WriteBatch();
    waiting = new ArrayList<>();
    nextStartNanos = loop.nowNanos() + INTERVAL_NANOS;
    writer.execute(
        () -> {
          try (batch) {
            db.write(synced, batch);
            loop.execute(() -> committed(served));
          } catch (RocksDBException cause) {
            loop.execute(
                () -> {
                  throw new IllegalStateException(cause);
                });
          }
        });
  }

  private void committed(List<Runnable> served) {
    busy = false;
    if (open.count() > 0) {
      schedule();
    } else {
      served.addAll(waiting);
      waiting.clear();
    }
    served.forEach(Runnable::run);
  }
}
