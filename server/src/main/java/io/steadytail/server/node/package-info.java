/** A whole node, wired from loops, networks and disks that are real or simulated. */
@NullMarked
package io.steadytail.server.node;

import org.jspecify.annotations.NullMarked;
