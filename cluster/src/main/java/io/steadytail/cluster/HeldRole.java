package io.steadytail.cluster;

import io.steadytail.cluster.wire.SavedFile;
import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.replica.ShardStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The highest write gate that a node's shards have shown, in a control file of its own. So the
 * cluster's role outlasts the loss of all its data (R16).
 */
final class HeldRole {
  record Saved(WriteGate gate) {}

  private final SavedFile<Saved> file;

  private final List<Runnable> waiting = new ArrayList<>();
  private boolean loaded;
  private boolean exists;
  private WriteGate newest = WriteGate.FIRST;

  HeldRole(Site site) {
    file = new SavedFile<>(site.loop(), site.disk(), "role", Saved.class);
  }

  void note(List<ShardStatus> shards) {
    add(
        shards.stream()
            .flatMap(shard -> shard.gates().stream())
            .reduce(WriteGate.FIRST, WriteGate::orLater));
  }

  /** An older file will do, since any file makes {@link #afterLoss} close a primary. */
  void keep(WriteGate claim, Runnable saved) {
    add(claim);
    whenLoaded(
        () -> {
          if (exists) {
            saved.run();
          } else {
            file.whenSaved(saved);
          }
        });
  }

  private void add(WriteGate news) {
    WriteGate next = newest.orLater(news);
    if (!next.equals(newest)) {
      newest = next;
      whenLoaded(this::save);
    }
  }

  private void save() {
    file.save(new Saved(newest));
    file.whenSaved(() -> exists = true);
  }

  /**
   * The gate for the partitions of an accepted loss. If that is all of them, the nodes that are
   * left may have missed a switch.
   */
  void afterLoss(boolean ofEveryPartition, Consumer<WriteGate> done) {
    whenLoaded(() -> done.accept(ofEveryPartition ? newest.inDoubt() : newest));
  }

  void recall(Consumer<WriteGate> done) {
    whenLoaded(() -> done.accept(newest));
  }

  /** Most clusters never need the file. */
  private void whenLoaded(Runnable task) {
    if (loaded) {
      task.run();
      return;
    }
    waiting.add(task);
    if (waiting.size() == 1) {
      file.load(
          saved -> {
            newest = saved == null ? newest : newest.orLater(saved.gate);
            loaded = true;
            exists = saved != null;
            waiting.forEach(Runnable::run);
            waiting.clear();
          });
    }
  }
}
