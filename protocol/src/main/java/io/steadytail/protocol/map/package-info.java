/** Which nodes hold which keys. */
@NullMarked
package io.steadytail.protocol.map;

import org.jspecify.annotations.NullMarked;
