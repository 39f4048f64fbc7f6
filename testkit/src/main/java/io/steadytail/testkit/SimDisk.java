package io.steadytail.testkit;

import io.steadytail.core.Invariant;
import io.steadytail.core.Loop;
import io.steadytail.core.disk.Disk;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A folder in memory that can fail in every way that a real one does. It outlives the processes
 * that {@link #mount} it, and one seed always gives the same behaviour.
 */
public final class SimDisk {
  final SplittableRandom random;
  final TreeMap<String, SimFile> files = new TreeMap<>();
  long capacityBytes = 1L << 40;
  double readErrorRate;
  double writeErrorRate;
  double syncErrorRate;
  boolean hung;
  boolean copiesOnWrite;
  boolean lacksInodes;
  long quotaBytes = Long.MAX_VALUE;
  @Nullable String forbiddenPrefix;

  private final TreeMap<String, SimFile> syncedFiles = new TreeMap<>();
  private final List<Consumer<Map<String, SimFile>>> unsyncedNames = new ArrayList<>();
  private long minLatencyNanos = 20_000;
  private long maxLatencyNanos = 400_000;
  private @Nullable SimMount mount;

  public SimDisk(long seed) {
    random = new SplittableRandom(seed);
  }

  /** The view of one process. An earlier one is cut off, as by {@link #killProcess}. */
  public Disk mount(Loop loop) {
    killProcess();
    mount = new SimMount(this, loop);
    return mount;
  }

  /** No callback runs any more. Writes in flight may have begun, and the page cache is kept. */
  public void killProcess() {
    if (mount != null) {
      mount.cutOff();
      mount = null;
    }
  }

  /**
   * Kills the process, and keeps an arbitrary subset of the unsynced sectors and names. A rename
   * may lose both of its names, as it can where there is no journal.
   */
  public void powerLoss() {
    killProcess();
    for (var change : unsyncedNames) {
      if (random.nextBoolean()) {
        change.accept(syncedFiles);
      }
    }
    unsyncedNames.clear();
    files.clear();
    files.putAll(syncedFiles);
    // The second of two renames can survive alone. The harm would show much later, and rarely.
    Invariant.check(
        files.values().stream().distinct().count() == files.size(),
        "a power cut leaves no file with two names");
    files.values().forEach(file -> file.losePower(random));
  }

  /** Every file's bytes as reads see them now. */
  public record Snapshot(Map<String, byte[]> files) {}

  public Snapshot snapshot() {
    var copy = new TreeMap<String, byte[]>();
    files.forEach((name, file) -> copy.put(name, file.bytes()));
    return new Snapshot(copy);
  }

  /** Kills the process and restores a snapshot, which may be another disk's. */
  public void rollBack(Snapshot snapshot) {
    wipe();
    snapshot.files().forEach((name, bytes) -> files.put(name, SimFile.holding(bytes)));
    syncedFiles.putAll(files);
  }

  /** Kills the process and empties the folder. */
  public void wipe() {
    killProcess();
    files.clear();
    syncedFiles.clear();
    unsyncedNames.clear();
  }

  /** The same, but for one file. */
  public void wipeAllBut(String name) {
    Snapshot kept = snapshot();
    kept.files().keySet().retainAll(List.of(name));
    rollBack(kept);
  }

  /** Gives a file these bytes, durably. */
  public void replace(String name, byte[] bytes) {
    remove(name);
    SimFile file = SimFile.holding(bytes);
    files.put(name, file);
    syncedFiles.put(name, file);
    unsyncedNames.add(names -> names.put(name, file));
  }

  /** Flips a bit in a random file, removes one, or cuts one short. Says what it did. */
  public String damageSomething() {
    return switch (random.nextInt(5)) {
      case 2 -> garbleEndsOfLogs();
      case 0 -> truncateSomeFile();
      case 1 -> removeSomeFile();
      default -> flipSomeBit();
    };
  }

  /** Garbles so many sectors after the last write to each log file. No data is hit. */
  public void garbleAfterLogs(int sectors) {
    logs().forEach(file -> file.garble(file.lastWriteEnd, sectors, random));
  }

  /**
   * Call it right after a power cut. It also garbles some of what each log file had not synced. No
   * acknowledged data is hit.
   */
  public void garbleWhereLogsWereWritten(int sectorsAfter) {
    logs().forEach(file -> file.garbleUnsynced(sectorsAfter, random));
  }

  /** Garbles the last sector written to each log file, which may have been acknowledged. */
  public String garbleEndsOfLogs() {
    logs().forEach(file -> file.garble(file.lastWriteEnd - SimFile.SECTOR_BYTES, 1, random));
    return "garbled the ends of the log files";
  }

  public String flipSomeBit() {
    return onSomeFile("flipped a bit in ", name -> flipBit(name, random.nextLong(size(name) * 8)));
  }

  public String truncateSomeFile() {
    return onSomeFile("truncated ", name -> truncate(name, random.nextLong(size(name))));
  }

  public String removeSomeFile() {
    return onSomeFile("removed ", this::remove);
  }

  public void flipBit(String name, long bit) {
    file(name).flipBit(bit);
  }

  public void truncate(String name, long bytes) {
    file(name).truncate((int) bytes);
  }

  /** Gives a file a second name, as a rename that is cut off can, where there is no journal. */
  public void link(String name, String second) {
    files.put(second, file(name));
    syncedFiles.put(second, file(name));
  }

  public void remove(String name) {
    files.remove(name);
    syncedFiles.remove(name);
    unsyncedNames.add(names -> names.remove(name));
  }

  /** Each read fails with this probability. */
  public void failReads(double rate) {
    readErrorRate = rate;
  }

  /** Each write fails with this probability, perhaps after its data has gone in. */
  public void failWrites(double rate) {
    writeErrorRate = rate;
  }

  /** Each sync fails with this probability, losing sectors that reads go on returning. */
  public void failSyncs(double rate) {
    syncErrorRate = rate;
  }

  /** While it hangs no operation ends. They all go on afterwards. */
  public void hang(boolean hangs) {
    hung = hangs;
    if (!hung && mount != null) {
      mount.resume();
    }
  }

  /** A write that would grow the files past this size fails. */
  public void capacity(long bytes) {
    capacityBytes = bytes;
  }

  /** As {@link #capacity}, but the free space doesn't show it. */
  public void quota(long bytes) {
    quotaBytes = bytes;
  }

  /** No file can be made, whatever space is free. */
  public void useUpInodes() {
    lacksInodes = true;
  }

  /** No file whose name starts so can be opened or made. */
  public void forbid(String prefix) {
    forbiddenPrefix = prefix;
  }

  /** From now on an overwrite needs free room too, as on ZFS. It frees as much once it is done. */
  public void copyOnWrite() {
    copiesOnWrite = true;
  }

  public void latency(long minNanos, long maxNanos) {
    minLatencyNanos = minNanos;
    maxLatencyNanos = maxNanos;
  }

  /** Ends the errors, the hang and the limits. Damage stays. */
  public void heal() {
    readErrorRate = 0;
    writeErrorRate = 0;
    syncErrorRate = 0;
    hang(false);
    lacksInodes = false;
    quotaBytes = Long.MAX_VALUE;
    forbiddenPrefix = null;
    capacityBytes = 1L << 40;
  }

  public List<String> fileNames() {
    return List.copyOf(files.keySet());
  }

  public long size(String name) {
    return file(name).size();
  }

  public long usedBytes() {
    long bytes = 0;
    for (SimFile file : files.values()) {
      bytes += file.size();
    }
    return bytes;
  }

  long drawLatencyNanos() {
    return random.nextLong(minLatencyNanos, maxLatencyNanos + 1);
  }

  boolean happens(double rate) {
    return rate > 0 && random.nextDouble() < rate;
  }

  void changeNames(Consumer<Map<String, SimFile>> change) {
    change.accept(files);
    unsyncedNames.add(change);
  }

  void rename(String from, String to) {
    SimFile file = file(from);
    files.remove(from);
    files.put(to, file);
    unsyncedNames.add(
        names -> {
          names.remove(from);
          names.remove(to);
          if (random.nextBoolean()) {
            names.put(to, file);
          }
        });
  }

  void syncNames() {
    syncedFiles.clear();
    syncedFiles.putAll(files);
    unsyncedNames.clear();
  }

  private Collection<SimFile> logs() {
    return files.subMap("log-", "log.").values();
  }

  private SimFile file(String name) {
    return Objects.requireNonNull(files.get(name), name);
  }

  private String onSomeFile(String verb, Consumer<String> harm) {
    List<String> names = files.keySet().stream().filter(name -> size(name) > 0).toList();
    if (names.isEmpty()) {
      return "found no file";
    }
    String name = names.get(random.nextInt(names.size()));
    harm.accept(name);
    return verb + name;
  }
}
