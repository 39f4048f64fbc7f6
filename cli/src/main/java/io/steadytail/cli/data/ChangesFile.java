package io.steadytail.cli.data;

import io.steadytail.cli.CommandFailure;
import io.steadytail.client.feed.FeedEvent;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** A new file of {@link JsonLines}, which only its owner can read. It is named once it is whole. */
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
    if (Files.exists(file)) {
      throw new CommandFailure(file + " already exists: keep it, and name another file");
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
      Files.move(draft, file);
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

  private CommandFailure unwritable(IOException cause) {
    return new CommandFailure("can't write " + file + ": " + cause.getMessage());
  }
}
