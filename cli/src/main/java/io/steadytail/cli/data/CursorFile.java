package io.steadytail.cli.data;

import io.steadytail.cli.CommandFailure;
import io.steadytail.client.feed.FeedCursor;
import io.steadytail.core.TextFiles;
import io.steadytail.server.security.SecretFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** A cursor of the feed, in Base64. It is replaced in one step. */
final class CursorFile {
  private CursorFile() {}

  static FeedCursor load(Path file) throws IOException {
    try {
      return FeedCursor.fromBytes(Base64.getMimeDecoder().decode(TextFiles.read(file)));
    } catch (IllegalArgumentException unreadable) {
      throw new CommandFailure("can't read a cursor in " + file + ": " + unreadable.getMessage());
    }
  }

  /** Null if there is none yet. It fails if the file is anything else, or can't be made. */
  static @Nullable FeedCursor loadToReplace(Path file) throws IOException {
    if (!Files.isDirectory(file.resolveSibling("."))) {
      throw new CommandFailure("the folder of " + file + " does not exist");
    }
    boolean isBlank = Files.isRegularFile(file) && Files.size(file) == 0;
    return Files.exists(file) && !isBlank ? load(file) : null;
  }

  static void save(Path file, FeedCursor cursor) throws IOException {
    SecretFiles.write(file, Base64.getEncoder().encodeToString(cursor.toBytes()) + "\n");
  }
}
