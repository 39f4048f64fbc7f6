package io.steadytail.server.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.steadytail.engine.log.HighWater;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A file that a running node makes anew each second, and whose time of modification follows from
 * its time of creation. Any older backup brings an older one, which no tool can make fit. Reading
 * it, or changing its owner or its rights, alters neither time.
 *
 * <p>It holds the store's {@link HighWater}, which shows a restore that skips this file.
 *
 * <p>Unlike {@link Origin} it needs no free block. Release 0.4.0 leaves none.
 */
final class Beat {
  static final String FILE = "beat";
  private static final String DRAFT = FILE + ".new";

  /** So that no write, and no plain copy, gives it the right time by chance. */
  private static final long OFFSET_MILLIS = DAYS.toMillis(1);

  /** Without a time of creation its last touch stands in, which comes a moment later. */
  private static final long RENAME_MILLIS = 2000;

  /** It is empty on a full disk. */
  private static final Pattern TEXT =
      Pattern.compile("(?:-?[0-9]+\n(?:store ([0-9a-f]{16}) next ([0-9]{1,18})\n)?)?");

  private static final int MOST_TEXT_BYTES = 128;

  private Beat() {}

  /** It blocks. */
  static void renew(Path folder, HighWater.@Nullable Mark mark) throws IOException {
    Path draft = folder.resolve(DRAFT);
    Files.deleteIfExists(draft);
    long millis = modifiedMillisFor(FileTimes.read(Files.createFile(draft)));
    String reached =
        mark == null
            ? ""
            : "store "
                + HexFormat.of().toHexDigits(mark.storeId())
                + " next "
                + mark.nextBatch()
                + "\n";
    try {
      // The time is for tools that skip a file whose contents are unchanged.
      Files.writeString(draft, millis + "\n" + reached);
    } catch (IOException _) {
      // On a full disk, its times still show any restore that doesn't skip it.
    }
    Files.setLastModifiedTime(draft, FileTime.fromMillis(millis));
    long startNanos = System.nanoTime();
    Origin.sync(draft);
    if (!FileTimes.read(draft).hasCreation()) {
      // The rename must fit, however long the sync took.
      long syncMillis = NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      Files.setLastModifiedTime(draft, FileTime.fromMillis(millis + syncMillis));
    }
    Replacement.put(draft, folder.resolve(FILE), Origin::sync);
  }

  /** A file with other contents is no beat, and so shows nothing. */
  static boolean isCopy(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    if (!Files.exists(file)) {
      return false;
    }
    FileTimes times = FileTimes.read(file);
    return !fits(times) && isCurrent(times, folder) && TEXT.matcher(textOf(file)).matches();
  }

  /** One from before the last {@link Origin} was judged, or left by a release that ignores it. */
  private static boolean isCurrent(FileTimes times, Path folder) throws IOException {
    return madeAtMillis(times) >= NANOSECONDS.toMillis(Origin.markedAtNanos(folder));
  }

  /** A power cut can take its name, but then leaves the draft of the next. */
  static boolean isMissing(Path folder) {
    return Files.notExists(folder.resolve(FILE)) && Files.notExists(folder.resolve(DRAFT));
  }

  /** A copied one has none: it may have been read after the store's files. */
  static Optional<HighWater.Mark> markIn(Path folder) throws IOException {
    Optional<FileTimes> times = FileTimes.of(folder.resolve(FILE));
    return times.isPresent()
            && fits(times.get())
            && (Origin.keepsBeat(folder) || isCurrent(times.get(), folder))
        ? markCopiedTo(folder)
        : Optional.empty();
  }

  /** For the copy of a store that had stopped for good. */
  static Optional<HighWater.Mark> markCopiedTo(Path folder) {
    Matcher text = TEXT.matcher(textOf(folder.resolve(FILE)));
    return text.matches() && text.group(1) != null
        ? Optional.of(
            new HighWater.Mark(
                HexFormat.fromHexDigitsToLong(text.group(1)), Long.parseLong(text.group(2))))
        : Optional.empty();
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
    return (madeAtMillis(times) - OFFSET_MILLIS) | 1;
  }

  private static long madeAtMillis(FileTimes times) {
    return NANOSECONDS.toMillis(times.hasCreation() ? times.created() : times.touched());
  }
}
