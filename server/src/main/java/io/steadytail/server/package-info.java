/** Wires the parts into a node or a gateway. */
@NullMarked
package io.steadytail.server;

import org.jspecify.annotations.NullMarked;
