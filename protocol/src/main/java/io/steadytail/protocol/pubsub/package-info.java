/** The messages of publish and subscribe, and the broker that passes them on. */
@NullMarked
package io.steadytail.protocol.pubsub;

import org.jspecify.annotations.NullMarked;
