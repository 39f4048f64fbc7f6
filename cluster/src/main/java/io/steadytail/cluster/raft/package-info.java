/** The map's Raft group: MicroRaft on a loop, with the caution about disks that it lacks. */
@NullMarked
package io.steadytail.cluster.raft;

import org.jspecify.annotations.NullMarked;
