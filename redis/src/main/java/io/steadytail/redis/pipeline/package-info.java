/** Runs one connection's commands concurrently, and keeps the order that its user can observe. */
@NullMarked
package io.steadytail.redis.pipeline;

import org.jspecify.annotations.NullMarked;
