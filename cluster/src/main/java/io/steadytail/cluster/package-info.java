/** The live placement map and its Raft group. */
@NullMarked
package io.steadytail.cluster;

import org.jspecify.annotations.NullMarked;
