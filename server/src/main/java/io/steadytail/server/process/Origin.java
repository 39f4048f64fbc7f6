package io.steadytail.server.process;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.READ;

import io.steadytail.engine.format.ManifestFiles;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/**
 * Tells a folder from a copy of its files, by a file that holds its own time of creation. No tool
 * can copy that time, and no restart, rename, remount or change of owner alters it.
 */
final class Origin {
  static final String FILE = "origin";

  /** Tools that skip unchanged files compare times of change to a second or two. */
  private static final long CHANGE_STEP_SECONDS = 2;

  private static final int FIRST_FORMAT_WITH_LEDGER = 5;
  private static final String UPGRADED = "format " + FIRST_FORMAT_WITH_LEDGER + " or later\n";

  private static final int FIRST_FORMAT_WITH_ORIGIN = 4;
  private static final String FORCED = "adopted by force\n";
  private static final String KEEPS_BEAT = "keeps a beat\n";

  private Origin() {}

  /** Whether the file is a copy's, or contradicts the rest of the folder. */
  static boolean isCopy(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    int format = formatOf(folder);
    if (!Files.exists(file)) {
      // A node makes a beat before its store, and the canary after its first origin.
      return Files.exists(folder.resolve(LastRun.CANARY))
          || (format >= FIRST_FORMAT_WITH_ORIGIN && !Beat.isOwn(folder) && !Beat.hasDraft(folder));
    }
    // If only one of the two is unknown, the file has come from another file system.
    return !textOf(file).startsWith(creationOf(file))
        || (says(folder, UPGRADED) && format > 0 && format < FIRST_FORMAT_WITH_LEDGER);
  }

  /** Whether the folder was a copy that only an operator's word made current. */
  static boolean isForced(Path folder) throws IOException {
    return says(folder, FORCED);
  }

  /** False if release 0.4.0 has marked the folder last, which leaves any {@link Beat} as it was. */
  static boolean keepsBeat(Path folder) throws IOException {
    return says(folder, KEEPS_BEAT);
  }

  /** Zero if it is not marked. */
  static long markedAtNanos(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    return Files.exists(file) ? timeOfCreation(file).to(TimeUnit.NANOSECONDS) : 0;
  }

  /**
   * Makes the folder count as the original. The file is always a new one, so that a restore from
   * before now has to replace it. It blocks.
   */
  static void mark(Path folder) throws IOException {
    mark(folder, "");
  }

  private static void mark(Path folder, String note) throws IOException {
    Path file = folder.resolve(FILE);
    Instant changed = Instant.now();
    if (Files.exists(file)) {
      Instant least = Files.getLastModifiedTime(file).toInstant().plusSeconds(CHANGE_STEP_SECONDS);
      changed = changed.isBefore(least) ? least : changed;
    }
    Path draft = folder.resolve(FILE + ".new");
    Files.deleteIfExists(draft);
    // Java gives the time of change where there is none of creation, so that is held still.
    FileTime fixed = FileTime.from(changed.truncatedTo(ChronoUnit.SECONDS));
    Files.setLastModifiedTime(Files.createFile(draft), fixed);
    // Release 0.4.0 looks for this line at the end.
    String upgraded = formatOf(folder) >= FIRST_FORMAT_WITH_LEDGER ? UPGRADED : "";
    Files.setLastModifiedTime(
        Files.writeString(draft, creationOf(draft) + note + KEEPS_BEAT + upgraded), fixed);
    sync(draft);
    // A folder that loses it counts as a copy.
    Replacement.putWithoutGap(draft, file, Origin::sync);
  }

  /** Emptying the file takes no block of a full disk. It blocks. */
  static void markAsCopy(Path folder) throws IOException {
    sync(Files.write(folder.resolve(FILE), new byte[0]));
    sync(folder);
  }

  /** It blocks. */
  static void markAsForced(Path folder) throws IOException {
    mark(folder, FORCED);
  }

  /** The highest that a manifest starts with, or zero. */
  private static int formatOf(Path folder) throws IOException {
    int highest = 0;
    IOException unread = null;
    for (String name : ManifestFiles.NAMES) {
      try (var in = new DataInputStream(Files.newInputStream(folder.resolve(name)))) {
        highest = Math.max(highest, Integer.reverseBytes(in.readInt()));
      } catch (NoSuchFileException | EOFException _) {
        // The store judges a manifest that is lost.
      } catch (IOException cause) {
        unread =
            new IOException(
                "the disk fails to read %s (%s)"
                    .formatted(folder.resolve(name), cause.getMessage()),
                cause);
      }
    }
    if (highest == 0 && unread != null) {
      throw unread;
    }
    return highest;
  }

  private static boolean says(Path folder, String line) throws IOException {
    Path file = folder.resolve(FILE);
    return Files.exists(file) && textOf(file).contains(line);
  }

  private static String textOf(Path file) throws IOException {
    return new String(Files.readAllBytes(file), US_ASCII);
  }

  private static String creationOf(Path file) throws IOException {
    return timeOfCreation(file).toMillis() + "\n";
  }

  private static FileTime timeOfCreation(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).creationTime();
  }

  static void sync(Path path) throws IOException {
    try (var channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }
}
