/** What cluster-aware Redis clients are told about who serves which keys. */
@NullMarked
package io.steadytail.redis.topology;

import org.jspecify.annotations.NullMarked;
