/** Reads, writes and scans as state machines over a partition's voters. */
@NullMarked
package io.steadytail.client.quorum;

import org.jspecify.annotations.NullMarked;
