/** The placement map, the client messages and the network seam. */
@NullMarked
package io.steadytail.protocol;

import org.jspecify.annotations.NullMarked;
