/** Event loops and connections on Netty. */
@NullMarked
package io.steadytail.transport;

import org.jspecify.annotations.NullMarked;
