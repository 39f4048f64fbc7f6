package io.steadytail.engine.clean;

import io.steadytail.core.Version;
import io.steadytail.core.disk.DiskFile;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.format.Catalog;
import io.steadytail.engine.index.Entries;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.io.SectorFile;
import io.steadytail.engine.io.Sectors;
import io.steadytail.engine.io.Span;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;

/**
 * Carries the cache over an orderly stop, in a file that is read once and deleted. The log holds
 * the same values, but among five times as many other bytes.
 *
 * <p>The file is only a hint, of any age. A value is taken only for the entry with its sequence
 * number and version. Each block has a checksum of its own, since a torn one may mix two saves.
 */
public final class SavedCache {
  private static final String NAME = "cache";

  // A block: a checksum of the rest, where its values end, whether it is the last, and values.
  private static final int END = 4;
  private static final int LAST = 8;
  private static final int BLOCK_HEADER = 9;

  /** Partition, tag, sequence number, version and length. */
  private static final int VALUE_HEADER = 44;

  /** Stretches of the index that one turn of the loop walks. */
  private static final int STRETCHES_PER_TURN = 256;

  private final Device device;
  private final Catalog catalog;
  private final Index index;
  private final Entries entries;
  private final LongSupplier spareBytes;
  private final int blockSectors;

  public SavedCache(
      Device device, Catalog catalog, Index index, LongSupplier spareBytes, int sliceBytes) {
    this.device = device;
    this.catalog = catalog;
    this.index = index;
    this.spareBytes = spareBytes;
    entries = index.entries;
    blockSectors = device.sectorsFor(2 * sliceBytes / Sectors.BYTES * Sectors.PAYLOAD);
  }

  /** Writes at the disk's full speed, so nothing should be served any more. */
  public void save(Runnable done) {
    device.open(NAME, file -> new Save(file, done).next(), _ -> done.run());
  }

  /**
   * @param done hears whether the cache is now about as warm as it was
   */
  void load(Pace pace, Consumer<Boolean> done) {
    Runnable cold = () -> done.accept(false);
    device.disk.list(
        device.then(
            names -> {
              if (Collections.binarySearch(names, NAME) >= 0) {
                device.open(NAME, file -> new Load(file, pace, done).next(), _ -> cold.run());
              } else {
                cold.run();
              }
            },
            _ -> cold.run()));
  }

  private SectorFile block(DiskFile file, int number) {
    return new SectorFile(device, file, catalog.label().storeId()).from(number * blockSectors);
  }

  private int blockBytes() {
    return blockSectors * Sectors.PAYLOAD;
  }

  private static int checksum(ByteBuffer block) {
    var crc = new CRC32C();
    crc.update(block.slice(END, block.capacity() - END));
    return (int) crc.getValue();
  }

  private record Value(int partition, int tag, long sequence, Version version, byte[] bytes) {}

  private final class Save {
    private final DiskFile file;
    private final Runnable done;
    private final ByteBuffer block =
        ByteBuffer.allocate(blockBytes()).order(ByteOrder.LITTLE_ENDIAN).position(BLOCK_HEADER);
    private final ArrayDeque<Value> found = new ArrayDeque<>();
    private final long mostBlocks = spareBytes.getAsLong() / ((long) blockSectors * Sectors.BYTES);
    private long cursor = Index.FIRST_STRETCH;
    private int blocks;

    Save(DiskFile file, Runnable done) {
      this.file = file;
      this.done = done;
    }

    void next() {
      for (int i = 0; i < STRETCHES_PER_TURN; i++) {
        while (!found.isEmpty() && fits(found.element())) {
          append(found.remove());
        }
        if (!found.isEmpty() || cursor == Index.NO_STRETCH) {
          write(found.isEmpty());
          return;
        }
        cursor = index.walkStretch(cursor, this::visit);
      }
      device.soon(this::next);
    }

    private boolean fits(Value value) {
      return VALUE_HEADER + value.bytes.length <= block.remaining();
    }

    /** One that would fill much of a block is worth a read of its own. */
    private void visit(int ref) {
      byte[] bytes =
          index.cached.isProven(ref) && entries.valueBytes(ref) <= blockBytes() / 4
              ? index.cached.get(ref, false)
              : null;
      if (bytes != null) {
        found.add(
            new Value(
                entries.partition(ref),
                entries.tag(ref),
                entries.sequence(ref),
                entries.version(ref),
                bytes));
      }
    }

    private void append(Value value) {
      block.putInt(value.partition).putInt(value.tag).putLong(value.sequence);
      block.putLong(value.version.counter()).putLong(value.version.writer());
      block.putLong(value.version.step()).putInt(value.bytes.length).put(value.bytes);
    }

    private void write(boolean last) {
      if (blocks >= mostBlocks) {
        finish();
        return;
      }
      block.putInt(END, block.position()).put(LAST, (byte) (last ? 1 : 0));
      block.putInt(0, checksum(block)).clear();
      Runnable more =
          () -> {
            block.clear().position(BLOCK_HEADER);
            next();
          };
      block(file, blocks++)
          .write(
              0,
              block,
              false,
              Pace.atOnce(Work.FOREGROUND),
              last ? this::finish : more,
              _ -> finish());
    }

    private void finish() {
      device.close(file);
      done.run();
    }
  }

  private final class Load {
    private final DiskFile file;
    private final Pace pace;
    private final Consumer<Boolean> done;
    private int blocks;
    private long values;
    private long outdated;

    Load(DiskFile file, Pace pace, Consumer<Boolean> done) {
      this.file = file;
      this.pace = pace;
      this.done = done;
    }

    void next() {
      block(file, blocks++).read(0, blockBytes(), pace, this::take);
    }

    private void take(Span span) {
      ByteBuffer block = span.view(0, blockBytes());
      if (span.worst() != Sectors.Verdict.INTACT || block.getInt(0) != checksum(block)) {
        finish(false);
        return;
      }
      block.position(BLOCK_HEADER).limit(block.getInt(END));
      while (block.hasRemaining()) {
        takeValue(block);
      }
      if (block.get(LAST) != 0 || !index.cached.hasRoomToRefill()) {
        finish(4 * outdated < values);
      } else {
        next();
      }
    }

    private void takeValue(ByteBuffer block) {
      int ref = index.find(block.getInt(), block.getInt(), block.getLong());
      var version = new Version(block.getLong(), block.getLong(), block.getLong());
      byte[] bytes = new byte[block.getInt()];
      block.get(bytes);
      values++;
      if (ref != Index.NONE && entries.version(ref).equals(version)) {
        index.cached.refill(ref, bytes);
      } else {
        outdated++;
      }
    }

    private void finish(boolean warm) {
      device.close(file);
      device.delete(NAME);
      done.accept(warm);
    }
  }
}
