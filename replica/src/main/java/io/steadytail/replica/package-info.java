/** Voting, fencing, catch-up and purging. */
@NullMarked
package io.steadytail.replica;

import org.jspecify.annotations.NullMarked;
