/** The control lane's messages, and the plumbing that sends and saves them. */
@NullMarked
package io.steadytail.cluster.wire;

import org.jspecify.annotations.NullMarked;
