package io.steadytail.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.steadytail.client.Coordinator;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Removes the keys that only the standby has, if the feed may have missed their deletes, or is
 * blocked by writes that need their room. It goes by the source's partitions, a few at a time.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each wraps a whole key.
final class Sweeps {
  private static final int SCANS_AT_ONCE = 16;

  /** No further sweep begins while so many keys are in memory. */
  private static final int MOST_KEYS = 500_000;

  private final Site source;
  private final Site standby;
  private final Coordinator writer;
  private final Writes writes;
  private final Predicate<byte[]> isData;
  private final Consumer<CompletableFuture<?>> watcher;
  private final Set<Integer> due = new LinkedHashSet<>();
  private final Map<Integer, Sweep> running = new TreeMap<>();
  private int scans;

  private static final class Sweep {
    final Set<ByteBuffer> strays = new LinkedHashSet<>();

    /** Negative until both clusters are scanned, and zero once the deletes have begun. */
    int passesToAwait = -1;
  }

  /** {@code watcher} is given each future that nobody else waits for. */
  Sweeps(
      Site source,
      Site standby,
      Coordinator writer,
      Writes writes,
      Consumer<CompletableFuture<?>> watcher) {
    this.source = source;
    this.standby = standby;
    this.writer = writer;
    this.writes = writes;
    this.watcher = watcher;
    isData = Checkpoint.isData(source.id(), standby.id());
  }

  /** The standby must have every event from before the partition's listing began. */
  void add(int partition) {
    due.add(partition);
    startMore();
  }

  List<Integer> unfinished() {
    return Stream.concat(running.keySet().stream(), due.stream()).distinct().toList();
  }

  /** An event may be newer than the scan, and the feed answers for its key from now on. */
  void onEvent(int partition, byte[] key) {
    Sweep sweep = running.get(partition);
    if (sweep != null && sweep.passesToAwait != 0) {
      sweep.strays.remove(ByteBuffer.wrap(key));
    }
  }

  /** Call it once the events of a pass in each of these have been added to the writes. */
  void onPasses(Set<Integer> partitions) {
    for (int partition : List.copyOf(running.keySet())) {
      Sweep sweep = running.get(partition);
      if (sweep != null
          && partitions.contains(partition)
          && sweep.passesToAwait > 0
          && --sweep.passesToAwait == 0) {
        deleteStrays(partition, sweep);
      }
    }
  }

  /**
   * For partitions whose feed is blocked, and has no pass under way. No pass will end their sweeps,
   * or show a loss, so the caller looks for one. It then runs the task, which ends the sweeps that
   * had their scans by now, and begins one wherever there was none.
   */
  Runnable goOnWithoutPasses(List<Integer> blocked) {
    Map<Integer, Sweep> scanned = new TreeMap<>(running);
    scanned.keySet().retainAll(Set.copyOf(blocked));
    scanned.values().removeIf(sweep -> sweep.passesToAwait <= 0);
    return () -> {
      blocked.stream().filter(each -> !running.containsKey(each)).forEach(this::add);
      scanned.forEach(
          (partition, sweep) -> {
            if (sweep.passesToAwait > 0) {
              sweep.passesToAwait = 0;
              deleteStrays(partition, sweep);
            }
          });
    };
  }

  private void startMore() {
    while (scans < SCANS_AT_ONCE
        && running.values().stream().mapToInt(each -> each.strays.size()).sum() < MOST_KEYS) {
      Optional<Integer> next = due.stream().filter(each -> !running.containsKey(each)).findFirst();
      if (next.isEmpty()) {
        return;
      }
      due.remove(next.get());
      start(next.get());
    }
  }

  /** The standby's scan also names the keys that an earlier mirror's writes may yet create. */
  private void start(int partition) {
    var sweep = new Sweep();
    running.put(partition, sweep);
    scans++;
    Predicate<List<byte[]>> suspect =
        keys -> {
          keys.stream()
              .filter(key -> source.map().partitionOf(key) == partition && isData.test(key))
              .forEach(key -> sweep.strays.add(ByteBuffer.wrap(key)));
          return true;
        };
    Predicate<List<byte[]>> clear =
        keys -> {
          keys.forEach(key -> sweep.strays.remove(ByteBuffer.wrap(key)));
          return !sweep.strays.isEmpty();
        };
    int first = standby.partitionOfSlot(source.firstSlotOf(partition));
    int last = standby.partitionOfSlot(source.firstSlotOf(partition + 1) - 1);
    watcher.accept(
        standby
            .scan(writer, first, last, true, suspect)
            .thenCompose(
                ended ->
                    sweep.strays.isEmpty()
                        ? completedFuture(true)
                        : source.scan(source.client, partition, partition, false, clear))
            .thenRun(() -> onScanned(partition, sweep)));
  }

  /**
   * The pass that is under way may have read a key before the scan missed it, and must not undo its
   * delete. The one after that shows whether the scan came after an accepted loss.
   */
  private void onScanned(int partition, Sweep sweep) {
    scans--;
    sweep.passesToAwait = 2;
    endIfClean(partition, sweep);
    startMore();
  }

  private void deleteStrays(int partition, Sweep sweep) {
    // The feed answers for these, and a delete would wait behind a write that is stuck.
    sweep.strays.removeIf(writes::isWriting);
    endIfClean(partition, sweep);
    for (ByteBuffer key : List.copyOf(sweep.strays)) {
      writes.add(
          key.array(),
          null,
          () -> {
            sweep.strays.remove(key);
            endIfClean(partition, sweep);
          });
    }
  }

  private void endIfClean(int partition, Sweep sweep) {
    if (sweep.strays.isEmpty()) {
      running.remove(partition);
      startMore();
    }
  }
}
