package io.steadytail.cli.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.steadytail.cli.CommandFailure;
import io.steadytail.client.feed.FeedEvent;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * A file of {@link JsonLines}, which only its owner can read. It is named once it is whole. One
 * that exists is never replaced, and will do only if it has the same lines, as after an interrupted
 * run.
 */
final class ChangesFile implements AutoCloseable {
  private final Path file;
  private final Path folder;
  private final Path draft;
  private final FileOutputStream out;
  private final BufferedOutputStream lines;
  private long changes;

  ChangesFile(Path file) throws IOException {
    this.file = file;
    folder = file.toAbsolutePath().resolveSibling(".");
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      throw taken();
    } else if (!Files.isDirectory(folder)) {
      throw new CommandFailure("the folder of " + file + " does not exist");
    }
    draft = Files.createTempFile(folder, ".draft", "");
    draft.toFile().deleteOnExit();
    out = new FileOutputStream(draft.toFile());
    lines = new BufferedOutputStream(out);
  }

  void add(FeedEvent event) {
    try {
      lines.write(JsonLines.of(event));
    } catch (IOException failure) {
      throw unwritable(failure);
    }
    changes += event instanceof FeedEvent.Put || event instanceof FeedEvent.Delete ? 1 : 0;
  }

  void finish() {
    try (var entries = FileChannel.open(folder)) {
      lines.flush();
      out.getFD().sync();
      if (Files.notExists(file)) {
        Files.move(draft, file);
      } else if (sumOfLines(file) != sumOfLines(draft)) {
        throw taken();
      }
      entries.force(true);
    } catch (IOException failure) {
      throw unwritable(failure);
    }
    System.out.println("Saved " + changes + " changes to " + file + ".");
  }

  @Override
  public void close() throws IOException {
    out.close();
    Files.deleteIfExists(draft);
  }

  /** Partitions come in no fixed order. */
  private static long sumOfLines(Path file) throws IOException {
    try (var all = Files.lines(file, ISO_8859_1)) {
      return all.map(line -> UUID.nameUUIDFromBytes(line.getBytes(ISO_8859_1)))
          .mapToLong(UUID::getLeastSignificantBits)
          .sum();
    }
  }

  private CommandFailure taken() {
    return new CommandFailure(
        file + " already exists, with other contents: keep it, and name another file");
  }

  private CommandFailure unwritable(IOException cause) {
    return new CommandFailure("can't write " + file + ": " + cause.getMessage());
  }
}
