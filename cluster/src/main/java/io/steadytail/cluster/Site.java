package io.steadytail.cluster;

import io.steadytail.cluster.wire.Links;
import io.steadytail.cluster.wire.SavedFile;
import io.steadytail.core.Loop;
import io.steadytail.core.disk.Disk;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Network;
import java.util.List;

/**
 * What the parts of a control lane share.
 *
 * @param seeds without this node
 */
record Site(
    Loop loop,
    Network network,
    Disk disk,
    Links links,
    List<Endpoint> seeds,
    ClusterSettings settings,
    LocalNode node) {

  /** Ends the node. A removed one leaves a file, so that tools know not to start it again. */
  void end(String reason, boolean removed) {
    if (removed) {
      SavedFile<String> marker = new SavedFile<>(loop, disk, "removed", String.class);
      marker.save(reason);
      marker.whenSaved(() -> node.fail(reason));
    } else {
      node.fail(reason);
    }
  }
}
