package io.steadytail.server.process;

import io.steadytail.engine.log.HighWater;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Empty files whose names hold a position in the log, so that a full disk has room for them. Each
 * also names the {@link Beat} beside which it counts, and has times that {@link Beat#fits fit} as a
 * beat's do. Its methods block.
 *
 * @param prefix how the names of this kind begin
 */
record MarkFiles(String prefix) {
  private static final Pattern POSITION =
      Pattern.compile("-([0-9a-f]{16})-([0-9]{1,18})(?:[.]([0-9a-f]{16}))?$");

  /** The caller syncs the folder. */
  void create(Path shard, long beat, HighWater.@Nullable Mark mark) throws IOException {
    String position =
        mark == null
            ? ""
            : "-"
                + HexFormat.of().toHexDigits(mark.storeId())
                + "-"
                + mark.nextBatch()
                + "."
                + HexFormat.of().toHexDigits(mark.opening());
    Path file = Files.createFile(shard.resolve(prefix + beat + position));
    long millis = Beat.modifiedMillisFor(FileTimes.read(file));
    Origin.sync(Files.setLastModifiedTime(file, FileTime.fromMillis(millis)));
  }

  /** The folder must have a beat that fits. */
  Optional<Path> find(Path shard) throws IOException {
    try (var files = Files.newDirectoryStream(shard, prefix + Beat.idOf(shard) + "*")) {
      for (Path file : files) {
        return Optional.of(file);
      }
    }
    return Optional.empty();
  }

  static Optional<HighWater.Mark> markOf(Path file) {
    Matcher position = POSITION.matcher(String.valueOf(file.getFileName()));
    return position.find()
        ? Optional.of(
            new HighWater.Mark(
                HexFormat.fromHexDigitsToLong(position.group(1)),
                Long.parseLong(position.group(2)),
                position.group(3) == null ? 0 : HexFormat.fromHexDigitsToLong(position.group(3))))
        : Optional.empty();
  }

  void deleteAll(Path shard) throws IOException {
    delete(shard, _ -> true);
  }

  void deleteAllBut(Path shard, long beat) throws IOException {
    delete(shard, name -> !name.startsWith(prefix + beat));
  }

  private void delete(Path shard, Predicate<String> isDue) throws IOException {
    try (var files = Files.newDirectoryStream(shard, prefix + "*")) {
      for (Path file : files) {
        if (isDue.test(String.valueOf(file.getFileName()))) {
          Files.delete(file);
        }
      }
    }
  }
}
