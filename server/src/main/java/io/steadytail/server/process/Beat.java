package io.steadytail.server.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.steadytail.engine.log.HighWater;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HexFormat;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A file that a running node makes anew each second, and whose time of modification follows from
 * its time of creation. Any older backup brings an older one, which no tool can make fit. Reading
 * it, or changing its owner or its rights, alters neither time.
 *
 * <p>It says until when the node was alive, which is what {@link LastRun} needs, and holds the
 * store's {@link HighWater}. Unlike {@link Origin} it needs no free block. Release 0.4.0 leaves
 * none.
 */
final class Beat {
  static final String FILE = "beat";
  static final String DRAFT = FILE + ".new";

  /** So that no write, and no plain copy, gives it the right time by chance. */
  private static final long OFFSET_MILLIS = DAYS.toMillis(1);

  /** Without a time of creation its last touch stands in, which comes a moment later. */
  private static final long RENAME_MILLIS = 2000;

  /** It is empty on a full disk. */
  private static final Pattern TEXT =
      Pattern.compile("(?:(-?[0-9]{1,13})\n(?:store ([0-9a-f]{16}) next ([0-9]{1,18})\n)?)?");

  private static final int MOST_TEXT_BYTES = 128;

  /** A beat that has no room for its text keeps the store's position in such a name. */
  static final String POSITION_PREFIX = "reached-";

  private static final MarkFiles POSITIONS = new MarkFiles(POSITION_PREFIX);

  /** Fills a file, or fails as on a full disk. */
  interface Writer {
    void write(Path file, String text) throws IOException;
  }

  private Beat() {}

  /**
   * It blocks.
   *
   * @param latestNanos the latest time that the store's files may show, if that is in the future
   */
  static void renew(Path folder, HighWater.@Nullable Mark mark, long latestNanos)
      throws IOException {
    renew(folder, mark, latestNanos, Files::writeString);
  }

  static void renew(Path folder, HighWater.@Nullable Mark mark, long latestNanos, Writer writer)
      throws IOException {
    Path draft = folder.resolve(DRAFT);
    Files.deleteIfExists(draft);
    try {
      Files.createFile(draft);
    } catch (IOException cause) {
      rewrite(folder.resolve(FILE), textFor(mark, latestNanos));
      throw cause;
    }
    FileTimes made = FileTimes.read(draft);
    long millis = modifiedMillisFor(made);
    try {
      writer.write(draft, textFor(mark, Math.max(latestNanos, madeAtNanos(made))));
    } catch (IOException _) {
      // On a full disk, its times still say when it was made.
    }
    Files.setLastModifiedTime(draft, FileTime.fromMillis(millis));
    long startNanos = System.nanoTime();
    Origin.sync(draft);
    if (!FileTimes.read(draft).hasCreation()) {
      // The rename must fit, however long the sync took.
      long syncMillis = NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      Files.setLastModifiedTime(draft, FileTime.fromMillis(millis + syncMillis));
    }
    long id = idOf(FileTimes.read(draft));
    if (mark != null && Files.size(draft) == 0) {
      try {
        POSITIONS.create(folder, id, mark);
      } catch (IOException _) {
        // With no inode either, a beat without a position is still better than none.
      }
    }
    Path file = folder.resolve(FILE);
    boolean wasEmpty = FileTimes.of(file).isEmpty();
    Replacement.put(draft, file, Origin::sync);
    if (wasEmpty) {
      POSITIONS.deleteAllBut(folder, id);
    }
  }

  /** Without a free inode the store still writes, so the old beat must say that it does. */
  private static void rewrite(Path file, String text) throws IOException {
    FileTimes times = FileTimes.read(file);
    if (times.hasCreation() && fits(times)) {
      try {
        Files.writeString(file, text, WRITE);
      } finally {
        Files.setLastModifiedTime(file, FileTime.fromMillis(modifiedMillisFor(times)));
      }
      Origin.sync(file);
    }
  }

  /** Release 0.5.0 reads it too, and writes the time with the same offset. */
  private static String textFor(HighWater.@Nullable Mark mark, long latestNanos) {
    String time = (NANOSECONDS.toMillis(latestNanos) - OFFSET_MILLIS) + "\n";
    return mark == null
        ? time
        : time
            + ("store " + HexFormat.of().toHexDigits(mark.storeId()))
            + (" next " + mark.nextBatch() + "\n");
  }

  /**
   * Whether it was put back or deleted. A file with other contents is no beat, and shows nothing.
   */
  static boolean isCopy(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    if (!Files.exists(file)) {
      return Origin.keepsBeat(folder) && !Origin.isForced(folder) && !hasDraft(folder);
    }
    FileTimes times = FileTimes.read(file);
    return !fits(times) && isCurrent(times, folder) && TEXT.matcher(textOf(file)).matches();
  }

  /** Whether there is one that the folder's last node made. */
  static boolean isOwn(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    return Files.exists(file)
        && fits(FileTimes.read(file))
        && isCurrent(FileTimes.read(file), folder);
  }

  /** One from before the {@link Origin} of a release that ignores it says nothing. */
  private static boolean isCurrent(FileTimes times, Path folder) throws IOException {
    return Origin.keepsBeat(folder) || madeAtNanos(times) >= Origin.markedAtNanos(folder);
  }

  /** A power cut can take its name, but then leaves the draft of the next. */
  static boolean hasDraft(Path folder) {
    return Files.exists(folder.resolve(DRAFT));
  }

  /** The latest time at which its node is known to have run. */
  static OptionalLong latestNanosIn(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    if (!isOwn(folder)) {
      return Files.notExists(file) && hasDraft(folder) && Origin.keepsBeat(folder)
          ? OptionalLong.of(FileTimes.read(folder.resolve(DRAFT)).touched())
          : OptionalLong.empty();
    }
    Matcher text = TEXT.matcher(textOf(file));
    long saidMillis =
        text.matches() && text.group(1) != null ? Long.parseLong(text.group(1)) + OFFSET_MILLIS : 0;
    return OptionalLong.of(
        Math.max(madeAtNanos(FileTimes.read(file)), MILLISECONDS.toNanos(saidMillis)));
  }

  /** A number that no earlier beat of the folder had. */
  static long idOf(Path folder) throws IOException {
    return idOf(FileTimes.read(folder.resolve(FILE)));
  }

  private static long idOf(FileTimes times) {
    return times.hasCreation() ? times.created() : times.modified();
  }

  /** A copied one has none: it may have been read after the store's files. */
  static Optional<HighWater.Mark> markIn(Path folder) throws IOException {
    if (!isOwn(folder)) {
      return Optional.empty();
    }
    Optional<HighWater.Mark> said = markCopiedTo(folder);
    return said.isPresent() ? said : POSITIONS.find(folder).flatMap(MarkFiles::markOf);
  }

  /** For the copy of a store that had stopped for good. */
  static Optional<HighWater.Mark> markCopiedTo(Path folder) {
    Matcher text = TEXT.matcher(textOf(folder.resolve(FILE)));
    return text.matches() && text.group(2) != null
        ? Optional.of(
            new HighWater.Mark(
                HexFormat.fromHexDigitsToLong(text.group(2)), Long.parseLong(text.group(3))))
        : Optional.empty();
  }

  /** Without times of creation, a copy of a new beat fits too. It waits until none can. */
  static void awaitAge() throws InterruptedIOException {
    try {
      // The files' clock has a coarse tick.
      Thread.sleep(RENAME_MILLIS + 50);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  /** One that can't be read is judged by its times alone. */
  private static String textOf(Path file) {
    try (var in = Files.newInputStream(file)) {
      return new String(in.readNBytes(MOST_TEXT_BYTES), ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }

  static boolean fits(FileTimes times) {
    long expected = modifiedMillisFor(times);
    long found = NANOSECONDS.toMillis(times.modified());
    // A tool that puts a time of access back may round the other time down to a second.
    return times.hasCreation()
        ? found == expected || found == expected - expected % 1000
        : Math.abs(found - expected) < RENAME_MILLIS;
  }

  /** Never a whole second, which would pass for the rounded time of a later one. */
  static long modifiedMillisFor(FileTimes times) {
    return (NANOSECONDS.toMillis(madeAtNanos(times)) - OFFSET_MILLIS) | 1;
  }

  private static long madeAtNanos(FileTimes times) {
    return times.hasCreation() ? times.created() : times.touched();
  }
}
