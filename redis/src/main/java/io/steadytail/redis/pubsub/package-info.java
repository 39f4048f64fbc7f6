/** Publish and subscribe on a Redis connection's loop. */
@NullMarked
package io.steadytail.redis.pubsub;

import org.jspecify.annotations.NullMarked;
