/** The bytes of the Redis protocol: requests in, RESP2 or RESP3 out. */
@NullMarked
package io.steadytail.redis.resp;

import org.jspecify.annotations.NullMarked;
