package io.steadytail.engine;

import io.steadytail.core.Loop;
import io.steadytail.core.disk.Completion;
import io.steadytail.core.disk.Disk;
import io.steadytail.core.disk.DiskFile;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.io.Sectors;
import io.steadytail.testkit.SimWorld;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.agrona.collections.Int2ObjectHashMap;

/** A faultless folder whose files may begin with computed contents, and so take no room. */
final class SparseDisk implements Disk {

  private static final long LATENCY_NANOS = 100_000;

  long listedNames;
  long manifestBytes;
  private final Map<String, File> files = new TreeMap<>();
  private final SimWorld world;
  private final Loop loop;

  SparseDisk(SimWorld world, Loop loop) {
    this.world = world;
    this.loop = loop;
  }

  void add(String name, long sizeBytes, IntFunction<byte[]> sectors) {
    files.put(name, new File(false, sizeBytes, sectors));
  }

  void garble(String name, int sector) {
    files.get(name).written.put(sector, new byte[Sectors.BYTES]);
  }

  @Override
  public int alignmentBytes() {
    return 4096;
  }

  @Override
  public void list(Completion<List<String>> done) {
    listedNames += files.size();
    later(() -> List.copyOf(files.keySet()), done);
  }

  @Override
  public void open(String name, Completion<DiskFile> done) {
    var empty = new File(name.startsWith("manifest"), 0, _ -> new byte[Sectors.BYTES]);
    later(() -> files.computeIfAbsent(name, _ -> empty), done);
  }

  @Override
  public void rename(String from, String to, Completion<Boolean> done) {
    later(() -> files.put(to, files.remove(from)) == null, done);
  }

  @Override
  public void delete(String name, Completion<Boolean> done) {
    later(() -> remove(name), done);
  }

  boolean remove(String name) {
    return files.remove(name) != null;
  }

  @Override
  public void syncFolder(Completion<Boolean> done) {
    later(() -> true, done);
  }

  @Override
  public void freeBytes(Completion<Long> done) {
    later(() -> 1L << 40, done);
  }

  /** The work is no task of the loop's, as it would be another thread's. */
  private <T> void later(Supplier<T> work, Completion<T> done) {
    world.schedule(
        LATENCY_NANOS,
        () -> {
          T result = work.get();
          loop.execute(() -> done.succeeded(result));
        });
  }

  private final class File implements DiskFile {
    private final Int2ObjectHashMap<byte[]> written = new Int2ObjectHashMap<>();
    private final boolean isManifest;
    private final IntFunction<byte[]> unwritten;
    private long sizeBytes;

    File(boolean isManifest, long sizeBytes, IntFunction<byte[]> unwritten) {
      this.isManifest = isManifest;
      this.sizeBytes = sizeBytes;
      this.unwritten = unwritten;
    }

    @Override
    public long sizeBytes() {
      return sizeBytes;
    }

    @Override
    public void read(long offset, MemorySegment into, Work work, Completion<Integer> done) {
      later(() -> get(offset, into), done);
    }

    @Override
    public void write(
        long offset, MemorySegment from, boolean sync, Work work, Completion<Boolean> done) {
      later(() -> put(offset, from), done);
    }

    @Override
    public void commit(
        long offset,
        MemorySegment from,
        long markOffset,
        MemorySegment mark,
        Work work,
        Completion<Boolean> done) {
      later(() -> put(offset, from) && put(markOffset, mark), done);
    }

    @Override
    public void sync(Work work, Completion<Boolean> done) {
      later(() -> true, done);
    }

    @Override
    public void truncate(long bytes, Work work, Completion<Boolean> done) {
      throw new UnsupportedOperationException("only a full disk's files are shortened");
    }

    @Override
    public void close() {}

    private int get(long offset, MemorySegment into) {
      int length = Math.clamp(sizeBytes - offset, 0, (int) into.byteSize());
      for (int at = 0; at < length; at += Sectors.BYTES) {
        int sector = (int) ((offset + at) / Sectors.BYTES);
        byte[] bytes = written.containsKey(sector) ? written.get(sector) : unwritten.apply(sector);
        into.asSlice(at).copyFrom(MemorySegment.ofArray(bytes));
      }
      return length;
    }

    private boolean put(long offset, MemorySegment from) {
      for (int at = 0; at < from.byteSize(); at += Sectors.BYTES) {
        byte[] bytes = from.asSlice(at, Sectors.BYTES).toArray(ValueLayout.JAVA_BYTE);
        written.put((int) ((offset + at) / Sectors.BYTES), bytes);
      }
      sizeBytes = Math.max(sizeBytes, offset + from.byteSize());
      manifestBytes += isManifest ? from.byteSize() : 0;
      return true;
    }
  }
}
