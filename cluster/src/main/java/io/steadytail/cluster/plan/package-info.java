/** Decides where partitions should be. Nothing here talks to anyone. */
@NullMarked
package io.steadytail.cluster.plan;

import org.jspecify.annotations.NullMarked;
