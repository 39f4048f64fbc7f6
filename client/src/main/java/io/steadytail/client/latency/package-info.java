/** Histograms of how long commands take, for the Java client and for the Redis ports. */
@NullMarked
package io.steadytail.client.latency;

import org.jspecify.annotations.NullMarked;
