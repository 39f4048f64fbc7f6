/** The child process that runs scripts. No server runs any of this itself. */
@NullMarked
package io.steadytail.redis.lua;

import org.jspecify.annotations.NullMarked;
