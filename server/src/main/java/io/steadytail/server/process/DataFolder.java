package io.steadytail.server.process;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.steadytail.engine.log.HighWater;
import io.steadytail.linux.OpenFileLock;
import io.steadytail.replica.Provenance;
import io.steadytail.server.config.NodeConfig;
import io.steadytail.server.config.Values;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's folder, locked for as long as the process lives. */
final class DataFolder implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);

  static final String CONTROL = "control";
  private static final String LOCK = "lock";
  private static final long MARK_AGAIN_NANOS = 1_000_000_000;

  private final List<Path> subfolders = new ArrayList<>();
  private final Map<Path, Marks> marks = new ConcurrentHashMap<>();
  private final Path path;
  private final Host host;
  private final OpenFileLock lock;

  private DataFolder(Path path, Host host, OpenFileLock lock) {
    this.path = path;
    this.host = host;
    this.lock = lock;
  }

  /** For a node that is to run from it. */
  static DataFolder lock(Path path) throws IOException {
    return lock(path, Host.THIS);
  }

  static DataFolder lock(Path path, Host host) throws IOException {
    DataFolder folder = lockStopped(path, host);
    try {
      FolderMove.requireNotHandedOver(path);
      return folder;
    } catch (FolderMove.HandedOver refusal) {
      folder.close();
      throw refusal;
    }
  }

  /** For a command that changes it while no node runs. */
  static DataFolder lockStopped(Path path, Host host) throws IOException {
    Path file = createDurably(path).resolve(LOCK);
    // A node of the previous release may have lost its lock, but still has the file open.
    if (OpenFileLock.isInUse(file)) {
      throw inUse(path);
    }
    FileChannel.open(file, CREATE, WRITE).close();
    return new DataFolder(path, host, OpenFileLock.tryTake(file).orElseThrow(() -> inUse(path)));
  }

  private static IOException inUse(Path path) {
    return new IOException("the data folder " + path + " is already in use by another process");
  }

  /** The number that the node joined with, so that a bigger machine keeps it. */
  static Optional<Integer> shardsOf(Path path) throws IOException {
    Path file = path.resolve("shards");
    try {
      String text = new String(Files.readAllBytes(file), US_ASCII);
      return Optional.of(Values.whole(text.strip(), 1, NodeConfig.MAX_SHARDS));
    } catch (IllegalArgumentException | NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException cause) {
      throw new IOException("can't read " + file + ": " + cause.getMessage(), cause);
    }
  }

  /** It blocks. A failure costs nothing while the settings and the cores stay the same. */
  void rememberShards(int shards) {
    try {
      if (!shardsOf(path).equals(Optional.of(shards))) {
        Files.writeString(path.resolve("shards"), shards + "\n");
      }
    } catch (IOException cause) {
      LOG.warn("Can't note the number of shards in {}: {}", path, cause.toString());
    }
  }

  Path subfolder(String name) throws IOException {
    subfolders.add(createDurably(path.resolve(name)));
    return subfolders.getLast();
  }

  /** For the store in a subfolder. {@link #provenance} sets it to what was last noted. */
  HighWater highWaterOf(Path subfolder) {
    return marksOf(subfolder).highWater();
  }

  Marks marksOf(Path shard) {
    return marks.computeIfAbsent(shard, _ -> new Marks(shard, host));
  }

  /** One shard's copied files make it a copy. Call it once, before the stores open. */
  Provenance provenance() throws IOException {
    Map<Path, LastRun> lastRuns = new LinkedHashMap<>();
    for (Path shard : shardFolders()) {
      lastRuns.put(shard, new LastRun(shard, host));
    }
    Provenance found = examine(lastRuns);
    if (found != Provenance.OWN) {
      syncCopy(path);
    }
    for (var last : lastRuns.entrySet()) {
      marksOf(last.getKey()).begin(last.getValue(), found.isCopy());
    }
    if (Files.deleteIfExists(path.resolve(LastRun.LINK_OF_0_5))) {
      Origin.sync(path);
    }
    return found;
  }

  /** A tool leaves what it has copied in the page cache. Nothing may rely on it before this. */
  static void syncCopy(Path folder) throws IOException {
    syncWithContents(folder);
    Path parent = folder.toRealPath().getParent();
    if (parent != null && Files.isReadable(parent) && Files.isWritable(parent)) {
      Origin.sync(parent);
    }
  }

  private static void syncWithContents(Path folder) throws IOException {
    try (var entries = Files.newDirectoryStream(folder, Files::isReadable)) {
      for (Path entry : entries) {
        if (Files.isRegularFile(entry)) {
          Origin.sync(entry);
        } else if (String.valueOf(entry.getFileName()).matches(CONTROL + "|shard-[0-9]+")) {
          syncWithContents(entry);
        }
      }
    }
    Origin.sync(folder);
  }

  private Provenance examine(Map<Path, LastRun> lastRuns) throws IOException {
    boolean isForced = false;
    for (var last : lastRuns.entrySet()) {
      if (last.getValue().isCopy()) {
        keepVerdict(last.getKey());
        return Provenance.COPIED;
      }
      isForced |= Origin.isForced(last.getKey());
    }
    if (isForced) {
      return Provenance.FORCED;
    }
    return shardFolders().stream().allMatch(shard -> Files.notExists(shard.resolve(Origin.FILE)))
        ? Provenance.VOUCHED_FOR
        : Provenance.OWN;
  }

  /**
   * Keeps a shard's marks fresh, and so blocks for as long as the folder is locked.
   *
   * @param awaitTurn returns when the disk may be used
   */
  void keepMarks(int shard, Runnable awaitTurn) {
    Marks kept = marksOf(shardFolders().get(shard));
    while (lock.isHeld()) {
      kept.keep();
      LockSupport.parkNanos(MARK_AGAIN_NANOS);
      awaitTurn.run();
    }
  }

  /** Call it only once the replicas have saved what {@link #provenance} said. It blocks. */
  void markAsOriginal() {
    shardFolders().forEach(shard -> marksOf(shard).vouch());
  }

  /** Call it once the stores have closed. Each shard syncs on a thread of its own. It blocks. */
  void markAsClosed() {
    try (var threads = Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory())) {
      shardFolders().forEach(shard -> threads.execute(marksOf(shard)::keepLast));
    }
  }

  /** The store's writes will hide what showed it, and a crash may come before replicas save it. */
  private static void keepVerdict(Path shard) {
    try {
      Origin.markAsCopy(shard);
    } catch (IOException cause) {
      LOG.warn("Can't note that {} is a copy: {}", shard, cause.toString());
    }
  }

  private List<Path> shardFolders() {
    return subfolders.stream().filter(folder -> !folder.endsWith(CONTROL)).toList();
  }

  /** Call it once every subfolder is made. */
  FolderWatch watch() throws IOException {
    return new FolderWatch(
        Stream.concat(Stream.of(path.resolve(LOCK)), subfolders.stream()).toList(),
        Stream.of("node", "raft").map(path.resolve(CONTROL)::resolve).toList());
  }

  /** A synced file is lost with its folder unless the folder's own entry is synced too. */
  private static Path createDurably(Path folder) throws IOException {
    Path parent = folder.getParent();
    if (parent == null || Files.isDirectory(folder)) {
      return folder;
    }
    if (Files.exists(folder)) {
      throw new IOException(folder + " is not a folder");
    }
    try (var entries = FileChannel.open(createDurably(parent), READ)) {
      Files.createDirectories(folder);
      entries.force(true);
    }
    return folder;
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
