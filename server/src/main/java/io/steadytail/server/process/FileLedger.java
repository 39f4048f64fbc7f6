package io.steadytail.server.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Notices the restores that leave {@link Origin} in place but change a store's files.
 *
 * <p>A node notes each file's time of creation, which a file that replaces it can't have. It also
 * notes when each was last touched, which shows a backup that is written into the file itself. A
 * file without a line is judged by its own {@link FileTimes}.
 */
final class FileLedger {
  static final String FILE = "ledger";

  /**
   * A symbolic link beside the shards' folders. A change of owner touches every file, as a restore
   * may. But no tool can write into a link, so only the former touches this one and leaves it
   * there.
   */
  static final String OWNER_LINK = "owner";

  private static final String STORE_FILE = "manifest-[ab]|(?:log|run)-[0-9]+";
  private static final String TOUCHED = "touched ";
  private static final Pattern LINE = Pattern.compile("(?m)^([a-z0-9 -]+) (-?[0-8]?[0-9]{1,18})\n");

  private final Path folder;
  private final Map<String, Long> noted = new HashMap<>();
  private FileTime folderChanged = FileTime.fromMillis(0);

  FileLedger(Path folder) {
    this.folder = folder;
  }

  /** Whether a file has been replaced or overwritten since the node last ran. */
  static boolean showsRestore(Path folder) throws IOException {
    var ledger = new FileLedger(folder);
    Path file = folder.resolve(FILE);
    if (Files.exists(file) && Files.exists(folder.resolve(Origin.FILE))) {
      LINE.matcher(Files.readString(file, ISO_8859_1))
          .results()
          .forEach(line -> ledger.noted.put(line.group(1), Long.valueOf(line.group(2))));
    }
    Map<String, FileTimes> files = ledger.storeFiles(_ -> true);
    return ledger.isAnyReplaced(files) || (ledger.isAnyOverwritten(files) && !ledger.hasNewOwner());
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
    if (!changed.equals(folderChanged)) {
      noteNewFiles(true);
      folderChanged = changed;
    }
  }

  /**
   * For a store that was marked after it had closed. Every backup that lacks a write has an older
   * {@link Origin}, so where that shows, the files may be touched at will. It blocks.
   */
  static void writeLast(Path folder) throws IOException {
    new FileLedger(folder).noteNewFiles(!Origin.hasTimeOfCreation(folder));
  }

  private void noteNewFiles(boolean withTouches) throws IOException {
    Map<String, Long> found = new HashMap<>();
    // A running store reuses no name, but it makes a manifest anew if that is deleted.
    storeFiles(name -> !noted.containsKey(name) || name.startsWith("manifest"))
        .forEach(
            (name, times) -> {
              found.put(name, times.createdMillis());
              found.put(TOUCHED + name, times.touched());
            });
    for (Path mark : new Path[] {folder.resolve(Origin.FILE), folder.resolveSibling(OWNER_LINK)}) {
      FileTimes.of(mark).ifPresent(times -> found.put(lineOf(mark, times), times.touched()));
    }
    found.entrySet().removeAll(noted.entrySet());
    found.keySet().removeIf(line -> line.startsWith(TOUCHED) && noted.containsKey(line));
    boolean withCreations = Origin.hasTimeOfCreation(folder);
    StringBuilder lines = new StringBuilder();
    found.forEach(
        (line, time) -> {
          if (line.startsWith(TOUCHED) ? withTouches : withCreations) {
            lines.append(line).append(' ').append(time).append('\n');
          }
        });
    if (!lines.isEmpty()) {
      var mode = noted.isEmpty() ? TRUNCATE_EXISTING : APPEND;
      Files.writeString(folder.resolve(FILE), lines, ISO_8859_1, CREATE, mode);
    }
    if (noted.isEmpty() && !lines.isEmpty()) {
      // The lines that follow may be lost, since any older backup also has older manifests.
      Origin.sync(folder.resolve(FILE));
    }
    noted.putAll(found);
  }

  private boolean isAnyReplaced(Map<String, FileTimes> files) throws IOException {
    // Files that were copied before the store last ran here, or was adopted, have been judged.
    long judged =
        files.values().stream()
            .mapToLong(FileTimes::modified)
            .reduce(Origin.markedAtNanos(folder), Math::max);
    return files.entrySet().stream()
        .anyMatch(
            file ->
                noted(file.getKey())
                    .map(created -> created != file.getValue().createdMillis())
                    .orElse(file.getValue().wasPutBackAfter(judged)));
  }

  private boolean isAnyOverwritten(Map<String, FileTimes> files) throws IOException {
    return nanosTouchedLater(folder.resolve(Origin.FILE)) > 0
        || files.entrySet().stream()
            .anyMatch(
                file ->
                    noted(TOUCHED + file.getKey())
                        .filter(file.getValue()::wasAlteredAfter)
                        .isPresent());
  }

  /** Only its time of creation tells the link from a copy of it. The clock may have gone back. */
  private boolean hasNewOwner() throws IOException {
    return Origin.hasTimeOfCreation(folder)
        && nanosTouchedLater(folder.resolveSibling(OWNER_LINK)) != 0;
  }

  /** For a file that the node replaces, but never changes. */
  private long nanosTouchedLater(Path mark) throws IOException {
    return FileTimes.of(mark)
        .flatMap(times -> noted(lineOf(mark, times)).map(time -> times.touched() - time))
        .orElse(0L);
  }

  private static String lineOf(Path mark, FileTimes times) {
    return TOUCHED + mark.getFileName() + "-" + times.createdMillis();
  }

  private Optional<Long> noted(String line) {
    return Optional.ofNullable(noted.get(line));
  }

  private Map<String, FileTimes> storeFiles(Predicate<String> wanted) throws IOException {
    Map<String, FileTimes> found = new HashMap<>();
    try (var files = Files.newDirectoryStream(folder)) {
      for (Path file : files) {
        String name = String.valueOf(file.getFileName());
        if (wanted.test(name) && name.matches(STORE_FILE)) {
          FileTimes.of(file).ifPresent(times -> found.put(name, times));
        }
      }
    }
    return found;
  }
}
