/** The Redis protocol. */
@NullMarked
package io.steadytail.redis;

import org.jspecify.annotations.NullMarked;
