/** A process's side of publish and subscribe, for the Java client, gateways and nodes alike. */
@NullMarked
package io.steadytail.client.pubsub;

import org.jspecify.annotations.NullMarked;
