package io.steadytail.server.process;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.steadytail.engine.log.HighWater;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Judges whether a shard's folder is as its node left it, by one rule: <b>a store file that has
 * changed since the node's last {@link Beat} makes the folder a copy.</b> The rule goes by each
 * file's time of last change of any kind, which no tool can set.
 *
 * <p>A change of owner moves that time too. It is excused only where the end of the log is known,
 * from a {@link StopMark} or a {@link MemoryMark}, since the store then proves at its opening that
 * it reaches that end. After a power cut nothing could tell it from a restore.
 *
 * <p>Its methods block. See journal/restored-files.md.
 */
final class LastRun {
  /**
   * A file that each start writes, so that any other change of it shows a tool that went over the
   * whole folder. Releases 0.4.0 and 0.5.0 keep their list of files in it.
   */
  static final String CANARY = "ledger";

  /** A link beside the shards' folders, which release 0.5.0 makes at each start. */
  static final String LINK_OF_0_5 = "owner";

  private static final Pattern STORE_FILE = Pattern.compile("manifest-[ab]|(?:log|run)-[0-9]+");

  private final Path shard;
  private final Host host;
  private final OptionalLong beat;
  private final Optional<StopMark> stop;
  private final Optional<HighWater.Mark> memory;
  private final List<FileTimes> files;

  LastRun(Path shard, Host host) throws IOException {
    this.shard = shard;
    this.host = host;
    beat = Beat.latestNanosIn(shard);
    stop = Beat.isOwn(shard) ? StopMark.read(shard) : Optional.empty();
    memory = MemoryMark.read(host, shard);
    files = storeFiles(shard);
  }

  /** Whether it was copied here, or had files put back. */
  boolean isCopy() throws IOException {
    return Origin.isCopy(shard) || Beat.isCopy(shard) || hasChanged();
  }

  /** Where the log ended, if that is known exactly. */
  Optional<HighWater.Mark> end() {
    return memory.or(() -> stop.map(StopMark::end));
  }

  /** How far the log had come at least. */
  Optional<HighWater.Mark> reached() throws IOException {
    return Stream.concat(end().stream(), Beat.markIn(shard).stream())
        .max(Comparator.comparingLong(HighWater.Mark::nextBatch));
  }

  /**
   * Whether the store's opening can stand in for the files' times. Release 0.5.0 leaves no sign of
   * an orderly stop, so its last beat must do if the folder has changed owners.
   */
  boolean isEndKnown() {
    return stop.isPresent() || memory.isPresent() || isOfRelease05();
  }

  /** It lies in the future if the clock has been set back. */
  long latestChangeNanos() {
    return files.stream().mapToLong(FileTimes::touched).max().orElse(0);
  }

  private boolean hasChanged() throws IOException {
    // Files that were copied before the store last ran here, or was adopted, have been judged.
    long judged =
        files.stream()
            .mapToLong(FileTimes::modified)
            .reduce(Math.max(Origin.markedAtNanos(shard), beat.orElse(0)), Math::max);
    if (files.stream().anyMatch(file -> file.wasPutBackAfter(judged))) {
      return true;
    }
    if (beat.isEmpty()) {
      return false;
    }
    if (isOfRelease05()) {
      if (FileTimes.of(shard.resolve(CANARY)).isEmpty()) {
        // It makes no beats while a store opens, and this file is empty until then.
        return false;
      }
      if (FileTimes.read(shard.resolveSibling(LINK_OF_0_5)).createdMillis()
          > NANOSECONDS.toMillis(beat.getAsLong())) {
        return true;
      }
    }
    long limit = beat.getAsLong() + host.beatLag().toNanos();
    boolean isSwept = isSwept();
    if (!isEndKnown() || (isOfRelease05() && !isSwept)) {
      return files.stream().anyMatch(file -> file.touched() > limit);
    }
    // The opening judges plain writes, so that a beat which lagged condemns nothing.
    return files.stream()
        .anyMatch(
            file ->
                (file.hasCreation() && file.created() > limit)
                    || (!isSwept && file.isTouchedSinceWritten() && file.touched() > limit));
  }

  private boolean isSwept() throws IOException {
    Path canary = shard.resolve(CANARY);
    return Files.exists(canary) && FileTimes.read(canary).isTouchedSinceWritten();
  }

  private boolean isOfRelease05() {
    return Files.exists(shard.resolveSibling(LINK_OF_0_5), NOFOLLOW_LINKS);
  }

  /** Call it once a beat has vouched for the files as they are. */
  static void resetCanary(Path shard) throws IOException {
    if (Files.exists(shard.resolve(Origin.FILE))) {
      Path canary = Files.write(shard.resolve(CANARY), new byte[0]);
      try (var file = new RandomAccessFile(canary.toFile(), "rw")) {
        // Tools such as tar don't touch an empty file. A hole takes no block of a full disk.
        file.setLength(1);
      }
      Origin.sync(canary);
    }
  }

  private static List<FileTimes> storeFiles(Path shard) throws IOException {
    Predicate<String> listed = STORE_FILE.asMatchPredicate().and(ListedFiles.in(shard));
    List<FileTimes> found = new ArrayList<>();
    try (var files =
        Files.newDirectoryStream(shard, file -> listed.test(String.valueOf(file.getFileName())))) {
      for (Path file : files) {
        FileTimes.of(file).ifPresent(found::add);
      }
    }
    return found;
  }
}
