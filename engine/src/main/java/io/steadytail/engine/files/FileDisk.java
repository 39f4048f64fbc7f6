package io.steadytail.engine.files;

import io.steadytail.core.Loop;
import io.steadytail.core.disk.Completion;
import io.steadytail.core.disk.Disk;
import io.steadytail.core.disk.DiskFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A folder in the file system, which is created when it is first used. */
public final class FileDisk implements Disk, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FileDisk.class);
  private static final int ALIGNMENT_BYTES = 4096;
  private static final Set<OpenOption> BUFFERED =
      Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);

  private final Path folder;
  private final IoThreads threads;
  private final Reclaimer reclaimer;
  private final Loop loop;
  private volatile boolean direct;
  private volatile @Nullable Ring ring;

  /**
   * @param direct whether to bypass the page cache, where the file system can
   */
  public FileDisk(Loop loop, Path folder, boolean direct) {
    this.folder = folder.toAbsolutePath();
    this.direct = direct;
    this.loop = loop;
    threads = new IoThreads(loop, "io-" + this.folder.getFileName());
    reclaimer = new Reclaimer("io-" + this.folder.getFileName() + "-reclaim");
  }

  /** The same, but direct reads go through io_uring where the kernel allows it. */
  public FileDisk(Loop loop, Path folder, boolean direct, Readiness readiness) {
    this(loop, folder, direct);
    if (direct) {
      loop.execute(() -> startRing(readiness));
    }
  }

  @Override
  public int alignmentBytes() {
    return ALIGNMENT_BYTES;
  }

  @Override
  public void list(Completion<List<String>> done) {
    threads.background(
        () -> {
          try (var files = Files.list(existing(folder))) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
          }
        },
        done);
  }

  @Override
  public void open(String name, Completion<DiskFile> done) {
    threads.background(
        () -> {
          Path file = existing(folder).resolve(name);
          FileChannel channel = channel(file);
          return new ChannelFile(threads, file, channel, direct ? ring : null);
        },
        done);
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
    threads.background(() -> sync(existing(folder)), done);
  }

  @Override
  public void freeBytes(Completion<Long> done) {
    threads.background(() -> existing(folder).toFile().getUsableSpace(), done);
  }

  /** Waits briefly for the operations under way. Their callbacks no longer run. */
  @Override
  public void close() {
    threads.close();
    reclaimer.close();
    Ring started = ring;
    if (started != null) {
      loop.execute(started::close);
    }
  }

  private void startRing(Readiness readiness) {
    try {
      ring = new Ring(loop, readiness);
    } catch (IOException refusal) {
      LOG.info("No io_uring, so threads read {}: {}", folder, refusal.getMessage());
    }
  }

  private FileChannel channel(Path file) throws IOException {
    if (!direct) {
      return FileChannel.open(file, BUFFERED);
    }
    try {
      if (ALIGNMENT_BYTES % Files.getFileStore(folder).getBlockSize() != 0) {
        throw new UnsupportedOperationException("its blocks are larger than 4 KiB");
      }
      var options = new HashSet<>(BUFFERED);
      options.add(directOption());
      return FileChannel.open(file, options);
    } catch (IOException | UnsupportedOperationException refusal) {
      if (refusal instanceof IOException cause && !isInvalidArgument(cause)) {
        throw cause;
      }
      LOG.warn("{} has no direct I/O, so it is buffered: {}", folder, refusal.getMessage());
      direct = false;
      return channel(file);
    }
  }

  /** Named by reflection, because javac's warning about this option can't be suppressed. */
  private static OpenOption directOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException cause) {
      throw new LinkageError("the JDK lacks the module jdk.unsupported", cause);
    }
  }

  private static boolean isInvalidArgument(IOException cause) {
    return String.valueOf(cause.getMessage()).contains("Invalid argument");
  }

  /** A new folder's own name must be durable too, or a power cut could take all that is in it. */
  private static Path existing(Path path) throws IOException {
    Path parent = path.getParent();
    if (parent != null && !Files.isDirectory(path)) {
      existing(parent);
      Files.createDirectories(path);
      sync(parent);
    }
    return path;
  }

  private static boolean sync(Path directory) throws IOException {
    try (var channel = FileChannel.open(directory, StandardOpenOption.READ)) {
      channel.force(true);
      return true;
    }
  }
}
