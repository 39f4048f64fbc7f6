package io.steadytail.engine.files;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens one folder's files, for direct I/O if that is wanted and its file system has it. */
class Channels {
  private static final Logger LOG = LoggerFactory.getLogger(Channels.class);

  private final int alignmentBytes;
  private volatile boolean direct;
  private volatile boolean settled;

  Channels(boolean direct, int alignmentBytes) {
    this.direct = direct;
    this.alignmentBytes = alignmentBytes;
    settled = !direct;
  }

  /** It holds for every file, once one has been opened. */
  boolean isDirect() {
    return direct;
  }

  /** It blocks. */
  FileChannel open(Path file, OpenOption... more) throws IOException {
    var options = new HashSet<OpenOption>(List.of(more));
    options.addAll(List.of(StandardOpenOption.READ, StandardOpenOption.WRITE));
    if (!settled) {
      settle(file, options);
    }
    return direct ? openDirect(file, options) : FileChannel.open(file, options);
  }

  FileChannel openDirect(Path file, Set<OpenOption> options) throws IOException {
    var all = new HashSet<>(options);
    all.add(directOption());
    return FileChannel.open(file, all);
  }

  /**
   * Java tells a refusal of direct I/O from other errors only by a text in the system's language.
   * So it counts as refused if the same file opens without it just before, and just after.
   */
  private synchronized void settle(Path file, Set<OpenOption> options) throws IOException {
    if (settled) {
      return;
    }
    FileChannel.open(file, options).close();
    boolean fits = alignmentBytes % Files.getFileStore(file).getBlockSize() == 0;
    try {
      if (!fits) {
        throw new UnsupportedOperationException("its blocks are larger than 4 KiB");
      }
      openDirect(file, options).close();
    } catch (IOException | UnsupportedOperationException refusal) {
      FileChannel.open(file, options).close();
      LOG.warn(
          "{} has no direct I/O, so it is buffered: {}", file.getParent(), refusal.getMessage());
      direct = false;
    }
    settled = true;
  }

  /** Named by reflection, because javac's warning about this option can't be suppressed. */
  private static OpenOption directOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException cause) {
      throw new LinkageError("the JDK lacks the module jdk.unsupported", cause);
    }
  }
}
