package io.steadytail.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.steadytail.cluster.join.Ending;
import io.steadytail.cluster.join.SpareMap;
import io.steadytail.cluster.wire.Links;
import io.steadytail.cluster.wire.SavedFile;
import io.steadytail.core.Loop;
import io.steadytail.core.disk.Disk;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Network;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * What the parts of a control lane share.
 *
 * @param seeds without this node
 * @param isSeed whether its settings list this node among them
 * @param life tells this process from every other
 */
record Site(
    Loop loop,
    Network network,
    Disk disk,
    SpareMap spare,
    Links links,
    List<Endpoint> seeds,
    boolean isSeed,
    long life,
    ClusterSettings settings,
    LocalNode node) {

  /** Runs a last task once a file is saved, but doesn't let a full disk hold it up. */
  void afterSaving(SavedFile<?> file, Runnable task) {
    AtomicBoolean ran = new AtomicBoolean();
    Runnable once =
        () -> {
          if (!ran.getAndSet(true)) {
            task.run();
          }
        };
    loop.schedule(SECONDS.toNanos(1), once);
    file.whenSaved(once);
  }

  /** Ends the node. A removed one leaves a file, so that tools know not to start it again. */
  void end(String reason, Ending ending) {
    switch (ending) {
      case REFUSED -> node.fail(reason);
      case REPLACED -> node.dismiss(reason);
      case REMOVED -> {
        SavedFile<String> marker = new SavedFile<>(loop, disk, "removed", String.class);
        marker.save(reason);
        afterSaving(marker, () -> node.dismiss(reason));
      }
    }
  }
}
