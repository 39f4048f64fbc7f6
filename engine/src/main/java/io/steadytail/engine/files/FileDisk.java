package io.steadytail.engine.files;

import io.steadytail.core.Loop;
import io.steadytail.core.OpenFiles;
import io.steadytail.core.disk.Completion;
import io.steadytail.core.disk.Disk;
import io.steadytail.core.disk.DiskFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A folder in the file system, which is created when it is first used, and never again. */
public final class FileDisk implements Disk, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FileDisk.class);
  private static final int ALIGNMENT_BYTES = 4096;
  private static final int WRITE_HANDLES = 32;

  private static final AtomicInteger OPEN_DISKS = new AtomicInteger();

  private final Path folder;
  private final Channels channels;
  private final IoThreads threads;
  private final Reclaimer reclaimer;
  private final Loop loop;
  private final ChannelFile.Context context;
  private Supplier<OpenFiles> share =
      () -> OpenFiles.OF_THIS_PROCESS.dividedAmong(OPEN_DISKS.get());
  private volatile boolean made;
  private volatile @Nullable Ring ring;

  /**
   * @param direct whether to bypass the page cache, where the file system can
   */
  public FileDisk(Loop loop, Path folder, boolean direct) {
    this.folder = folder.toAbsolutePath();
    channels = new Channels(direct, ALIGNMENT_BYTES);
    this.loop = loop;
    threads = new IoThreads(loop, "io-" + this.folder.getFileName());
    reclaimer =
        new Reclaimer(
            "io-" + this.folder.getFileName() + "-reclaim",
            this.folder.toFile()::getUsableSpace,
            () -> share.get().forDeleted());
    context =
        new ChannelFile.Context(
            threads,
            new Handles(threads, () -> share.get().forReading()),
            new Handles(threads, () -> Math.min(WRITE_HANDLES, share.get().forWriting())));
    OPEN_DISKS.incrementAndGet();
  }

  /** The same, but direct reads go through io_uring where the kernel allows it. */
  public FileDisk(Loop loop, Path folder, boolean direct, Readiness readiness) {
    this(loop, folder, direct);
    if (direct) {
      loop.execute(() -> startRing(readiness));
    }
  }

  /**
   * Replaces this folder's share with one that reads so many files. Call it before any other
   * method.
   */
  public void keepOpenAtMost(int files) {
    share = () -> new OpenFiles(4 * files);
  }

  @Override
  public int alignmentBytes() {
    return ALIGNMENT_BYTES;
  }

  @Override
  public void list(Completion<List<String>> done) {
    threads.background(
        () -> {
          try (var files = Files.list(folder())) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
          }
        },
        done);
  }

  @Override
  public void open(String name, Completion<DiskFile> done) {
    threads.background(
        () -> {
          Path file = folder().resolve(name);
          FileChannel channel = channels.open(file, StandardOpenOption.CREATE);
          try {
            var handle = new Handle<>(channel, () -> channels.open(file));
            return new ChannelFile(context, file, handle, channels.isDirect() ? ring : null);
          } catch (IOException cause) {
            channel.close();
            throw cause;
          }
        },
        Completion.<ChannelFile>of(
            file -> {
              file.opened();
              done.succeeded(file);
            },
            done::failed));
  }

  @Override
  public void rename(String from, String to, Completion<Boolean> done) {
    threads.background(
        () -> {
          Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE);
          return true;
        },
        done);
  }

  @Override
  public void delete(String name, Completion<Boolean> done) {
    threads.background(() -> reclaimer.delete(folder.resolve(name)), done);
  }

  @Override
  public void syncFolder(Completion<Boolean> done) {
    threads.background(() -> sync(folder()), done);
  }

  @Override
  public void freeBytes(Completion<Long> done) {
    threads.background(() -> folder().toFile().getUsableSpace(), done);
  }

  /** Waits briefly for the operations under way. Their callbacks no longer run. */
  @Override
  public void close() {
    OPEN_DISKS.decrementAndGet();
    threads.close();
    reclaimer.close();
    Ring started = ring;
    if (started != null) {
      loop.execute(started::close);
    }
  }

  private void startRing(Readiness readiness) {
    try {
      ring = new Ring(loop, new Linux(), readiness);
    } catch (IOException refusal) {
      LOG.info("No io_uring, so threads read {}: {}", folder, refusal.getMessage());
    }
  }

  /** One that is made again after it was deleted or moved would hide the loss. */
  private Path folder() throws IOException {
    if (!made) {
      create(folder);
      overwriteInPlace();
      made = true;
    }
    return folder;
  }

  /** A full disk lives by overwriting its files, for which btrfs would want new blocks. */
  private void overwriteInPlace() {
    try {
      if (Files.getFileStore(folder).type().equals("btrfs")) {
        new Linux().forbidCopyOnWrite(folder);
      }
    } catch (IOException refusal) {
      LOG.warn("Deletes may stop if the disk of {} fills: {}", folder, refusal.getMessage());
    }
  }

  /** A new folder's own name must be durable too, or a power cut could take all that is in it. */
  private static void create(Path path) throws IOException {
    Path parent = path.getParent();
    if (parent != null && !Files.isDirectory(path)) {
      create(parent);
      Files.createDirectories(path);
      sync(parent);
    }
  }

  private static boolean sync(Path directory) throws IOException {
    try (var channel = FileChannel.open(directory, StandardOpenOption.READ)) {
      channel.force(true);
      return true;
    }
  }
}
