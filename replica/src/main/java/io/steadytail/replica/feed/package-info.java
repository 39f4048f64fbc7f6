/** A replica's side of the change feed. */
@NullMarked
package io.steadytail.replica.feed;

import org.jspecify.annotations.NullMarked;
