package io.steadytail.server.process;

import io.steadytail.engine.format.ManifestFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;

/**
 * Notices the copies that {@link Origin} can't: those that left it in place, and those from before
 * there was one. A file that a node makes is never changed before it is created, but a restore
 * creates files now, and gives them the times of change that they had.
 */
final class RestoredFiles {
  private static final int FIRST_FORMAT_WITH_ORIGIN = 4;

  private RestoredFiles() {}

  /** Whether one of the store's files was created after a node last did anything in the folder. */
  static boolean areIn(Path folder) throws IOException {
    Path origin = folder.resolve(Origin.FILE);
    Instant lastUsed = Instant.MIN;
    if (Files.exists(origin)) {
      lastUsed = timesOf(origin).creationTime().toInstant();
    } else if (!predatesOrigin(folder)) {
      // An operator has deleted it, to vouch for the copy.
      return false;
    }
    Instant now = Instant.now();
    Instant lastCreated = Instant.MIN;
    try (var files = Files.newDirectoryStream(folder, RestoredFiles::isOfTheStore)) {
      for (Path file : files) {
        BasicFileAttributes times = timesOf(file);
        Instant created = times.creationTime().toInstant();
        lastUsed = later(lastUsed, times.lastModifiedTime().toInstant());
        // A clock that was ahead would otherwise make a copy of the folder at every start.
        lastCreated = created.isAfter(now) ? lastCreated : later(lastCreated, created);
      }
    }
    return lastCreated.isAfter(lastUsed);
  }

  private static boolean isOfTheStore(Path file) {
    return String.valueOf(file.getFileName()).matches("manifest-[ab]|(log|run)-[0-9]+");
  }

  /** A manifest starts with the version of its format, and a node renews both as it opens them. */
  private static boolean predatesOrigin(Path folder) {
    return ManifestFiles.NAMES.stream()
        .allMatch(name -> formatOf(folder.resolve(name)) < FIRST_FORMAT_WITH_ORIGIN);
  }

  private static int formatOf(Path manifest) {
    try (var in = Files.newInputStream(manifest)) {
      byte[] start = in.readNBytes(Integer.BYTES);
      return start.length < Integer.BYTES
          ? 0
          : ByteBuffer.wrap(start).order(ByteOrder.LITTLE_ENDIAN).getInt();
    } catch (IOException _) {
      // The store makes do with the other manifest.
      return 0;
    }
  }

  private static BasicFileAttributes timesOf(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class);
  }

  private static Instant later(Instant one, Instant other) {
    return one.isAfter(other) ? one : other;
  }
}
