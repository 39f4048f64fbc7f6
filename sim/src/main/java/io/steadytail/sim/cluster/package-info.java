/** Production nodes and coordinators on simulated loops, wires and disks. */
@NullMarked
package io.steadytail.sim.cluster;

import org.jspecify.annotations.NullMarked;
