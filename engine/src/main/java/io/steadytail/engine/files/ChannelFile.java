package io.steadytail.engine.files;

import io.steadytail.core.disk.Completion;
import io.steadytail.core.disk.DiskFile;
import io.steadytail.core.pace.Work;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An open file, whose fields belong to the loop. Reads go through the ring if there is one. Writes
 * always take a thread: the kernel updates the file's times in the caller, and that may block.
 */
final class ChannelFile implements DiskFile {
  private static final int BLOCK_BYTES = 4096;

  /**
   * What a folder's files share.
   *
   * @param reading the descriptors that serve reads
   * @param writing those that serve only writes, of which few are needed
   */
  record Context(IoThreads threads, Handles reading, Handles writing) {}

  /** The same file again, for the ring, since a channel hides its descriptor. */
  private static final class Descriptor implements Closeable {
    /** Like a channel's, it is closed once a store that was dropped with open files is gone. */
    private static final Cleaner CLEANER = Cleaner.create();

    private final int number;
    private final Cleaner.Cleanable closer;

    Descriptor(int number) {
      this.number = number;
      closer = CLEANER.register(this, () -> new Linux().close(number));
    }

    @Override
    public void close() {
      closer.clean();
    }
  }

  private final IoThreads threads;
  private final @Nullable Ring ring;
  private final Handles reading;
  private final Handles writing;
  private final Handle<FileChannel> channel;
  private final Handle<Descriptor> descriptor;
  private final BooleanSupplier idle = this::isIdle;
  private final int readUnitBytes;
  private long sizeBytes;
  private int inFlight;
  private boolean unsynced;
  private boolean closing;

  /** It blocks. Call {@link #opened} on the loop afterwards. */
  ChannelFile(Context context, Path file, Handle<FileChannel> channel, @Nullable Ring ring)
      throws IOException {
    this.ring = ring;
    this.channel = channel;
    threads = context.threads;
    reading = context.reading;
    writing = ring == null ? reading : context.writing;
    descriptor = new Handle<>(null, () -> new Descriptor(new Linux().openDirect(file)));
    sizeBytes = channel.get().size();
    readUnitBytes =
        ring == null
            ? BLOCK_BYTES
            : new Linux().directUnitBytes(descriptor.get().number, BLOCK_BYTES);
  }

  void opened() {
    writing.use(channel, idle);
    if (ring != null) {
      reading.use(descriptor, idle);
    }
  }

  @Override
  public long sizeBytes() {
    return sizeBytes;
  }

  /** A channel insists on the file system's block. The descriptor takes the device's. */
  @Override
  public int readUnitBytes() {
    return readUnitBytes;
  }

  @Override
  public void read(long offset, MemorySegment into, Work work, Completion<Integer> done) {
    Completion<Integer> tracked = tracked(0, done);
    reading.use(ring == null ? channel : descriptor, idle);
    long leastBytes = Math.clamp(sizeBytes - offset, 0, into.byteSize());
    Runnable onThread = () -> threads.read(work, () -> readBlocking(offset, into), tracked);
    Descriptor open = descriptor.ifOpen();
    if (ring != null && ring.hasRoom() && open != null) {
      ring.read(open.number, offset, into, leastBytes, tracked, onThread);
    } else {
      onThread.run();
    }
  }

  @Override
  public void write(
      long offset, MemorySegment from, boolean sync, Work work, Completion<Boolean> done) {
    Completion<Boolean> tracked = tracked(offset + from.byteSize(), done);
    writing.use(channel, idle);
    unsynced = !sync || (unsynced && inFlight > 1);
    threads.write(work, () -> writeBlocking(offset, from, sync), tracked);
  }

  /** One task, which spares two changes of thread and a wait for the loop's turn. */
  @Override
  public void commit(
      long offset,
      MemorySegment from,
      long markOffset,
      MemorySegment mark,
      Work work,
      Completion<Boolean> done) {
    long end = Math.max(offset + from.byteSize(), markOffset + mark.byteSize());
    Completion<Boolean> tracked = tracked(end, done);
    writing.use(channel, idle);
    unsynced &= inFlight > 1;
    threads.write(
        work,
        () -> writeBlocking(offset, from, true) && writeBlocking(markOffset, mark, true),
        tracked);
  }

  @Override
  public void sync(Work work, Completion<Boolean> done) {
    Completion<Boolean> tracked = tracked(0, done);
    writing.use(channel, idle);
    unsynced &= inFlight > 1;
    threads.write(work, this::force, tracked);
  }

  @Override
  public void truncate(long bytes, Work work, Completion<Boolean> done) {
    sizeBytes = Math.min(sizeBytes, bytes);
    writing.use(channel, idle);
    threads.write(
        work,
        () -> {
          channel.get().truncate(bytes);
          return force();
        },
        tracked(0, done));
  }

  @Override
  public void close() {
    closing = true;
    if (inFlight == 0) {
      writing.release(channel);
      reading.release(descriptor);
    }
  }

  /** A descriptor that is opened later might not hear that writing back has failed. */
  private boolean isIdle() {
    return inFlight == 0 && !unsynced;
  }

  /** Linux may end a read early for many reasons, and only the next says which it was. */
  private int readBlocking(long offset, MemorySegment into) throws IOException {
    int got = 0;
    // Part of a unit means the end of the file, and direct I/O could not go on from there.
    for (int more = 1; more > 0 && got < into.byteSize() && got % readUnitBytes == 0; ) {
      MemorySegment rest = into.asSlice(got);
      more =
          ring == null
              ? channel.get().read(rest.asByteBuffer(), offset + got)
              : new Linux().read(descriptor.get().number, offset + got, rest);
      got += Math.max(0, more);
    }
    return got;
  }

  private boolean writeBlocking(long offset, MemorySegment from, boolean sync) throws IOException {
    ByteBuffer bytes = from.asByteBuffer();
    while (bytes.hasRemaining()) {
      channel.get().write(bytes, offset + bytes.position());
    }
    return !sync || force();
  }

  private boolean force() throws IOException {
    channel.get().force(false);
    return true;
  }

  private <T> Completion<T> tracked(long endOffset, Completion<T> done) {
    inFlight++;
    return new Completion<>() {
      @Override
      public void succeeded(T result) {
        sizeBytes = Math.max(sizeBytes, endOffset);
        ended();
        done.succeeded(result);
      }

      @Override
      public void failed(IOException cause) {
        ended();
        done.failed(cause);
      }
    };
  }

  private void ended() {
    if (--inFlight == 0 && closing) {
      close();
    }
  }
}
