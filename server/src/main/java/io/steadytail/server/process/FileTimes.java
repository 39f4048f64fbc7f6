package io.steadytail.server.process;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * What a file's times, in nanoseconds, say of who last changed it.
 *
 * <p>A write sets the last two from one reading of the clock. So no clock can make a file that only
 * the store has written look restored.
 *
 * @param created no tool can set it
 * @param modified tools that restore a file set it back
 * @param touched the time of its last change of any kind, which no tool can set
 */
record FileTimes(long created, long modified, long touched) {
  /** Empty for an empty file too: a scrub leaves one if it opens a run that was just deleted. */
  static Optional<FileTimes> of(Path file) throws IOException {
    try {
      Map<String, Object> found = attributesOf(file);
      return (long) requireNonNull(found.get("size")) > 0
          ? Optional.of(in(found))
          : Optional.empty();
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  static FileTimes read(Path file) throws IOException {
    return in(attributesOf(file));
  }

  /** For a file whose time of modification was set. Java gives that, or zero, if there is none. */
  boolean hasCreation() {
    return created != modified && created != 0;
  }

  long createdMillis() {
    return TimeUnit.NANOSECONDS.toMillis(created);
  }

  /** Whether its last change was no write, but one of its times, owner, rights or names. */
  boolean isTouchedSinceWritten() {
    return touched != modified;
  }

  /** Whether it was made after then, and given an older time. */
  boolean wasPutBackAfter(long time) {
    return isTouchedSinceWritten() && created > Math.max(time, modified);
  }

  private static Map<String, Object> attributesOf(Path file) throws IOException {
    return Files.readAttributes(
        file, "unix:size,creationTime,lastModifiedTime,ctime", NOFOLLOW_LINKS);
  }

  private static FileTimes in(Map<String, Object> found) {
    return new FileTimes(
        nanos(found, "creationTime"), nanos(found, "lastModifiedTime"), nanos(found, "ctime"));
  }

  private static long nanos(Map<String, Object> attributes, String name) {
    return ((FileTime) requireNonNull(attributes.get(name))).to(TimeUnit.NANOSECONDS);
  }
}
