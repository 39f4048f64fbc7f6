/** How a cluster comes to exist, and how a node comes to be in it. */
@NullMarked
package io.steadytail.cluster.join;

import org.jspecify.annotations.NullMarked;
