/** The seam between a loop and the network. */
@NullMarked
package io.steadytail.protocol.net;

import org.jspecify.annotations.NullMarked;
