package io.steadytail.server.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Notices the restores that leave {@link Origin} in place but replace a store's files. A running
 * node notes each file's time of creation, which a restored file can't have. Those times serve only
 * as names: they are never ordered, so no clock can make a sound folder look restored.
 *
 * <p>The ledger is not synced. A line that is lost or torn only leaves a file unchecked.
 */
final class FileLedger {
  static final String FILE = "ledger";

  private static final String STORE_FILE = "manifest-[ab]|(?:log|run)-[0-9]+";
  private static final Pattern LINE = Pattern.compile("(?m)^(" + STORE_FILE + ") (-?[0-9]+)\n");

  private final Path folder;
  private final Map<String, String> noted = new HashMap<>();
  private FileTime folderChanged = FileTime.fromMillis(0);

  FileLedger(Path folder) {
    this.folder = folder;
  }

  /** Whether a file that a node noted has since been replaced by another of the same name. */
  static boolean showsRestore(Path folder) throws IOException {
    Path ledger = folder.resolve(FILE);
    if (!Files.exists(ledger)) {
      return false;
    }
    Map<String, String> noted = new HashMap<>();
    LINE.matcher(Files.readString(ledger, ISO_8859_1))
        .results()
        .forEach(line -> noted.put(line.group(1), line.group(2)));
    for (var file : noted.entrySet()) {
      if (!creationOf(folder.resolve(file.getKey())).map(file.getValue()::equals).orElse(true)) {
        return true;
      }
    }
    return false;
  }

  /** Call it before a store opens, which may make a file anew under a name that a crash left. */
  static void discard(Path folder) throws IOException {
    Files.deleteIfExists(folder.resolve(FILE));
  }

  /**
   * Notes the files that are new since the last call. The first call starts the ledger afresh. It
   * blocks.
   */
  void update() throws IOException {
    FileTime changed = Files.getLastModifiedTime(folder);
    if (changed.equals(folderChanged) || !Origin.hasTimeOfCreation(folder)) {
      return;
    }
    Map<String, String> found = new HashMap<>();
    try (var files = Files.newDirectoryStream(folder)) {
      for (Path file : files) {
        String name = String.valueOf(file.getFileName());
        // A running store reuses no name, but it makes a manifest anew if that is deleted.
        if ((!noted.containsKey(name) || name.startsWith("manifest")) && name.matches(STORE_FILE)) {
          creationOf(file).ifPresent(created -> found.put(name, created));
        }
      }
    }
    found.entrySet().removeAll(noted.entrySet());
    if (!found.isEmpty()) {
      StringBuilder lines = new StringBuilder();
      found.forEach((name, created) -> lines.append(name).append(' ').append(created).append('\n'));
      var mode = noted.isEmpty() ? TRUNCATE_EXISTING : APPEND;
      Files.writeString(folder.resolve(FILE), lines, ISO_8859_1, CREATE, mode);
      noted.putAll(found);
    }
    folderChanged = changed;
  }

  private static Optional<String> creationOf(Path file) throws IOException {
    try {
      FileTime created = Files.readAttributes(file, BasicFileAttributes.class).creationTime();
      return Optional.of(String.valueOf(created.toMillis()));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }
}
