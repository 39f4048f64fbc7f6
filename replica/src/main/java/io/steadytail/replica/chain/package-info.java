/** Changes, as a chain of entries for each slot that two replicas decide in memory. */
@NullMarked
package io.steadytail.replica.chain;

import org.jspecify.annotations.NullMarked;
