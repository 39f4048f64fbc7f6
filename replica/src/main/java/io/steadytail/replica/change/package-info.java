/** A change that a replica holds, and what is said to its coordinator. */
@NullMarked
package io.steadytail.replica.change;

import org.jspecify.annotations.NullMarked;
