package io.steadytail.server.process;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.steadytail.engine.log.HighWater;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Moves a stopped node by copying its folder, so that only one of the two can start again. The mark
 * is made before the copy, so both have it, and the operator clears it on one.
 */
public final class FolderMove {
  private static final String MARK = "handed-over";

  /** The mark's name after an adoption, by which a repeat of the command is known. */
  private static final String USED_MARK = "adopted";

  private FolderMove() {}

  /** A node may not start from this folder, and starting it again won't help. */
  public static final class HandedOver extends IOException {
    private static final long serialVersionUID = 1;

    private HandedOver(Path folder) {
      super(
          folder
              + " was handed over, so no node starts from it. If it is the copy that takes over,"
              + " run: steadytail node adopt "
              + folder
              + " TICKET");
    }
  }

  /** Call it with the folder locked. */
  static void requireNotHandedOver(Path folder) throws HandedOver {
    if (Files.exists(folder.resolve(MARK))) {
      throw new HandedOver(folder);
    }
  }

  /**
   * Marks a folder, so that neither it nor any copy made from now on starts by itself.
   *
   * @return the ticket with which such a copy is adopted
   */
  public static String handOver(Path folder) throws IOException {
    try (var _ = lock(folder)) {
      if (isCopy(folder)) {
        throw new IOException(
            folder + " is itself a copy, which may be old. Let its node catch up first");
      }
      for (Path shard : shardsOf(folder)) {
        var last = new LastRun(shard, Host.THIS);
        markAsStopped(shard, last, last.reached());
      }
      Files.deleteIfExists(folder.resolve(LastRun.LINK_OF_0_5));
      HandOverMark mark = HandOverMark.of(subfoldersOf(folder));
      mark.write(folder.resolve(MARK));
      Origin.sync(folder);
      Beat.awaitAge();
      return mark.ticket();
    }
  }

  /**
   * Makes a copy of a folder that was handed over the node's own.
   *
   * @param ticket that of the last hand-over. Only force does without one
   * @param force the operator's word that it lacks nothing and that no other will start, though it
   *     was never handed over, or can't be told from the original
   */
  public static void adopt(Path folder, @Nullable String ticket, boolean force) throws IOException {
    try (var _ = lock(folder)) {
      boolean isMarked = Files.exists(folder.resolve(MARK));
      if (!isMarked && !isCopy(folder)) {
        if (ticket != null && markWith(ticket, folder.resolve(USED_MARK)).isPresent()) {
          Origin.sync(folder); // The first run may have been killed before this.
          return;
        } else if (ticket != null) {
          throw notFromHandOver(folder, ticket);
        } else if (!force) {
          throw new IOException(
              folder + " is its node's own already, so there is nothing to adopt");
        }
      }
      if (!force && !isMarked) {
        throw new IOException(
            folder
                + " was not handed over. If it was copied after its node had stopped, and the"
                + " original will never start again, add --force");
      }
      if (!force && !isCopy(folder)) {
        throw new IOException(
            folder
                + " is the original, or a snapshot of its volume. If no other copy of it has been"
                + " adopted, or ever will be, add --force");
      }
      if (ticket != null) {
        requireAsHandedOver(folder, ticket);
      } else if (!force) {
        throw new IOException(
            folder
                + " may be left from an earlier move. Add the ticket that 'steadytail node"
                + " hand-over' prints for the original");
      }
      DataFolder.syncCopy(folder);
      boolean isKnownCurrent = ticket != null || (isMarked && !isCopy(folder));
      for (Path shard : shardsOf(folder)) {
        if (isKnownCurrent) {
          // Only an opening can tell whether the log has come that far.
          markAsStopped(shard, new LastRun(shard, Host.THIS), Beat.markCopiedTo(shard));
        } else {
          Files.deleteIfExists(shard.resolve(Beat.FILE));
          Files.deleteIfExists(shard.resolve(Beat.DRAFT));
          Origin.markAsForced(shard);
        }
      }
      Files.deleteIfExists(folder.resolve(LastRun.LINK_OF_0_5));
      if (isMarked) {
        Files.move(folder.resolve(MARK), folder.resolve(USED_MARK), ATOMIC_MOVE);
      }
      Origin.sync(folder);
    }
  }

  /** Vouches for the files as they are. A change of their owner may follow. */
  private static void markAsStopped(Path shard, LastRun last, Optional<HighWater.Mark> reached)
      throws IOException {
    Beat.renew(shard, reached.orElse(null), last.latestChangeNanos());
    Origin.mark(shard);
    LastRun.resetCanary(shard);
    new StopMark(last.end().orElse(null)).write(shard);
    MemoryMark.delete(Host.THIS, shard);
  }

  private static void requireAsHandedOver(Path folder, String ticket) throws IOException {
    HandOverMark mark =
        markWith(ticket, folder.resolve(MARK)).orElseThrow(() -> notFromHandOver(folder, ticket));
    Optional<String> lacking = mark.lackedBy(subfoldersOf(folder));
    if (lacking.isPresent()) {
      throw new IOException(
          folder.resolve(lacking.get())
              + " is missing, or not as it was handed over. Copy the original again, to a new folder");
    }
  }

  private static Optional<HandOverMark> markWith(String ticket, Path file) throws IOException {
    return Files.exists(file)
        ? Optional.of(HandOverMark.read(file)).filter(mark -> mark.ticket().equals(ticket.strip()))
        : Optional.empty();
  }

  private static IOException notFromHandOver(Path folder, String ticket) {
    return new IOException(
        "%s is not from the hand-over with the ticket %s. Copy the original again, to a new folder"
            .formatted(folder, ticket.strip()));
  }

  private static List<Path> subfoldersOf(Path folder) throws IOException {
    List<Path> subfolders = new ArrayList<>(shardsOf(folder));
    subfolders.add(folder.resolve(DataFolder.CONTROL));
    return subfolders;
  }

  private static DataFolder lock(Path folder) throws IOException {
    if (!Files.isRegularFile(folder.resolve(DataFolder.CONTROL).resolve("node"))) {
      throw new IOException(folder + " is not the data folder of a node that has joined a cluster");
    }
    return DataFolder.lockStopped(folder, Host.THIS);
  }

  private static boolean isCopy(Path folder) throws IOException {
    for (Path shard : shardsOf(folder)) {
      if (new LastRun(shard, Host.THIS).isCopy() || Origin.isForced(shard)) {
        return true;
      }
    }
    return false;
  }

  private static List<Path> shardsOf(Path folder) throws IOException {
    try (var entries = Files.list(folder)) {
      return entries
          .filter(entry -> String.valueOf(entry.getFileName()).matches("shard-[0-9]+"))
          .filter(Files::isDirectory)
          .toList();
    }
  }
}
