/** The messages between a consumer of the change feed and the replicas. */
@NullMarked
package io.steadytail.protocol.feed;

import org.jspecify.annotations.NullMarked;
