package io.steadytail.server.process;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.steadytail.replica.Provenance;
import io.steadytail.server.config.NodeConfig;
import io.steadytail.server.config.Values;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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

  /** A backup that is older than this many seconds shows, however it is put back. */
  private static final int LEDGER_UPDATES_PER_MARK = 60;

  private final List<Path> subfolders = new ArrayList<>();
  private final Path path;
  private final FileChannel lock;
  private boolean storesClosed;

  private DataFolder(Path path, FileChannel lock) {
    this.path = path;
    this.lock = lock;
  }

  /** For a node that is to run from it. */
  static DataFolder lock(Path path) throws IOException {
    DataFolder folder = lockStopped(path);
    try {
      FolderMove.requireNotHandedOver(path);
      return folder;
    } catch (FolderMove.HandedOver refusal) {
      folder.close();
      throw refusal;
    }
  }

  /** For a command that changes it while no node runs. */
  static DataFolder lockStopped(Path path) throws IOException {
    var lock = FileChannel.open(createDurably(path).resolve(LOCK), CREATE, WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException("the data folder " + path + " is already in use by another process");
    }
    return new DataFolder(path, lock);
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

  /** One shard's copied files make it a copy. Call it once, before the stores open. */
  Provenance provenance() throws IOException {
    Provenance found = examine();
    makeOwnerLink();
    for (Path shard : shardFolders()) {
      if (found == Provenance.OWN) {
        // This takes the ledger's place until there is a new one.
        tryToMark(shard, false);
      }
      try {
        FileLedger.discard(shard);
      } catch (IOException cause) {
        LOG.warn("Can't delete the ledger of {}: {}", shard, cause.toString());
      }
    }
    return found;
  }

  private void makeOwnerLink() {
    Path link = path.resolve(FileLedger.OWNER_LINK);
    try {
      if (!Files.isSymbolicLink(link)) {
        Files.deleteIfExists(link);
        Files.createSymbolicLink(link, Path.of(LOCK));
      }
    } catch (IOException cause) {
      LOG.warn("Can't make {}: {}", link, cause.toString());
    }
  }

  private Provenance examine() throws IOException {
    boolean isForced = false;
    for (Path shard : shardFolders()) {
      if (Origin.isForced(shard)) {
        isForced = true;
      } else if (Origin.isCopy(shard)) {
        return Provenance.COPIED;
      } else if (Origin.isRestored(shard)) {
        keepVerdict(shard);
        return Provenance.COPIED;
      }
    }
    if (isForced) {
      return Provenance.FORCED;
    }
    return shardFolders().stream().allMatch(shard -> Files.notExists(shard.resolve(Origin.FILE)))
        ? Provenance.VOUCHED_FOR
        : Provenance.OWN;
  }

  /**
   * Keeps the marks fresh, and so blocks for as long as the folder is locked. Call it only once the
   * replicas have saved what {@link #provenance} said.
   */
  void markAsOriginal() {
    for (boolean warns = true; lock.isOpen(); warns = false) {
      List<FileLedger> ledgers = markAnew(warns);
      for (int i = 0; i < LEDGER_UPDATES_PER_MARK && lock.isOpen(); i++) {
        ledgers.forEach(this::tryToUpdate);
        LockSupport.parkNanos(MARK_AGAIN_NANOS);
      }
    }
  }

  /** It blocks until it succeeds, which on a full disk may take long. The ledgers start empty. */
  List<FileLedger> markAnew(boolean warns) {
    List<FileLedger> ledgers = new ArrayList<>();
    for (Path shard : shardFolders()) {
      for (int tries = 0; lock.isOpen() && !tryToMark(shard, warns && tries == 0); tries++) {
        LockSupport.parkNanos(MARK_AGAIN_NANOS);
      }
      ledgers.add(new FileLedger(shard));
    }
    return ledgers;
  }

  /**
   * Makes every backup that lacks a write older than the marks. Call it once the stores have
   * closed, and only where {@link #markAsOriginal} may be called. It blocks.
   */
  synchronized void markAsClosed() throws IOException {
    storesClosed = true;
    for (Path shard : shardFolders()) {
      Origin.mark(shard);
      FileLedger.writeLast(shard);
    }
  }

  private synchronized void tryToUpdate(FileLedger ledger) {
    try {
      if (!storesClosed) {
        ledger.update();
      }
    } catch (IOException cause) {
      // The store reports a disk that is full or failing, and the next update tries again.
      LOG.debug("Can't note a store's new files: {}", cause.toString());
    }
  }

  /** The ledger is about to go, and a crash may follow before replicas have saved. */
  private static void keepVerdict(Path shard) {
    try {
      Origin.markAsCopy(shard);
    } catch (IOException cause) {
      LOG.warn("Can't note that {} is a copy: {}", shard, cause.toString());
    }
  }

  private synchronized boolean tryToMark(Path shard, boolean warns) {
    try {
      if (!storesClosed) {
        Origin.mark(shard);
      }
      return true;
    } catch (IOException cause) {
      if (warns) {
        LOG.warn("Can't yet mark {} so as to tell it from its copies: {}", shard, cause.toString());
      }
      return false;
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
