package io.steadytail.server.node;

import io.steadytail.core.Loop;
import io.steadytail.core.disk.Disk;
import io.steadytail.engine.log.HighWater;
import io.steadytail.protocol.net.Network;

/**
 * One loop of a node, with the network and the folder that belong to it.
 *
 * @param highWater that of the folder's store, if it has one
 */
public record Lane(Loop loop, Network network, Disk disk, HighWater highWater) {
  /** For a folder whose high-water mark nobody keeps. */
  public Lane(Loop loop, Network network, Disk disk) {
    this(loop, network, disk, new HighWater());
  }
}
