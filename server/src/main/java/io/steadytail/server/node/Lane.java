package io.steadytail.server.node;

import io.steadytail.core.Loop;
import io.steadytail.core.disk.Disk;
import io.steadytail.protocol.net.Network;

/** One loop of a node, with the network and the folder that belong to it. */
public record Lane(Loop loop, Network network, Disk disk) {}
