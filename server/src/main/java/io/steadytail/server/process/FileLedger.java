package io.steadytail.server.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;

/**
 * Notices a restore of some of a store's files, which leaves {@link Origin} and {@link Beat} alone.
 *
 * <p>A node notes each file's time of creation, which a file that replaces it can't have. It also
 * notes when each was last written, which shows a backup that is written into the file with its old
 * time. A file without a line is judged by its own {@link FileTimes}.
 */
final class FileLedger {
  static final String FILE = "ledger";

  /**
   * A symbolic link beside the shards' folders. No tool can write into a link, so one that puts
   * everything back replaces it, while a change of owner only touches it.
   */
  static final String OWNER_LINK = "owner";

  private static final Pattern STORE_FILE = Pattern.compile("manifest-[ab]|(?:log|run)-[0-9]+");
  private static final String WRITTEN = "written ";
  private static final String LINK_TOUCHED = "touched " + OWNER_LINK;
  private static final String HAS_BEAT = "has " + Beat.FILE;

  /** A dense store has tens of thousands of files, which take turns. */
  private static final int LINES_PER_UPDATE = 1000;

  private static final Pattern LINE = Pattern.compile("(?m)^([a-z0-9 -]+) (-?[0-8]?[0-9]{1,18})\n");

  private final Path folder;
  private final Map<String, Long> noted = new HashMap<>();
  private int updates;

  FileLedger(Path folder) {
    this.folder = folder;
  }

  /** Whether a file has been replaced or overwritten since the node last ran. */
  static boolean showsRestore(Path folder) throws IOException {
    var ledger = new FileLedger(folder);
    Path file = folder.resolve(FILE);
    if (Files.exists(file)) {
      LINE.matcher(Files.readString(file, ISO_8859_1))
          .results()
          .forEach(line -> ledger.noted.put(line.group(1), Long.valueOf(line.group(2))));
    }
    Map<String, FileTimes> files = ledger.storeFiles(ListedFiles.in(folder));
    // A power cut can set a time back too, and a change of owner then looks like the tool's touch.
    return ledger.isAnyReplaced(files)
        || (ledger.noted(HAS_BEAT).isPresent() && Beat.isMissing(folder))
        || ledger.linkDiffers(OWNER_LINK, FileTimes::createdMillis)
        || (ledger.isAnySetBack(files) && !ledger.linkDiffers(LINK_TOUCHED, FileTimes::touched));
  }

  /**
   * Call it before a store opens, which may make a file anew under a name that a crash left. An
   * empty one stays, to show that the folder has had an {@link Origin}. It blocks.
   */
  static void discard(Path folder) throws IOException {
    if (Files.exists(folder.resolve(FILE)) || Files.exists(folder.resolve(Origin.FILE))) {
      Origin.sync(Files.write(folder.resolve(FILE), new byte[0]));
      Origin.sync(folder);
    }
  }

  /** Notes what is new since the last call. The first call starts the ledger afresh. It blocks. */
  void update() throws IOException {
    boolean withCreations = Origin.hasTimeOfCreation(folder);
    Map<String, Long> found = new HashMap<>();
    updates++;
    storeFiles(this::isDue)
        .forEach(
            (name, times) -> {
              // A running store reuses no name, but it makes a manifest anew if that is deleted.
              if (withCreations && (!noted.containsKey(name) || name.startsWith("manifest"))) {
                found.put(name, times.createdMillis());
              }
              if (!isSetBack(name, times)) {
                found.put(WRITTEN + name, times.modified());
              }
            });
    link()
        .ifPresent(
            times -> {
              found.put(OWNER_LINK, times.createdMillis());
              found.put(LINK_TOUCHED, times.touched());
            });
    if (!Beat.isMissing(folder)) {
      found.put(HAS_BEAT, 1L);
    }
    found.entrySet().removeIf(line -> line.getValue().equals(noted.get(line.getKey())));
    if (found.isEmpty()) {
      return;
    }
    StringBuilder lines = new StringBuilder();
    found.forEach((line, time) -> lines.append(line).append(' ').append(time).append('\n'));
    var mode = noted.isEmpty() ? TRUNCATE_EXISTING : APPEND;
    Files.writeString(folder.resolve(FILE), lines, ISO_8859_1, CREATE, mode);
    if (noted.isEmpty()) {
      // The lines that follow may be lost, since any older backup also has older manifests.
      Origin.sync(folder.resolve(FILE));
    }
    noted.putAll(found);
  }

  private boolean isDue(String name) {
    return !noted.containsKey(WRITTEN + name)
        || name.startsWith("manifest")
        || (name.hashCode() + updates) % (1 + noted.size() / LINES_PER_UPDATE) == 0;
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

  private boolean isAnySetBack(Map<String, FileTimes> files) {
    return files.entrySet().stream().anyMatch(file -> isSetBack(file.getKey(), file.getValue()));
  }

  private boolean isSetBack(String name, FileTimes times) {
    return noted(WRITTEN + name).filter(times::wasSetBackFrom).isPresent();
  }

  private boolean linkDiffers(String line, ToLongFunction<FileTimes> time) throws IOException {
    return link()
        .flatMap(now -> noted(line).filter(then -> then != time.applyAsLong(now)))
        .isPresent();
  }

  private Optional<FileTimes> link() throws IOException {
    return FileTimes.of(folder.resolveSibling(OWNER_LINK));
  }

  private Optional<Long> noted(String line) {
    return Optional.ofNullable(noted.get(line));
  }

  private Map<String, FileTimes> storeFiles(Predicate<String> wanted) throws IOException {
    Map<String, FileTimes> found = new HashMap<>();
    try (var files = Files.newDirectoryStream(folder)) {
      for (Path file : files) {
        String name = String.valueOf(file.getFileName());
        if (wanted.test(name) && STORE_FILE.matcher(name).matches()) {
          FileTimes.of(file).ifPresent(times -> found.put(name, times));
        }
      }
    }
    return found;
  }
}
