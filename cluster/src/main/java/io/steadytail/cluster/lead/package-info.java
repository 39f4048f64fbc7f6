/** What the Raft leader does: it calls the roll, and changes the map and the seats. */
@NullMarked
package io.steadytail.cluster.lead;

import org.jspecify.annotations.NullMarked;
