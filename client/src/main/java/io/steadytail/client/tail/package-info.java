/** The coordinator's view of replicas: links, latency, choice, and budgets for extra requests. */
@NullMarked
package io.steadytail.client.tail;

import org.jspecify.annotations.NullMarked;
