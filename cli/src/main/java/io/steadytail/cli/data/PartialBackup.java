package io.steadytail.cli.data;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.data.BackupFile.Checkpoint;
import io.steadytail.cli.data.BackupFile.Encoder;
import io.steadytail.cli.data.BackupFile.Header;
import io.steadytail.cli.data.BackupFile.Part;
import io.steadytail.linux.Descriptor;
import io.steadytail.linux.OpenFileLock;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** {@code FILE.partial}, which a later run takes up from its last checkpoint. */
final class PartialBackup implements Closeable {
  final Encoder out;

  private final Path target;
  private final Path path;
  private final FileChannel channel;
  private @Nullable OpenFileLock lock;
  private CompletableFuture<?> syncing = CompletableFuture.completedFuture(true);

  PartialBackup(Path target) throws IOException {
    this.target = target;
    path = target.resolveSibling(target.getFileName() + ".partial");
    channel =
        FileChannel.open(
            path,
            Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    out = new Encoder(Channels.newOutputStream(channel));
  }

  /** Returns the cursor that an earlier run got to, if any. */
  byte @Nullable [] begin(Header header) throws IOException {
    lock =
        OpenFileLock.tryTake(path)
            .orElseThrow(() -> new CommandFailure("another backup is writing " + path));
    // Pages whose write has failed stay in the cache, where they pass for saved.
    channel.force(false);
    try (var descriptor = new Descriptor(path)) {
      descriptor.dropCachedPages();
    }
    var earlier = new BackupFile.Reader(path, Channels.newInputStream(channel));
    if (channel.size() > 0 && !earlier.header().equals(header)) {
      throw new CommandFailure(path + " is from another cluster or another --after: delete it");
    }
    long kept = channel.size() == 0 ? 0 : findLastCheckpoint(earlier);
    channel.truncate(kept).position(Math.max(0, kept - Integer.BYTES));
    if (kept == 0) {
      out.begin(header);
    } else {
      out.resume(earlier.lastSums());
    }
    return earlier.cursor();
  }

  /** The disk then works during the copy, and not after it. */
  void syncInBackground() {
    if (syncing.isDone()) {
      awaitSync();
      syncing = syncing.thenRunAsync(this::sync);
    }
  }

  void publish() throws IOException {
    awaitSync();
    channel.force(true);
    BackupFile.publish(path, target);
  }

  @Override
  public void close() throws IOException {
    try {
      channel.close();
    } finally {
      if (lock != null) {
        lock.close();
      }
    }
  }

  private void awaitSync() {
    syncing.exceptionally(_ -> null).join();
    if (syncing.isCompletedExceptionally()) {
      // Linux reports a failed write to one sync only.
      throw new CommandFailure("can't write " + path + ": " + syncing.exceptionNow().getMessage());
    }
  }

  private void sync() {
    try {
      channel.force(false);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure.getMessage(), failure);
    }
  }

  private long findLastCheckpoint(BackupFile.Reader earlier) throws IOException {
    long end = 0;
    try {
      for (Part part = earlier.next(); part != null; part = earlier.next()) {
        end = part instanceof Checkpoint ? channel.position() - earlier.bytesAhead() : end;
      }
    } catch (CommandFailure | UncheckedIOException _) {
      return end;
    }
    // It may be a second name of a backup that was published.
    throw new CommandFailure(path + " is a whole backup: rename or delete it");
  }
}
