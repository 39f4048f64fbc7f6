package io.steadytail.server.process;

import io.steadytail.engine.log.HighWater;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Says that a store was closed in order, and where its log ended. It is an empty file that holds
 * this in its name, so a full disk has room for it. It counts only beside the {@link Beat} that it
 * names, and only while it is the very file that the stop made. Every start deletes it, so a backup
 * can't bring it back, even where the beat has stayed for lack of a free inode.
 *
 * @param end null if the store never opened, or the folder was moved, with no end known
 */
record StopMark(HighWater.@Nullable Mark end) {
  static final String PREFIX = "stopped-";
  private static final MarkFiles FILES = new MarkFiles(PREFIX);

  /** Call it after the folder's last beat. It blocks. */
  void write(Path shard) throws IOException {
    deleteAll(shard);
    FILES.create(shard, Beat.idOf(shard), end);
    Origin.sync(shard);
  }

  /** The folder must have a beat that fits. It blocks. */
  static Optional<StopMark> read(Path shard) throws IOException {
    Optional<Path> file = FILES.find(shard);
    return file.isPresent() && Beat.fits(FileTimes.read(file.get()))
        ? Optional.of(new StopMark(MarkFiles.markOf(file.get()).orElse(null)))
        : Optional.empty();
  }

  static void deleteAll(Path shard) throws IOException {
    FILES.deleteAll(shard);
  }
}
